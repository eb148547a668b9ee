#include "blockstore/index/replica_queries.h"

#include "blockstore/index/index_queries.h"
#include "blockstore/index/leaf_cache.h"

namespace petal::blockstore {

BlockStore::RecordBounds FindRecordBounds(const Replica& replica) {
  BlockStore::RecordBounds bounds;
  const auto add_records = [&bounds](Layer layer, uint64_t end_block) {
    bounds = {true, std::max(bounds.highest_layer, layer), std::max(bounds.end_block, end_block)};
  };
  const auto add_summary = [&](const LeafSummary& summary) {
    if (!summary.HasFlag(LeafSummary::kRecordFlag)) return;
    add_records(summary.highest_layer,
                summary.HasFlag(LeafSummary::kEntryFlag) ? summary.last_block + uint64_t{1} : 0);
  };
  LeafSummary unpaged;
  unpaged.AddPages(replica.index, {0, kSegmentBlockLimit});
  add_summary(unpaged);
  replica.leaves.VisitLeaves({0, kSegmentBlockLimit}, [&](const LeafEntry& entry) {
    add_summary(entry.leaf->header.summary);
    return true;
  });
  for (const PendingMutation& pending : replica.leaves.GetPendingMutations()) {
    if (pending.mutation.type == RecordType::kZero) add_records(pending.mutation.layers.begin, 0);
    for (const auto& [block, layer, entry] : pending.records) {
      add_records(layer, entry.GetKind() == RecordKind::kZero ? 0 : block + uint64_t{1});
    }
  }
  return bounds;
}

std::vector<BlockRange> ListDamagedBlocks(const Replica& replica) {
  std::vector<BlockRange> ranges;
  const auto add_index = [&ranges](const IndexView& index) {
    std::ranges::copy(ListDamagedBlocks(index), std::back_inserter(ranges));
  };
  std::vector<uint64_t> pending_blocks;
  for (const PendingMutation& pending : replica.leaves.GetPendingMutations()) {
    for (const IndexRecord& record : pending.records) {
      if (IsUnreadable(record.entry.GetKind())) pending_blocks.push_back(record.block);
    }
  }
  if (pending_blocks.empty() && replica.leaves.GetTotals().damaged_leaf_count == 0)
    return ListDamagedBlocks(replica.index);
  std::ranges::sort(pending_blocks);
  replica.leaves.VisitLeaves({0, kSegmentBlockLimit}, [&](const LeafEntry& entry) {
    const auto pending = std::ranges::lower_bound(pending_blocks, entry.blocks.begin);
    const bool has_pending_damage = pending != pending_blocks.end() && *pending < entry.blocks.end;
    if (!has_pending_damage && !entry.leaf->header.summary.HasFlag(LeafSummary::kDamageFlag))
      return true;
    if (has_pending_damage || entry.leaf->cached == nullptr) {
      ranges.push_back(entry.blocks);
    } else {
      add_index(entry.leaf->cached->index);
    }
    return true;
  });
  add_index(replica.index);
  return ranges;
}

}  // namespace petal::blockstore
