#include "blockstore/index/layer_order.h"

#include <fmt/core.h>

#include "base/coverage.h"
#include "blockstore/index/layer_groups.h"

namespace petal::blockstore {
namespace {

// Returns whether `layer` sees a kLost record in `blocks`.
bool HasVisibleLostRecord(const IndexView& index, BlockRange blocks, Layer layer) {
  bool has_lost_record = false;
  index.VisitRuns(blocks, [&](const IndexPage& page, BlockRange run_blocks) {
    BlockMask lost;
    for (const PageLayer& page_layer : page.GetLayers()) {
      if (page_layer.layer > layer) break;
      lost = (lost - page_layer.GetRecordMask()) | page_layer.SelectRecords(RecordKind::kLost);
    }
    const auto check_page = [&](const IndexPage&, uint64_t, const BlockMask& mask) {
      has_lost_record = !(lost & mask).IsEmpty();
      return !has_lost_record;
    };
    return lost.IsEmpty() || IndexView::VisitRunPages(page, run_blocks, check_page);
  });
  return has_lost_record;
}

// Returns whether `change` lies below `earlier`, and the index may not keep it there.
bool MayBecomeVisibleAbove(const Replica& replica, const Change& change, const Change& earlier) {
  if (earlier.kind == ChangeKind::kRepair || earlier.layer <= change.layer ||
      std::max(earlier.blocks.begin, change.blocks.begin) >=
          std::min(earlier.blocks.end, change.blocks.end)) {
    return false;
  }
  if (earlier.kind == ChangeKind::kWrite)
    return !replica.layers.HasLiveLayer(change.layer, earlier.layer);
  const ReplicaProgress& progress = replica.progress;
  const bool has_all_tombstones = !progress.IsComplete() && earlier.version > progress.run_start;
  return change.kind == ChangeKind::kWrite && !has_all_tombstones;
}

}  // namespace

Status CheckLayerOrder(IndexPager& pager, SegmentId segment, const Replica& replica,
                       BlockRange blocks, LayerRange layers) {
  if (layers.begin >= layers.end || replica.layers.IsLive(layers.end - 1)) return absl::OkStatus();
  std::vector<BlockRange> ranges;
  replica.leaves.VisitLeaves(blocks, [&](const LeafEntry& entry) {
    const LeafHeader& header = entry.leaf->header;
    if (header.summary.highest_layer >= layers.end &&
        (header.address.IsStored() || header.summary.HasFlag(LeafSummary::kDamageFlag)))
      ranges.push_back(IntersectRanges(blocks, entry.blocks));
    return true;
  });
  Status resident;
  for (const BlockRange range : ranges) resident.Update(pager.RequestIndex(segment, range));
  PETAL_RETURN_IF_ERROR(resident);
  const Layer live_layer = GetLayerGroup(replica.layers, layers.end - 1).end - 1;
  for (const BlockRange range : ranges) {
    if (!HasVisibleLostRecord(pager.GetView(segment, range), range, live_layer)) continue;
    return absl::FailedPreconditionError(
        fmt::format("the lost index of blocks [{}, {}) may have had records above layer {}",
                    range.begin, range.end, layers.end - 1));
  }
  return absl::OkStatus();
}

Status CheckChangeOrder(const Replica& replica, const Change& change) {
  if (change.layer >= replica.highest_change_layer) return absl::OkStatus();
  for (auto earlier = replica.changes.rbegin();
       earlier != replica.changes.rend() &&
       earlier->version.generation == change.version.generation;
       ++earlier) {
    if (!MayBecomeVisibleAbove(replica, change, *earlier)) continue;
    MarkCovered("blockstore.change_out_of_layer_order");
    return absl::FailedPreconditionError(
        fmt::format("blocks [{}, {}) have an earlier change in layer {}, which is above layer {}",
                    earlier->blocks.begin, earlier->blocks.end, earlier->layer, change.layer));
  }
  return absl::OkStatus();
}

}  // namespace petal::blockstore
