#include "storage/repair/repair_source.h"

#include <algorithm>

#include "blockstore/index_loading.h"
#include "protocol/conversions.h"
#include "storage/repair/record_transfer.h"
#include "storage/replica/change_log.h"

namespace petal {
namespace {

// Returns the zero runs in `ranges`, which it shortens to a prefix with at most `max_run_count`.
std::vector<ZeroRun> ListZeroRuns(const BlockStore& blocks, SegmentId segment, size_t max_run_count,
                                  std::vector<BlockRange>& ranges) {
  std::vector<ZeroRun> runs;
  for (size_t i = 0; i < ranges.size() && runs.size() < max_run_count; ++i) {
    std::ranges::copy(blocks.ListZeroRuns(segment, ranges[i], max_run_count - runs.size()),
                      std::back_inserter(runs));
  }
  if (runs.size() == max_run_count) ranges = ClipRanges(ranges, {0, runs.back().blocks.end});
  return runs;
}

// As ListZeroRuns, for pb::Records::has_logged_writes.
std::vector<ZeroRun> ListLoggedWrites(Replica& replica, size_t max_run_count,
                                      std::vector<BlockRange>& ranges) {
  const std::vector<ZeroRun>& writes = replica.GetLoggedWrites();
  std::vector<ZeroRun> runs;
  for (const BlockRange range : ranges) {
    auto write = std::ranges::partition_point(
        writes, [&](const ZeroRun& each) { return each.blocks.end <= range.begin; });
    for (; write != writes.end() && write->blocks.begin < range.end && runs.size() < max_run_count;
         ++write) {
      runs.push_back(
          {{std::max(range.begin, write->blocks.begin), std::min(range.end, write->blocks.end)},
           write->layer});
    }
  }
  if (runs.size() == max_run_count) ranges = ClipRanges(ranges, {0, runs.back().blocks.end});
  return runs;
}

// The config still shows it once the change log has been trimmed.
bool IsOnRun(const Replica& replica, Version version) {
  const ReplicaProgress& progress = replica.GetProgress();
  const SegmentConfig& config = replica.GetView().config;
  return (version > progress.run_start && version <= progress.last && config.IsOnHistory(version) &&
          config.IsOnHistory(progress.last)) ||
         IsOnHistory(progress, replica.GetChanges(), version);
}

Task<CallResult> ReadReplacedRecords(LocalStore& store, const pb::FetchRecords& request) {
  PETAL_CO_ASSIGN_OR_RETURN(std::vector<BlockRecord> damaged,
                            DecodeRecordFields(request.replaced_records()));
  Future<StatusOr<RecordSet>> read(store.GetContext().node.loop);
  store.GetBlocks().ReadReplacedRecords(Decode(request.segment()), std::move(damaged),
                                        read.GetSetter());
  PETAL_CO_ASSIGN_OR_RETURN(RecordSet records, co_await read);
  pb::Response response;
  EncodeRecords(std::move(records), *response.mutable_records());
  co_return response;
}

}  // namespace

CallResult ListMissedBlocks(const Replica& replica, const pb::ListMissed& request) {
  const ReplicaProgress& progress = replica.GetProgress();
  const ChangeLog& changes = replica.GetChanges();
  const Gap gap = Decode(request.gap());
  const Version run_start = Decode(request.run_start());
  // The requester may still have to enter this replica's generation.
  const bool is_ahead = progress.last.generation > request.generation() && progress.IsComplete() &&
                        (run_start < progress.horizon || IsOnRun(replica, run_start));
  const bool has_logged_gap = gap.base >= std::max(progress.run_start, progress.horizon);
  const bool is_usable =
      request.is_merge()
          ? progress.last == run_start && (progress.IsMergeSource() || has_logged_gap)
          : is_ahead || progress.CanSync(run_start, request.generation());
  if (!is_usable) return absl::UnavailableError("the source is behind the requesting replica");

  pb::Response response;
  pb::MissedBlocks& missed = *response.mutable_missed_blocks();
  const bool knows_base = IsOnRun(replica, gap.base);
  const Version from =
      knows_base && (request.is_merge() || gap.base >= progress.horizon) ? gap.base : gap.watermark;
  *missed.mutable_from() = Encode(from);
  missed.set_needs_full_copy(request.is_merge() ? !knows_base : from < progress.horizon);
  // After a rollback without a witness, even the watermark may belong to another history.
  if (!request.is_merge() && !knows_base && from > progress.run_start && from.sequence != 0 &&
      !IsOnHistory(progress, changes, from)) {
    missed.set_needs_full_copy(true);
  }
  if (!request.is_merge() && !missed.needs_full_copy()) {
    *missed.mutable_ranges() = Encode(ListChangedBlocks(changes, from, run_start));
  } else if (request.has_merge_end() && from >= progress.horizon) {
    *missed.mutable_ranges() =
        Encode(ListChangedBlocks(changes, from, Decode(request.merge_end())));
  }
  return response;
}

CallResult ListTailWrites(const Replica& replica, const pb::ListTail& request) {
  const ReplicaProgress& progress = replica.GetProgress();
  const Version after = Decode(request.after());
  if (progress.last != Decode(request.target()) || after.generation != progress.last.generation ||
      after < std::max(progress.acknowledged, progress.run_start)) {
    return absl::FailedPreconditionError("the requested writes are not this replica's tail");
  }
  pb::Response response;
  pb::Tail& tail = *response.mutable_tail();
  *tail.mutable_acknowledged() = Encode(progress.acknowledged);
  for (const Change& change : ListWritesAfter(replica.GetChanges(), after)) {
    pb::Tail::Write& write = *tail.add_writes();
    write.set_sequence(change.version.sequence);
    write.set_layer(change.layer);
    write.set_first_block(change.blocks.begin);
    write.set_block_count(change.blocks.GetCount());
    write.set_is_zero(change.kind == ChangeKind::kZero);
  }
  return response;
}

Task<> SendRecords(LocalStore& store, pb::FetchRecords request, Responder responder) {
  const auto urgency = static_cast<RepairUrgency>(
      std::min(request.urgency(), static_cast<uint32_t>(std::ranges::max(kRepairOrder))));
  const SegmentId segment = Decode(request.segment());
  const Replica* replica = store.FindReplica(segment);
  const bool is_covered = replica != nullptr && replica->IsCovered();
  const Semaphore::Permit turn = co_await store.GetRepairBudget().WaitForTurn(urgency, is_covered);
  std::vector<BlockRange> ranges = Decode(request.ranges());
  if (ranges.empty() || !responder.IsCallerConnected()) co_return;
  BlockStore& blocks = store.GetBlocks();
  EventLoop& loop = store.GetContext().node.loop;
  if (request.has_replaced_records()) {
    CallResult result = co_await ReadReplacedRecords(store, request);
    co_return responder.Send(std::move(result));
  }
  const Status loaded = co_await LoadIndexPrefix(loop, blocks, segment, ranges);
  if (!loaded.ok()) co_return responder.Send(loaded);
  RepairBudget& budget = store.GetRepairBudget();
  const uint64_t max_record_count =
      std::clamp<uint64_t>(request.max_record_count(), 1, BlockStore::kMaxTransferBlocks);
  // In a merge, every tombstone of the source may hide data of the target.
  const bool needs_all_zeros = blocks.GetProgress(segment).IsMergeSource();
  const Tombstones tombstones =
      needs_all_zeros && !request.accepts_zero_runs() ? Tombstones::kAll : Tombstones::kHidingData;
  LimitRanges(blocks, segment, tombstones,
              request.omits_data() ? max_record_count
                                   : budget.GetTransferSize(RepairBudget::Direction::kRead, urgency,
                                                            max_record_count),
              ranges);

  pb::Response response;
  pb::Records& message = *response.mutable_records();
  *message.mutable_progress() = Encode(blocks.GetProgress(segment));
  *message.mutable_layers() = Encode(blocks.GetLayers(segment));
  if (Replica* source = store.FindReplica(segment);
      source != nullptr && request.accepts_logged_writes() && !needs_all_zeros) {
    message.set_has_logged_writes(true);
    EncodeZeroRuns(ListLoggedWrites(*source, max_record_count, ranges), message);
  } else if ((needs_all_zeros && request.accepts_zero_runs()) || request.includes_history()) {
    EncodeZeroRuns(ListZeroRuns(blocks, segment, max_record_count, ranges), message);
  }
  message.set_end_block(ranges.back().end);
  if (request.includes_history()) {
    EncodeHistory(blocks, segment, {ranges.front().begin, ranges.back().end}, message);
  }
  if (request.omits_data()) {
    for (const BlockRange range : ranges) {
      EncodeRecords({.records = blocks.ListRecords(segment, range)}, message);
    }
    co_return responder.Send(std::move(response));
  }
  const Time start_time = loop.GetTime();
  Future<StatusOr<RecordSet>> read(loop);
  blocks.ReadRecords(segment, ranges, tombstones, read.GetSetter());
  StatusOr<RecordSet> records = co_await read;
  if (!records.ok()) co_return responder.Send(records.status());
  budget.RecordTransfer(RepairBudget::Direction::kRead, urgency, records->records.size(),
                        loop.GetTime() - start_time);
  if (Replica* source = store.FindReplica(segment))
    source->RecordDamage(ListDamagedRecords(*records));
  EncodeRecords(*std::move(records), message);
  responder.Send(std::move(response));
}

}  // namespace petal
