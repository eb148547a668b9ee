#include "storage/repair/lost_record_repair.h"

#include <algorithm>

#include "base/coverage.h"
#include "blockstore/index_loading.h"
#include "storage/repair/lost_records.h"
#include "storage/repair/record_transfer.h"
#include "storage/replica/change_log.h"

namespace petal {
namespace {

// Returns the index of `ranges`, which must be resident, and their history.
RecordBatch BuildLocalBatch(const BlockStore& blocks, SegmentId segment,
                            const std::vector<BlockRange>& ranges) {
  RecordBatch batch = {ranges, blocks.GetProgress(segment), blocks.GetLayers(segment)};
  for (const BlockRange range : ranges)
    std::ranges::copy(blocks.ListRecords(segment, range),
                      std::back_inserter(batch.records.records));
  std::ranges::copy_if(
      blocks.GetChanges(segment), std::back_inserter(batch.changes), [&](const Change& change) {
        return change.blocks.end > ranges.front().begin && change.blocks.begin < ranges.back().end;
      });
  return batch;
}

// Resolves the kLost records in `range`, and appends its unreadable records to `unreadable`.
Status RebuildRange(LocalStore& store, SegmentId segment, BlockRange range,
                    const RecordBatch& witness, std::vector<BlockRecord>& unreadable) {
  Replica* const replica = store.FindReplica(segment);
  if (replica == nullptr || !replica->IsMember())
    return absl::NotFoundError("the replica was dropped");
  replica->ApplyLayers(witness.layers);
  BlockStore& blocks = store.GetBlocks();
  PETAL_RETURN_IF_ERROR(blocks.RequestIndex(segment, range));
  const RecordBatch own = BuildLocalBatch(blocks, segment, {range});
  const RecordSet resolved = {ResolveLostRecords(own, witness, replica->GetView().config)};
  const auto is_lost = [](const BlockRecord& record) { return record.kind == RecordKind::kLost; };
  std::vector<BlockRecord> lost;
  std::ranges::copy_if(own.records.records, std::back_inserter(lost), is_lost);
  // Without a mutation, the store may yet read the leaf again.
  if (std::ranges::count_if(resolved.records, is_lost) == std::ssize(lost)) lost.clear();
  for (const Replacement& part : ListOverlays(lost, {})) {
    MarkCovered("repair.lost_records_rebuilt");
    std::vector<BlockRecord> records;
    for (BlockRecord record : resolved.records) {
      if (record.block < part.blocks.begin || record.block >= part.blocks.end ||
          record.layer < part.layers.begin)
        continue;
      // It then keeps its data.
      if (record.kind == RecordKind::kData) record.kind = RecordKind::kDamaged;
      records.push_back(record);
    }
    PETAL_RETURN_IF_ERROR(
        blocks.Install(segment, part.blocks, part.layers, records, {}, /*log_change=*/false));
  }
  std::ranges::copy(ListDamagedRecords(resolved), std::back_inserter(unreadable));
  return absl::OkStatus();
}

}  // namespace

Task<Status> RebuildLostRecords(LocalStore& store, RepairSource source, SegmentId segment,
                                std::vector<BlockRecord>& damaged) {
  std::vector<BlockRecord> unreadable;
  for (std::vector<BlockRange> ranges = ListLostBlocks(damaged); !ranges.empty();) {
    PETAL_CO_ASSIGN_OR_RETURN(
        const RecordBatch witness,
        co_await FetchRecords(store, source, segment, ranges, RepairUrgency::kDelta,
                              FetchContent::kIndexAndHistory));
    for (const BlockRange range : witness.ranges) {
      const auto rebuild = [&] { return RebuildRange(store, segment, range, witness, unreadable); };
      PETAL_CO_RETURN_IF_ERROR(co_await RetryWhileBusy(store, rebuild));
    }
    ranges = ClipRanges(ranges, {witness.ranges.back().end, kSegmentBlockLimit});
  }
  std::vector<BlockRecord> former = std::exchange(damaged, {});
  std::erase_if(former, [](const BlockRecord& record) { return record.kind == RecordKind::kLost; });
  const auto get_key = [](const BlockRecord& record) {
    return std::pair(record.block, record.layer);
  };
  std::ranges::set_union(former, unreadable, std::back_inserter(damaged), {}, get_key, get_key);
  co_return absl::OkStatus();
}

Task<Status> SubstituteOwnRecords(const Replica& replica, RecordBatch& batch) {
  LocalStore& store = replica.GetStore();
  BlockStore& blocks = store.GetBlocks();
  for (std::vector<BlockRange> ranges = ListLostBlocks(batch.records.records); !ranges.empty();) {
    MarkCovered("repair.source_has_lost_records");
    PETAL_CO_RETURN_IF_ERROR(
        co_await LoadIndexPrefix(store.GetContext().node.loop, blocks, replica.GetId(), ranges));
    std::vector<BlockRange> prefix = ranges;
    LimitRanges(blocks, replica.GetId(), Tombstones::kHidingData, BlockStore::kMaxTransferBlocks,
                prefix);
    batch.records.records = ResolveLostRecords(
        batch, BuildLocalBatch(blocks, replica.GetId(), prefix), replica.GetView().config);
    ranges = ClipRanges(ranges, {prefix.back().end, kSegmentBlockLimit});
  }
  co_return absl::OkStatus();
}

}  // namespace petal
