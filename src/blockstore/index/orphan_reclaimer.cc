#include "blockstore/index/orphan_reclaimer.h"

#include "base/coverage.h"

namespace petal::blockstore {
namespace {

constexpr Duration kOrphanPassDelay = 200ms;
constexpr Duration kOrphanStepInterval = 1ms;
constexpr uint32_t kSweptChunksPerStep = 256;

}  // namespace

void OrphanReclaimer::SchedulePass() {
  is_pass_due_ = true;
  if (tasks_.GetTaskCount() == 0) tasks_.Spawn(RunPasses());
}

bool OrphanReclaimer::MayHaveOrphans() const {
  const LeafDirectory::Totals& totals = state_.GetLeafTotals();
  return state_.GetPagedLocations().GetCount() >
         totals.data_block_count + totals.stored_leaf_count * kLeafCopyCount;
}

bool OrphanReclaimer::HasPendingDeletion() const {
  return std::ranges::any_of(state_.GetReplicas(), [](const auto& entry) {
    const LeafDirectory& leaves = entry.second->leaves;
    return leaves.GetPendingMutations().size() > leaves.GetTotals().pending_request_count;
  });
}

Task<> OrphanReclaimer::RunPasses() {
  while (is_pass_due_ && log_.GetHealth().ok()) {
    co_await Sleep(loop_, kOrphanPassDelay);
    if (HasPendingDeletion()) continue;
    is_pass_due_ = false;
    if (!MayHaveOrphans()) continue;
    reachable_.emplace();
    const Status status = co_await MarkLeaves();
    if (status.ok()) co_await SweepLocations();
    is_pass_due_ = is_pass_due_ || !status.ok();
    reachable_.reset();
  }
}

Task<Status> OrphanReclaimer::MarkLeaves() {
  const StoreState::ReplicaMap& replicas = state_.GetReplicas();
  for (auto replica = replicas.begin(); replica != replicas.end();) {
    const SegmentId segment = replica->first;
    if (replica->second->leaves.GetEndBlock() > 0)
      PETAL_CO_RETURN_IF_ERROR(co_await MarkLeaves(segment));
    replica = replicas.upper_bound(segment);
  }
  co_return absl::OkStatus();
}

// Data never moves to another block, so splits and merges cannot hide it from a walk by blocks.
Task<Status> OrphanReclaimer::MarkLeaves(SegmentId segment) {
  const auto get_end_block = [&] { return state_.GetReplica(segment).leaves.GetEndBlock(); };
  for (uint64_t block = 0; block < get_end_block();) {
    PETAL_CO_ASSIGN_OR_RETURN(const BlockRange loaded, co_await pager_.LoadPrefix(segment, block));
    while (block < std::min(loaded.end, get_end_block())) block = MarkLeaf(segment, block);
    co_await Sleep(loop_, kOrphanStepInterval);
  }
  co_return log_.GetHealth();
}

uint64_t OrphanReclaimer::MarkLeaf(SegmentId segment, uint64_t block) {
  // The sweep frees the data of a lost leaf, so no later read of its block may succeed.
  if (pager_.SettleLeaf(segment, block).leaf->cached->is_lost)
    pager_.GetWriter().RewriteLeaf(segment, pager_.SettleLeaf(segment, block), /*is_damaged=*/true);
  const auto [blocks, leaf] = pager_.SettleLeaf(segment, block);
  if (leaf->header.address.IsStored()) MarkReachable(leaf->header.address.locations);
  leaf->cached->index.ForEachEntryChunk([this](std::span<const IndexEntry> entries) {
    for (const IndexEntry entry : entries) {
      if (entry.HasData()) reachable_->Add(entry.location);
    }
  });
  return blocks.end;
}

Task<> OrphanReclaimer::SweepLocations() {
  const LocationSet& locations = state_.GetPagedLocations();
  uint32_t chunk_count = 0;
  for (auto index = locations.FindChunk(0); index.has_value() && log_.GetHealth().ok();
       index = locations.FindChunk(*index + 1)) {
    std::vector<Location> orphans = locations.ListDifference(*index, *reachable_);
    const bool has_orphans = !orphans.empty();
    if (has_orphans) {
      MarkCovered("blockstore.orphans_freed");
      pager_.GetWriter().FreeOrphans(std::move(orphans));
    }
    if (has_orphans || ++chunk_count % kSweptChunksPerStep == 0)
      co_await Sleep(loop_, kOrphanStepInterval);
  }
}

}  // namespace petal::blockstore
