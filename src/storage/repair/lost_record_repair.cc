#include "storage/repair/lost_record_repair.h"

#include <algorithm>

#include "base/coverage.h"
#include "blockstore/index_loading.h"
#include "storage/repair/record_transfer.h"
#include "storage/replica/change_log.h"

namespace petal {
namespace {

// Returns the index of `ranges`, which must be resident, and their history.
RecordBatch BuildLocalBatch(const BlockStore& blocks, SegmentId segment,
                            const std::vector<BlockRange>& ranges) {
  RecordBatch batch = {ranges, blocks.GetProgress(segment), blocks.GetLayers(segment)};
  for (const BlockRange range : ranges) {
    std::ranges::copy(blocks.ListRecords(segment, range),
                      std::back_inserter(batch.records.records));
    std::ranges::copy(blocks.ListZeroRuns(segment, range, SIZE_MAX),
                      std::back_inserter(batch.zero_runs));
  }
  std::ranges::copy_if(
      blocks.GetChanges(segment), std::back_inserter(batch.changes), [&](const Change& change) {
        return change.blocks.end > ranges.front().begin && change.blocks.begin < ranges.back().end;
      });
  return batch;
}

struct RebuildResult {
  std::vector<BlockRecord> unreadable;
  bool has_unproven_record = false;
};

// Resolves the kLost records in `range`, and adds its outcome to `result`.
Status RebuildRange(LocalStore& store, SegmentId segment, BlockRange range,
                    const RecordBatch& witness, UnprovenContent unproven_content,
                    RebuildResult& result) {
  Replica* const replica = store.FindReplica(segment);
  if (replica == nullptr || !replica->IsMember())
    return absl::NotFoundError("the replica was dropped");
  replica->ApplyLayers(witness.layers);
  BlockStore& blocks = store.GetBlocks();
  PETAL_RETURN_IF_ERROR(blocks.RequestIndex(segment, range));
  const RecordBatch own = BuildLocalBatch(blocks, segment, {range});
  const ResolvedRecords resolved =
      ResolveLostRecords(own, witness, replica->GetView().config, unproven_content);
  const auto is_lost = [](const BlockRecord& record) { return record.kind == RecordKind::kLost; };
  std::vector<BlockRecord> lost;
  std::ranges::copy_if(own.records.records, std::back_inserter(lost), is_lost);
  // Without a mutation, the store may yet read the leaf again.
  if (resolved.records == own.records.records) lost.clear();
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
  std::ranges::copy(ListDamagedRecords({resolved.records}), std::back_inserter(result.unreadable));
  result.has_unproven_record = result.has_unproven_record || !resolved.unproven.empty();
  return absl::OkStatus();
}

}  // namespace

Task<StatusOr<bool>> RebuildLostRecords(LocalStore& store, RepairSource source, SegmentId segment,
                                        UnprovenContent unproven_content,
                                        std::vector<BlockRecord>& damaged) {
  RebuildResult result;
  for (std::vector<BlockRange> ranges = ListLostBlocks(damaged); !ranges.empty();) {
    PETAL_CO_ASSIGN_OR_RETURN(
        const RecordBatch witness,
        co_await FetchRecords(store, source, segment, ranges, RepairUrgency::kDelta,
                              FetchContent::kIndexAndHistory));
    for (const BlockRange range : witness.ranges) {
      const auto rebuild = [&] {
        return RebuildRange(store, segment, range, witness, unproven_content, result);
      };
      PETAL_CO_RETURN_IF_ERROR(co_await RetryWhileBusy(store, rebuild));
    }
    ranges = ClipRanges(ranges, {witness.ranges.back().end, kSegmentBlockLimit});
  }
  std::erase_if(damaged,
                [](const BlockRecord& record) { return record.kind == RecordKind::kLost; });
  damaged = UniteRecords(damaged, result.unreadable);
  co_return result.has_unproven_record;
}

Task<Status> SubstituteOwnRecords(const Replica& replica, UnprovenContent unproven_content,
                                  RecordBatch& batch) {
  LocalStore& store = replica.GetStore();
  BlockStore& blocks = store.GetBlocks();
  ApplyHistoryToLostRecords(batch);
  batch.unproven_records.clear();
  for (std::vector<BlockRange> ranges = ListLostBlocks(batch.records.records); !ranges.empty();) {
    MarkCovered("repair.source_has_lost_records");
    PETAL_CO_RETURN_IF_ERROR(
        co_await LoadIndexPrefix(store.GetContext().node.loop, blocks, replica.GetId(), ranges));
    std::vector<BlockRange> prefix = ranges;
    LimitRanges(blocks, replica.GetId(), Tombstones::kHidingData, BlockStore::kMaxTransferBlocks,
                prefix);
    ResolvedRecords resolved =
        ResolveLostRecords(batch, BuildLocalBatch(blocks, replica.GetId(), prefix),
                           replica.GetView().config, unproven_content);
    batch.records.records = std::move(resolved.records);
    std::ranges::copy(resolved.unproven, std::back_inserter(batch.unproven_records));
    ranges = ClipRanges(ranges, {prefix.back().end, kSegmentBlockLimit});
  }
  co_return absl::OkStatus();
}

}  // namespace petal
