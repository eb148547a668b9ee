#include "storage/repair/deferred_merge.h"

#include <algorithm>

#include "base/coverage.h"
#include "protocol/conversions.h"
#include "storage/repair/gap_closing.h"
#include "storage/repair/sync.h"
#include "storage/replica/change_log.h"

namespace petal {
namespace {

constexpr size_t kMaxRequestedCount = 256;
constexpr Duration kPollInterval = 5ms;
constexpr Duration kRevertInterval = 200ms;

}  // namespace

DeferredMerge::DeferredMerge(Replica& replica, RepairSource source, MergePlan plan)
    : replica_(replica),
      source_(std::move(source)),
      abandoned_(std::move(plan.abandoned)),
      next_change_index_(replica.GetChanges().size()) {
  for (const BlockRange range : plan.ranges) missing_.Add(range);
}

std::vector<BlockRange> DeferredMerge::ListMissing(BlockRange blocks) const {
  return missing_.ListRanges(blocks, BlockStore::kMaxTransferBlocks);
}

bool DeferredMerge::AdmitRead(BlockRange blocks, Layer layer) {
  if (ListMissing(blocks).empty()) {
    return !UpdateAbandonedBlocks().IsVisible(blocks, layer, live_layers_);
  }
  MarkCovered("repair.merge_on_demand");
  if (requested_.size() < kMaxRequestedCount) requested_.push_back(blocks);
  if (on_demand_.GetTaskCount() == 0) on_demand_.Spawn(MergeRequestedBlocks());
  return false;
}

Task<> DeferredMerge::MergeRequestedBlocks() {
  while (!requested_.empty()) {
    MergeRanges(requested_);
    std::vector<BlockRange> ranges;
    for (const BlockRange blocks : requested_) {
      std::ranges::copy(ListMissing(blocks), std::back_inserter(ranges));
    }
    if (ranges.empty()) break;
    const Status status = co_await MergeBatch(std::move(ranges), RepairUrgency::kBlocking);
    // The next retry of a read starts another attempt.
    if (!status.ok()) break;
    std::erase_if(requested_, [&](BlockRange blocks) { return ListMissing(blocks).empty(); });
  }
  requested_.clear();
}

const OutdatedBlocks& DeferredMerge::UpdateAbandonedBlocks() {
  const LayerSet& layers = replica_.GetStore().GetBlocks().GetLayers(replica_.GetId());
  if (layers != live_layers_) {
    live_layers_ = layers;
    abandoned_.ApplyLayers(layers);
  }
  const ChangeLog& changes = replica_.GetChanges();
  for (; !abandoned_.IsEmpty() && next_change_index_ < changes.size(); ++next_change_index_) {
    const Change& change = changes[next_change_index_];
    abandoned_.RemoveBlocks(change.blocks, change.layer, live_layers_);
  }
  return abandoned_;
}

void DeferredMerge::ReportAbandonedBlocks(pb::ServerHeartbeat::Store& heartbeat) const {
  if (!HasAbandonedBlocks()) return;
  pb::ServerHeartbeat::Damage& damage = *heartbeat.add_damaged();
  *damage.mutable_segment() = Encode(replica_.GetId());
  // Until then, the spare may still replace them.
  if (!missing_.IsEmpty()) return;
  for (const BlockRange range : abandoned_.ListRanges()) {
    damage.set_block_count(damage.block_count() + range.GetCount());
  }
}

Task<> DeferredMerge::RevertAbandonedBlocks(RepairSource source) {
  const Status status = co_await RevertBlocks(replica_, std::move(source), abandoned_.ListRanges());
  if (status.ok()) MarkCovered("repair.abandoned_block_reverted");
}

Task<Status> DeferredMerge::MergeNextBatch() {
  Merger merger(replica_, source_, RepairUrgency::kDelta);
  if (!has_merged_trims_ && merger.NeedsTrimsFirst()) {
    std::vector<BlockRange> ranges =
        missing_.ListRanges({0, kSegmentBlockLimit}, missing_.GetRangeCount());
    PETAL_CO_RETURN_IF_ERROR(co_await merger.CopyTrims(std::move(ranges)));
    has_merged_trims_ = true;
  }
  while (!missing_.IsEmpty()) {
    // Blocks that are being copied on demand would be copied twice.
    uint64_t begin = 0;
    for (const BlockRange blocks : requested_) begin = std::max(begin, blocks.end);
    std::vector<BlockRange> ranges = ListMissing({begin, kSegmentBlockLimit});
    if (!ranges.empty()) co_return co_await MergeBatch(std::move(ranges), RepairUrgency::kDelta);
    co_await Sleep(replica_.GetStore().GetContext().node.loop, kPollInterval);
  }
  on_demand_.CancelAll();
  while (!UpdateAbandonedBlocks().IsEmpty()) {
    MarkCovered("repair.abandoned_block_waits");
    const SegmentView& view = replica_.GetView();
    if (reverts_.GetTaskCount() == 0) {
      for (const ReplicaEntry& entry : view.config.replicas) {
        if (!entry.IsMerging())
          reverts_.Spawn(RevertAbandonedBlocks({entry.store, view.GetAddress(entry)}));
      }
    }
    co_await Sleep(replica_.GetStore().GetContext().node.loop, kRevertInterval);
  }
  reverts_.CancelAll();
  replica_.UpdateReport();
  co_return co_await CloseReplicaGap(replica_);
}

Task<Status> DeferredMerge::MergeBatch(std::vector<BlockRange> ranges, RepairUrgency urgency) {
  Merger merger(replica_, source_, urgency);
  const StatusOr<uint64_t> end = co_await merger.MergeBatch(ranges);
  if (!end.ok()) {
    if (merger.GetUnprovenBlocks().empty()) co_return end.status();
    SkipBlocks(merger.GetUnprovenBlocks());
    co_return absl::OkStatus();
  }
  for (const BlockRange range : ClipRanges(ranges, {0, *end})) missing_.Remove(range);
  co_return absl::OkStatus();
}

void DeferredMerge::SkipBlocks(std::span<const BlockRange> ranges) {
  MarkCovered("repair.merge_skips_unproven_block");
  UpdateAbandonedBlocks();
  for (const BlockRange range : ranges) {
    missing_.Remove(range);
    abandoned_.AddBlocks(range, 0);
  }
  const ChangeLog& changes = replica_.GetChanges();
  next_change_index_ = changes.size();
  for (const Change& write : ListWritesAfter(changes, replica_.GetProgress().run_start))
    abandoned_.RemoveBlocks(write.blocks, write.layer, live_layers_);
  replica_.UpdateReport();
}

}  // namespace petal
