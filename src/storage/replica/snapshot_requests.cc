#include "storage/replica/snapshot_requests.h"

#include <algorithm>

#include "storage/local_store.h"
#include "storage/scrub/block_repairer.h"
#include "storage/scrub/scrubber.h"

namespace petal {

std::optional<std::string> ListLayerChanges(Replica& replica, const IoRequest& request,
                                            Layer base_layer) {
  const BlockStore& blocks = replica.GetStore().GetBlocks();
  if (base_layer == kEmptyPrefixQuery) {
    const BlockStore::RangeEnd prefix =
        blocks.FindRangeEnd(replica.GetId(), blocks.GetIndexPrefix(replica.GetId(), request.blocks),
                            Tombstones::kHidingData, /*max_record_count=*/0);
    const uint64_t end = prefix.record_count == 0 ? prefix.end : request.blocks.begin;
    return std::string(AsStringView(GetStructBytes(IoExtent{.blocks = {end, end}})));
  }
  std::string payload;
  // Compaction may have moved later records below a deleted layer.
  if (!blocks.GetLayers(replica.GetId()).IsLive(base_layer)) return payload;
  BlockStore::ChangedExtents changes =
      blocks.CompareLayers(replica.GetId(), base_layer, request.layer, request.blocks);
  if (changes.lost_blocks.GetCount() != 0) {
    // Each report of further damage repeats the search for all earlier damage.
    replica.GetStore().GetScrubber().RepairLostLeaves();
    replica.StartBlockRepair(changes.lost_blocks);
    const BlockRepairer* repairer = replica.FindBlockRepairer();
    if (repairer == nullptr || !repairer->HasDamage() || !repairer->IsLost()) return std::nullopt;
  }
  changes.extents.push_back({{changes.end, changes.end}});
  for (const auto& extent : changes.extents) {
    payload += AsStringView(
        GetStructBytes(IoExtent{.blocks = extent.blocks, .is_whiteout = extent.is_zero ? 1U : 0U}));
  }
  return payload;
}

CallResult AnswerMeasureSnapshots(const Replica& replica, const pb::MeasureSnapshots& request) {
  if (!std::ranges::is_sorted(request.layers()) || request.first_block() >= kSegmentBlockLimit)
    return absl::InvalidArgumentError("invalid layers or first_block");
  if (!replica.GetProgress().IsComplete())
    return absl::UnavailableError("the store has no complete replica");
  const BlockStore::SnapshotUsage usage = replica.GetStore().GetBlocks().MeasureSnapshots(
      replica.GetId(), std::span(request.layers().data(), request.layers().size()),
      request.first_block());
  pb::Response response;
  pb::SnapshotUsage& message = *response.mutable_snapshot_usage();
  message.mutable_used_block_counts()->Add(usage.used_block_counts.begin(),
                                           usage.used_block_counts.end());
  message.mutable_written_block_counts()->Add(usage.written_block_counts.begin(),
                                              usage.written_block_counts.end());
  message.set_next_block(usage.end);
  return response;
}

}  // namespace petal
