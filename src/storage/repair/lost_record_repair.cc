#include "storage/repair/lost_record_repair.h"

#include <algorithm>

#include "base/coverage.h"
#include "blockstore/index_loading.h"
#include "storage/repair/record_transfer.h"
#include "storage/replica/change_log.h"

namespace petal {
namespace {

// The uniform parts of a lost run that one call resolves.
constexpr int kMaxPartCount = 32;
// Below hundreds of snapshots, a part occupies the thread for milliseconds. The pause after it is
// this multiple of that time, and at least the minimum.
constexpr int kPartPauseFactor = 4;
constexpr Duration kMinPartPause = 1ms;

std::vector<Change> ListChanges(const BlockStore& blocks, SegmentId segment, BlockRange range) {
  std::vector<Change> changes;
  std::ranges::copy_if(blocks.GetChanges(segment), std::back_inserter(changes),
                       [range](const Change& change) {
                         return change.blocks.end > range.begin && change.blocks.begin < range.end;
                       });
  return changes;
}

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
  batch.changes = ListChanges(blocks, segment, {ranges.front().begin, ranges.back().end});
  return batch;
}

// Returns the replica, once it has the layers of `witness` and the index of `range` is resident.
StatusOr<const Replica*> PrepareRebuild(LocalStore& store, SegmentId segment, BlockRange range,
                                        const RecordBatch& witness) {
  Replica* const replica = store.FindReplica(segment);
  if (replica == nullptr || !replica->IsMember())
    return absl::NotFoundError("the replica was dropped");
  replica->ApplyLayers(witness.layers);
  PETAL_RETURN_IF_ERROR(store.GetBlocks().RequestIndex(segment, range));
  return replica;
}

// Replaces the kLost ones of the `own` records by `resolved`. Unless `repetition_count` is 0, both
// are those of one block, and that many blocks after it get the same.
Status InstallResolvedRecords(BlockStore& blocks, SegmentId segment,
                              const std::vector<BlockRecord>& own,
                              const std::vector<BlockRecord>& resolved, uint64_t repetition_count) {
  // Without a mutation, the store may yet read the leaf again.
  if (resolved == own) return absl::OkStatus();
  const auto is_lost = [](const BlockRecord& record) { return record.kind == RecordKind::kLost; };
  std::vector<BlockRecord> lost;
  std::ranges::copy_if(own, std::back_inserter(lost), is_lost);
  for (Replacement part : ListOverlays(lost, {})) {
    MarkCovered("repair.lost_records_rebuilt");
    std::vector<BlockRecord> records;
    for (BlockRecord record : resolved) {
      if (record.block < part.blocks.begin || record.block >= part.blocks.end ||
          record.layer < part.layers.begin)
        continue;
      // It then keeps its data.
      if (record.kind == RecordKind::kData) record.kind = RecordKind::kDamaged;
      records.push_back(record);
    }
    for (size_t i = 0, end = records.size() * repetition_count; i < end; ++i) {
      records.push_back(records[i]);
      ++records.back().block;
    }
    part.blocks.end += repetition_count;
    PETAL_RETURN_IF_ERROR(
        blocks.Install(segment, part.blocks, part.layers, records, {}, /*log_change=*/false));
  }
  return absl::OkStatus();
}

struct RebuildResult {
  std::vector<BlockRecord> unreadable;
  bool has_unproven_record = false;
};

// Resolves the kLost records in `range`, and adds its outcome to `result`.
Status RebuildRange(LocalStore& store, SegmentId segment, BlockRange range,
                    const RecordBatch& witness, UnprovenContent unproven_content,
                    RebuildResult& result) {
  PETAL_ASSIGN_OR_RETURN(const Replica* replica, PrepareRebuild(store, segment, range, witness));
  BlockStore& blocks = store.GetBlocks();
  const RecordBatch own = BuildLocalBatch(blocks, segment, {range});
  const ResolvedRecords resolved =
      ResolveLostRecords(own, witness, replica->GetView().config, unproven_content);
  PETAL_RETURN_IF_ERROR(InstallResolvedRecords(blocks, segment, own.records.records,
                                               resolved.records, /*repetition_count=*/0));
  std::ranges::copy(ListDamagedRecords({resolved.records}), std::back_inserter(result.unreadable));
  result.has_unproven_record = result.has_unproven_record || !resolved.unproven.empty();
  return absl::OkStatus();
}

struct PartResult {
  uint64_t end = 0;
  bool is_changed = false;
  bool is_unproven = false;
};

// Resolves the first block of `range` if it is in a lost run, and all that have the same result.
Status RebuildUniformPart(LocalStore& store, SegmentId segment, BlockRange range,
                          const RecordBatch& witness, PartResult& result) {
  const BlockRange first_block{range.begin, range.begin + 1};
  PETAL_ASSIGN_OR_RETURN(const Replica* replica,
                         PrepareRebuild(store, segment, first_block, witness));
  BlockStore& blocks = store.GetBlocks();
  range.end = blocks.FindLostRunEnd(segment, range).end;
  result = {.end = range.end};
  if (range.GetCount() == 0) return absl::OkStatus();
  RecordBatch own = BuildLocalBatch(blocks, segment, {first_block});
  own.changes = ListChanges(blocks, segment, range);
  const ResolvedRecords resolved =
      ResolveLostRecords(own, witness, replica->GetView().config, UnprovenContent::kReject);
  result = {FindUniformEnd(own, witness, range), resolved.records != own.records.records,
            !resolved.unproven.empty()};
  if (result.is_changed && !resolved.records.empty()) {
    result.end = std::min(
        result.end, first_block.end + BlockStore::kMaxTransferBlocks / resolved.records.size());
  }
  return InstallResolvedRecords(blocks, segment, own.records.records, resolved.records,
                                result.end - first_block.end);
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

Task<StatusOr<bool>> RebuildLostRun(LocalStore& store, RepairSource source, SegmentId segment,
                                    BlockRange& run) {
  const std::vector<BlockRange> ranges(1, run);
  PETAL_CO_ASSIGN_OR_RETURN(
      const RecordBatch witness,
      co_await FetchRecords(store, source, segment, ranges, RepairUrgency::kDelta,
                            FetchContent::kIndexAndHistory));
  BlockRange rest = witness.ranges.front();
  PartResult part;
  EventLoop& loop = store.GetContext().node.loop;
  Time start_time;
  const auto rebuild = [&] {
    start_time = loop.GetTime();
    return RebuildUniformPart(store, segment, rest, witness, part);
  };
  for (int count = 0; count < kMaxPartCount && rest.GetCount() > 0; ++count) {
    PETAL_CO_RETURN_IF_ERROR(co_await RetryWhileBusy(store, rebuild));
    if (count == 0) run.end = part.is_changed ? run.begin : part.end;
    if (!part.is_changed) break;
    MarkCovered("repair.lost_run_rebuilt");
    rest.begin = part.end;
    co_await Sleep(loop, std::max(kMinPartPause, kPartPauseFactor * (loop.GetTime() - start_time)));
  }
  co_return run.GetCount() > 0 && part.is_unproven;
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
