#include "blockstore/index/layer_order.h"

#include <fmt/core.h>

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

}  // namespace petal::blockstore
