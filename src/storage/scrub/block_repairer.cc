#include "storage/scrub/block_repairer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/coverage.h"
#include "blockstore/index_loading.h"
#include "protocol/conversions.h"
#include "storage/repair/lost_record_repair.h"
#include "storage/repair/record_fetch.h"
#include "storage/repair/record_transfer.h"
#include "storage/replica/change_log.h"

namespace petal {
namespace {

constexpr RepairUrgency kUrgency = RepairUrgency::kDelta;
constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 2s;
constexpr Duration kMaxLostRetryDelay = 60s;
// Corruption on the way from a device may be transient, so a replica is asked this often.
constexpr int kLostPassCount = 3;
constexpr uint64_t kStepRecordCount = 256;
// A lost leaf has a record for each block and snapshot, and none of them needs a read.
constexpr uint64_t kMaxLostStepRecordCount = 4096;
// Past this many ranges, blocks are remembered in aligned groups, which bounds the memory.
constexpr size_t kMaxExactRangeCount = 4096;
constexpr uint64_t kGroupBlockCount = 4096;
// The store's properties have a size limit.
constexpr int kMaxSavedDiskCount = 16;

// Removes from `damaged` the records that `batch` restores.
Task<Status> RestoreBatch(LocalStore& store, SegmentId segment, const RecordSet& batch,
                          std::vector<BlockRecord>& damaged) {
  ByteSpan data = AsBytes(batch.data);
  for (BlockRecord record : batch.records) {
    if (record.kind != RecordKind::kData) continue;
    auto match = std::ranges::lower_bound(damaged, record.block, {}, &BlockRecord::block);
    while (match != damaged.end() && match->block == record.block) {
      if (match->kind == RecordKind::kLost || match->checksum != record.checksum) {
        ++match;
        continue;
      }
      MarkCovered("repair.restore");
      record.layer = match->layer;
      const auto restore = [&] {
        return store.GetBlocks().Restore(segment, record, data.first(kBlockSize));
      };
      PETAL_CO_RETURN_IF_ERROR(co_await RetryWhileBusy(store, restore));
      match = damaged.erase(match);
    }
    data = data.subspan(kBlockSize);
  }
  co_return absl::OkStatus();
}

Task<Status> RestoreReplacedRecords(LocalStore& store, const RepairSource& source,
                                    SegmentId segment, std::vector<BlockRecord>& damaged) {
  pb::Request request;
  pb::FetchRecords& fetch = *request.mutable_fetch_records();
  fetch.set_store(source.store);
  *fetch.mutable_segment() = Encode(segment);
  const std::vector<BlockRange> ranges(1, {damaged.front().block, damaged.front().block + 1});
  *fetch.mutable_ranges() = Encode(ranges);
  EncodeRecords({.records = damaged}, *fetch.mutable_replaced_records());
  PETAL_CO_ASSIGN_OR_RETURN(pb::Response response,
                            co_await CallSource(store, source, segment, std::move(request)));
  PETAL_CO_ASSIGN_OR_RETURN(const RecordSet records, DecodeRecords(*response.mutable_records()));
  co_return co_await RestoreBatch(store, segment, records, damaged);
}

// Calls `ask_source` for the replicas of `view` but that on `store`, until `is_done`. It returns as
// RestoreFromSource does.
Task<> AskOtherReplicas(const LocalStore& store, const SegmentView& view,
                        absl::FunctionRef<Task<StatusOr<bool>>(const RepairSource&)> ask_source,
                        absl::FunctionRef<bool()> is_done, RestoreFailures& failures) {
  // Offline replicas come last, because asking them usually ends in a timeout.
  for (const bool is_in_write_set : {true, false}) {
    for (const ReplicaEntry& entry : view.config.replicas) {
      if (is_done() || entry.store == store.GetId() || entry.IsInWriteSet() != is_in_write_set ||
          failures.silent_stores.contains(entry.store)) {
        continue;
      }
      const RepairSource source{entry.store, view.GetAddress(entry)};
      const StatusOr<bool> is_inconclusive = co_await ask_source(source);
      // A later read may succeed, so a replica that the leader could drop has not yet answered.
      const bool may_be_dropped =
          !entry.IsCurrent() ||
          std::ranges::count_if(view.config.replicas, &ReplicaEntry::IsInWriteSet) >
              view.config.copy_count;
      if (!is_inconclusive.ok()) {
        failures.silent_stores.insert(entry.store);
      } else if (*is_inconclusive && may_be_dropped) {
        failures.is_inconclusive = true;
      }
    }
  }
}

// Returns the lost run with which `range` begins, if it exceeds a step and its index is resident.
// The step that loads such a large leaf leaves it resident for the next one.
BlockStore::RangeEnd FindLongLostRun(const BlockStore& blocks, SegmentId segment,
                                     BlockRange range) {
  if (range.GetCount() > 0 && blocks.IsIndexResident(segment, {range.begin, range.begin + 1})) {
    const BlockStore::RangeEnd run = blocks.FindLostRunEnd(segment, range);
    if (run.record_count > kMaxLostStepRecordCount) return run;
  }
  return {.end = range.begin};
}

}  // namespace

void LimitToStep(const BlockStore& blocks, SegmentId segment, uint64_t max_count,
                 std::vector<BlockRange>& ranges) {
  std::vector<BlockRange> longer = ranges;
  LimitRanges(blocks, segment, Tombstones::kHidingData, max_count, ranges);
  const auto count_other_records = [&](std::span<const BlockRange> counted) {
    uint64_t count = 0;
    for (const BlockRange range : counted) {
      count += std::ranges::count_if(
          blocks.ListRecords(segment, range),
          [](const BlockRecord& record) { return record.kind != RecordKind::kLost; });
    }
    return count;
  };
  if (longer == ranges || count_other_records(ranges) > max_count / 2) return;
  // The next step restores a long run by ranges, unless that has just failed for its first block.
  const auto begins_long_run = [&](uint64_t block) {
    return FindLongLostRun(blocks, segment, {block, longer.front().end}).record_count > 0;
  };
  if (ranges.front().end < longer.front().end && begins_long_run(ranges.front().end) &&
      !begins_long_run(ranges.front().begin))
    return;
  for (uint64_t count = kMaxLostStepRecordCount; count > max_count; count /= 4) {
    LimitRanges(blocks, segment, Tombstones::kHidingData, count, longer);
    if (count_other_records(longer) <= max_count) return ranges.swap(longer);
  }
}

Task<Status> RestoreOwnReplacedRecords(LocalStore& store, SegmentId segment,
                                       std::vector<BlockRecord>& damaged) {
  Future<StatusOr<RecordSet>> read(store.GetContext().node.loop);
  store.GetBlocks().ReadReplacedRecords(segment, damaged, read.GetSetter());
  PETAL_CO_ASSIGN_OR_RETURN(const RecordSet records, co_await read);
  co_return co_await RestoreBatch(store, segment, records, damaged);
}

Task<StatusOr<bool>> RestoreFromSource(LocalStore& store, RepairSource source, SegmentId segment,
                                       UnprovenContent unproven_content,
                                       std::vector<BlockRecord>& damaged) {
  PETAL_CO_ASSIGN_OR_RETURN(
      bool is_inconclusive,
      co_await RebuildLostRecords(store, source, segment, unproven_content, damaged));
  std::vector<BlockRange> ranges;
  ranges.reserve(damaged.size());
  for (const BlockRecord& record : damaged) {
    if (record.kind == RecordKind::kDamaged) ranges.push_back({record.block, record.block + 1});
  }
  MergeRanges(ranges);
  while (!ranges.empty()) {
    PETAL_CO_ASSIGN_OR_RETURN(const RecordBatch batch,
                              co_await FetchRecords(store, source, segment, ranges, kUrgency));
    PETAL_CO_RETURN_IF_ERROR(co_await RestoreBatch(store, segment, batch.records, damaged));
    is_inconclusive = is_inconclusive || batch.records.has_read_error;
    ranges = ClipRanges(ranges, {batch.ranges.back().end, kSegmentBlockLimit});
  }
  if (!damaged.empty()) {
    PETAL_CO_RETURN_IF_ERROR(co_await RestoreReplacedRecords(store, source, segment, damaged));
  }
  PETAL_CO_RETURN_IF_ERROR(co_await store.WaitDurable());
  co_return is_inconclusive;
}

Task<std::vector<BlockRecord>> RestoreRecords(LocalStore& store, SegmentView view,
                                              std::vector<BlockRecord> records,
                                              RestoreFailures& failures) {
  if (!records.empty()) {
    spdlog::warn("segment {}.{} has damaged data from block {}; restoring it from a peer",
                 view.id.disk, view.id.index, records.front().block);
  }
  const size_t damaged_count = records.size();
  if (!records.empty()) {
    const Status status = co_await RestoreOwnReplacedRecords(store, view.id, records);
    if (!status.ok()) failures.is_inconclusive = true;
  }
  const auto is_done = [&] { return records.empty(); };
  const auto ask_source = [&](const RepairSource& source) {
    return RestoreFromSource(store, source, view.id, UnprovenContent::kReject, records);
  };
  co_await AskOtherReplicas(store, view, ask_source, is_done, failures);
  store.GetStatistics().restored_block_count +=
      damaged_count - std::min(damaged_count, records.size());
  co_return records;
}

Task<BlockStore::RangeEnd> RestoreLostRun(LocalStore& store, SegmentView view, BlockRange blocks,
                                          RestoreFailures& failures) {
  blocks.end = FindLongLostRun(store.GetBlocks(), view.id, blocks).end;
  const auto is_done = [&] { return blocks.GetCount() == 0; };
  const auto ask_source = [&](const RepairSource& source) {
    return RebuildLostRun(store, source, view.id, blocks);
  };
  co_await AskOtherReplicas(store, view, ask_source, is_done, failures);
  co_return FindLongLostRun(store.GetBlocks(), view.id, blocks);
}

BlockRepairer::BlockRepairer(Replica& replica)
    : replica_(replica), store_(replica.GetStore()), loop_(store_.GetContext().node.loop) {}

std::vector<BlockRange> BlockRepairer::LoadDamage(const Replica& replica) {
  LocalStore& store = replica.GetStore();
  std::vector<BlockRange> ranges = store.GetBlocks().ListDamagedBlocks(replica.GetId());
  for (const pb::ScrubState::DamagedDisk& saved :
       store.GetProperties().GetScrubState().damaged_disks()) {
    if (saved.disk() == replica.GetId().disk) {
      ranges.push_back({saved.first_block(), saved.end_block()});
    }
  }
  return ranges;
}

// The index marks only the records that were copied without data. The others keep theirs, because
// a later read may succeed.
void BlockRepairer::SaveDamage() const {
  auto& disks = *store_.GetProperties().GetScrubState().mutable_damaged_disks();
  disks.Clear();
  for (const Replica* replica = store_.FindReplicaFrom({}); replica != nullptr;
       replica = store_.FindReplicaFrom({replica->GetId().disk, replica->GetId().index + 1})) {
    const BlockRepairer* block_repairer = replica->FindBlockRepairer();
    if (block_repairer == nullptr || !block_repairer->HasDamage()) continue;
    const BlockRange bounds = block_repairer->damaged_.GetBounds();
    if (disks.empty() || disks.rbegin()->disk() != replica->GetId().disk) {
      if (disks.size() == kMaxSavedDiskCount) break;
      disks.Add()->set_first_block(bounds.begin);
    }
    pb::ScrubState::DamagedDisk& saved = *disks.rbegin();
    saved.set_disk(replica->GetId().disk);
    saved.set_first_block(std::min(saved.first_block(), bounds.begin));
    saved.set_end_block(std::max(saved.end_block(), bounds.end));
  }
  store_.GetProperties().Save();
}

void BlockRepairer::InsertBlocks(BlockRange blocks) {
  if (damaged_.GetRangeCount() >= kMaxExactRangeCount) {
    has_groups_ = true;
    blocks = {blocks.begin / kGroupBlockCount * kGroupBlockCount,
              DivideRoundingUp(blocks.end, kGroupBlockCount) * kGroupBlockCount};
  }
  damaged_.Add(blocks);
}

void BlockRepairer::AddDamagedBlocks(BlockRange blocks) {
  if (is_in_pass_) reported_during_step_.Add(blocks);
  if (damaged_.Contains(blocks) && !has_groups_) return;
  InsertBlocks(blocks);
  written_ = {};
  has_new_damage_ = true;
  is_reported_ = false;
  pass_count_ = conclusive_pass_count_ = answered_pass_count_ = 0;
  replica_.UpdateReport();
  SchedulePass(Duration::zero());
}

void BlockRepairer::AddSuspectBlocks(BlockRange blocks) {
  if (damaged_.Contains(blocks) || suspects_.GetRangeCount() >= kMaxExactRangeCount) return;
  suspects_.Add(blocks);
  Wake();
}

// A snapshot may still see the damaged record, and then only the first write to each layer can
// change the result of a pass. A pass for every write would take the repair window from copies.
void BlockRepairer::HandleWrite(BlockRange blocks, Layer layer) {
  if (!damaged_.Overlaps(blocks)) return;
  if (std::exchange(written_layer_, layer) != layer ||
      written_.GetRangeCount() >= kMaxExactRangeCount) {
    written_ = {};
  }
  if (written_.Contains(blocks)) return;
  written_.Add(blocks);
  SchedulePass(kMinRetryDelay);
}

void BlockRepairer::HandleViewChange() {
  if (HasDamage()) SchedulePass(Duration::zero());
}

void BlockRepairer::SchedulePass(Duration delay) {
  retry_delay_ = delay;
  pass_time_ = std::min(pass_time_, loop_.GetTime() + delay);
  Wake();
}

void BlockRepairer::Wake() {
  if (tasks_.GetTaskCount() == 0) tasks_.Spawn(Run());
  wake_(true);
}

Task<> BlockRepairer::Run() {
  while (true) {
    Future<bool> woken(loop_);
    wake_ = woken.GetSetter();
    if (!suspects_.IsEmpty()) {
      woken.SetAfter(Duration::zero(), true);
    } else if (pass_time_ != Time::max()) {
      woken.SetAfter(std::max(pass_time_ - loop_.GetTime(), Duration::zero()), true);
    }
    co_await woken;
    if (!suspects_.IsEmpty()) co_await VerifySuspectBlocks();
    if (loop_.GetTime() < pass_time_) continue;
    pass_time_ = Time::max();
    if (!replica_.IsActive()) continue;
    is_in_pass_ = true;
    co_await RunPass();
    is_in_pass_ = false;
    has_groups_ = has_groups_ && HasDamage();
    replica_.UpdateReport();
    const Duration max_delay = IsLost() ? kMaxLostRetryDelay : kMaxRetryDelay;
    if (HasDamage()) SchedulePass(std::clamp(2 * retry_delay_, kMinRetryDelay, max_delay));
  }
}

Task<StatusOr<std::vector<BlockRecord>>> FindDamagedRecords(const Replica& replica,
                                                            std::vector<BlockRange>& ranges) {
  LocalStore& store = replica.GetStore();
  RepairBudget& budget = store.GetRepairBudget();
  const Semaphore::Permit turn = co_await budget.WaitForTurn(kUrgency);
  BlockStore& blocks = store.GetBlocks();
  PETAL_CO_RETURN_IF_ERROR(
      co_await LoadIndexPrefix(store.GetContext().node.loop, blocks, replica.GetId(), ranges));
  LimitToStep(blocks, replica.GetId(),
              budget.GetTransferSize(RepairBudget::Direction::kRead, kUrgency, kStepRecordCount),
              ranges);
  Future<StatusOr<RecordSet>> read(store.GetContext().node.loop);
  blocks.ReadRecords(replica.GetId(), ranges, Tombstones::kHidingData, read.GetSetter());
  PETAL_CO_ASSIGN_OR_RETURN(const RecordSet result, co_await read);
  co_return ListDamagedRecords(result);
}

Task<Status> VisitDamagedRecords(const Replica& replica, RangeSet blocks, DamageVisitor visit) {
  while (!blocks.IsEmpty()) {
    std::vector<BlockRange> ranges =
        blocks.ListRanges({0, kSegmentBlockLimit}, BlockStore::kMaxTransferBlocks);
    PETAL_CO_ASSIGN_OR_RETURN(std::vector<BlockRecord> damaged,
                              co_await FindDamagedRecords(replica, ranges));
    PETAL_CO_RETURN_IF_ERROR(co_await visit(damaged));
    for (const BlockRange range : ranges) blocks.Remove(range);
  }
  co_return absl::OkStatus();
}

Task<> BlockRepairer::VerifySuspectBlocks() {
  // All are verified before the next pass, which visits every damaged block again.
  for (BlockRange rest{0, kSegmentBlockLimit}; suspects_.Overlaps(rest);) {
    std::vector<BlockRange> ranges = suspects_.ListRanges(rest, kStepRecordCount);
    const BlockRange lost{
        ranges.front().begin,
        FindLongLostRun(store_.GetBlocks(), replica_.GetId(), ranges.front()).end};
    if (lost.GetCount() > 0) {
      suspects_.Remove(lost);
      if (replica_.IsMember()) AddDamagedBlocks(lost);
      continue;
    }
    const StatusOr<std::vector<BlockRecord>> records =
        co_await FindDamagedRecords(replica_, ranges);
    for (const BlockRange range : ranges) suspects_.Remove(range);
    if (records.ok()) replica_.RecordDamage(*records);
    rest.begin = ranges.back().end;
  }
}

Task<> BlockRepairer::RunPass() {
  MarkCovered("repair.damage_pass");
  has_new_damage_ = false;
  RestoreFailures failures;
  uint64_t unrestored_count = 0;
  for (BlockRange rest{0, kSegmentBlockLimit}; damaged_.Overlaps(rest);) {
    std::vector<BlockRange> ranges = damaged_.ListRanges(rest, kStepRecordCount);
    const BlockStore::RangeEnd lost =
        co_await RestoreLostRun(store_, replica_.GetView(), ranges.front(), failures);
    if (lost.record_count > 0) {
      MarkCovered("repair.lost_run_skipped");
      unrestored_count += lost.record_count;
      rest.begin = lost.end;
      continue;
    }
    reported_during_step_ = {};
    StatusOr<std::vector<BlockRecord>> records = co_await FindDamagedRecords(replica_, ranges);
    if (!records.ok()) co_return;
    const std::vector<BlockRecord> unrestored =
        co_await RestoreRecords(store_, replica_.GetView(), *std::move(records), failures);
    for (const BlockRange range : ranges) {
      damaged_.Remove(range);
      for (const BlockRange reported : reported_during_step_.ListRanges(range, SIZE_MAX))
        InsertBlocks(reported);
    }
    for (const BlockRecord& record : unrestored) InsertBlocks({record.block, record.block + 1});
    unrestored_count += unrestored.size();
    rest.begin = ranges.back().end;
  }
  if (!has_new_damage_) {
    ++pass_count_;
    const bool is_answered = failures.silent_stores.empty();
    answered_pass_count_ = is_answered ? answered_pass_count_ + 1 : 0;
    conclusive_pass_count_ =
        is_answered && !failures.is_inconclusive ? conclusive_pass_count_ + 1 : 0;
  }
  if (unrestored_count != 0 && unrestored_count_ == 0) {
    MarkCovered("repair.unrestored");
    spdlog::warn("segment {}.{} has {} damaged blocks of which no reachable replica has a copy",
                 replica_.GetId().disk, replica_.GetId().index, unrestored_count);
  }
  const bool has_saved_damage = !store_.GetProperties().GetScrubState().damaged_disks().empty();
  if (unrestored_count != unrestored_count_ || (has_saved_damage && !HasDamage())) SaveDamage();
  unrestored_count_ = unrestored_count;
}

bool BlockRepairer::IsLost() const { return conclusive_pass_count_ >= kLostPassCount; }

void BlockRepairer::ReportDamage(pb::ServerHeartbeat::Store& heartbeat) {
  if (!HasDamage()) return;
  is_reported_ = pass_count_ != 0;
  pb::ServerHeartbeat::Damage& damage = *heartbeat.add_damaged();
  *damage.mutable_segment() = Encode(replica_.GetId());
  damage.set_block_count(unrestored_count_);
  damage.set_is_lost(IsLost());
  damage.set_is_unreadable(answered_pass_count_ >= kLostPassCount);
}

}  // namespace petal
