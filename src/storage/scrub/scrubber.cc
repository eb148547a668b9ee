#include "storage/scrub/scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/coverage.h"
#include "blockstore/index_loading.h"
#include "protocol/conversions.h"
#include "storage/repair/record_transfer.h"
#include "storage/replica/change_log.h"
#include "storage/scrub/block_repairer.h"
#include "storage/scrub/replica_comparison.h"

namespace petal {
namespace {

constexpr uint64_t kStepRecordCount = 256;
// A step, and the answer to a request, start no further read after this time.
constexpr Duration kMaxStepTime = 500ms;
constexpr Duration kMaxTickInterval = 1s;
constexpr Duration kSaveInterval = 10s;
constexpr Duration kCallTimeout = 2s;
constexpr Duration kSampleInterval = 1min;
constexpr Duration kMetadataScrubInterval = 1min;
// The least ratio of the interval to the duration of a background scrub of the metadata.
constexpr int kMetadataScrubIdleFactor = 200;
// Above this load, that scrub reads few blocks at a time. It ends before the budget has learned
// how many a slow device can take.
constexpr double kIdleLoad = 0.02;
constexpr uint64_t kLoadedMetadataReadCount = 2;
// The device time that is assumed for such a read.
constexpr Duration kMetadataReadTime = 100us;
// The store's properties have a size limit.
constexpr int kMaxMismatchCount = 16;

}  // namespace

Scrubber::Scrubber(LocalStore& store)
    : store_(store),
      loop_(store.GetContext().node.loop),
      state_(store.GetProperties().GetScrubState()) {
  tasks_.Spawn(RunPasses());
  tasks_.Spawn(RunMetadataPasses());
  tasks_.Spawn(RunSampleReads());
}

Task<> Scrubber::RunSampleReads() {
  const StoreStatistics& statistics = store_.GetStatistics();
  while (true) {
    const uint64_t scrubbed_bytes = statistics.scrubbed_bytes;
    co_await Sleep(loop_, kSampleInterval);
    if (statistics.scrubbed_bytes == scrubbed_bytes && store_.GetHealth().ok())
      co_await VerifySampleBlock();
  }
}

Task<> Scrubber::VerifySampleBlock() {
  BlockStore& blocks = store_.GetBlocks();
  const std::vector<SegmentId> segments = blocks.ListReplicas();
  const auto segment = std::ranges::find_if(segments, [&](SegmentId id) {
    return blocks.GetUsedBytes(id) != 0 && FindMember(id) != nullptr;
  });
  if (segment == segments.end()) co_return;
  BlockRange range{0, kSegmentBlockLimit};
  const Status loaded = co_await LoadIndexPrefix(loop_, blocks, *segment, range.begin);
  if (!loaded.ok()) co_return;
  range.end = blocks.FindRangeEnd(*segment, range, Tombstones::kHidingData, 1).end;
  Future<StatusOr<RecordSet>> read(loop_);
  blocks.ReadRecords(*segment, {&range, 1}, Tombstones::kHidingData, read.GetSetter());
  const StatusOr<RecordSet> result = co_await read;
  Replica* replica = FindMember(*segment);
  if (!result.ok() || replica == nullptr) co_return;
  replica->RecordDamage(ListDamagedRecords(*result));
}

Task<> Scrubber::RunMetadataPasses() {
  const Duration min_interval =
      std::min(store_.GetContext().node.GetTiming().scrub_period, kMetadataScrubInterval);
  Duration pause = min_interval;
  while (true) {
    co_await Sleep(loop_, pause);
    const Time start_time = loop_.GetTime();
    if (store_.GetId() != 0) co_await RunMetadataPass(start_time + kMetadataScrubInterval);
    const Duration duration = std::min(loop_.GetTime() - start_time, kMetadataScrubInterval);
    // Under load, a pass mostly waits for its budget and behind requests, which costs nothing.
    const int64_t loaded_count = std::exchange(loaded_metadata_read_count_, 0);
    const Duration cost =
        loaded_count == 0 ? duration : std::min(duration, loaded_count * kMetadataReadTime);
    pause = std::max(min_interval, cost * kMetadataScrubIdleFactor);
    if (loaded_count != 0) pause -= std::min(pause, duration);
  }
}

Task<> Scrubber::ScrubMetadata(Time deadline) {
  unpaced_end_time_ = deadline;
  return RunMetadataPass(deadline);
}

Task<> Scrubber::GrantMetadataReads(std::function<void(uint64_t)> on_granted) {
  if (loop_.GetTime() < unpaced_end_time_) co_return on_granted(kStepRecordCount);
  const Semaphore::Permit turn =
      co_await store_.GetRepairBudget().WaitForTurn(RepairUrgency::kBackground);
  const bool is_idle = store_.GetLoadMeter().GetLoad(loop_.GetTime()) < kIdleLoad;
  if (!is_idle) ++loaded_metadata_read_count_;
  on_granted(is_idle ? kStepRecordCount : kLoadedMetadataReadCount);
}

void Scrubber::RepairLostLeaves() {
  for (const auto& [segment, range] : store_.GetBlocks().TakeLostRanges()) {
    spdlog::warn("device {} has lost the index of blocks [{}, {}) of segment {}.{}",
                 store_.GetDevice().label, range.begin, range.end, segment.disk, segment.index);
    if (Replica* replica = FindMember(segment)) replica->StartBlockRepair(range);
  }
}

Task<> Scrubber::RunMetadataPass(Time deadline) {
  BlockStore& blocks = store_.GetBlocks();
  blocks.StartMetadataScrub([this] {
    Future<uint64_t> block_count(loop_);
    tasks_.Spawn(GrantMetadataReads(block_count.GetSetter()));
    return block_count;
  });
  while (blocks.IsScrubbingMetadata() && loop_.GetTime() < deadline) co_await Sleep(loop_, 1ms);
  RepairLostLeaves();
  const uint64_t error_count = blocks.GetMetadataErrorCount();
  if (error_count == reported_metadata_error_count_) co_return;
  spdlog::warn("device {} had damaged metadata, which is written again", store_.GetDevice().label);
  store_.GetStatistics().checksum_error_count +=
      error_count - std::exchange(reported_metadata_error_count_, error_count);
}

double Scrubber::GetProgress() const {
  const uint64_t used_bytes = store_.GetBlocks().GetUsage().used_bytes;
  if (used_bytes == 0) return 0;
  return std::min(1.0, static_cast<double>(state_.pass_bytes()) / static_cast<double>(used_bytes));
}

Replica* Scrubber::FindMember(SegmentId segment) const {
  Replica* replica = store_.FindReplica(segment);
  return replica != nullptr && replica->IsMember() ? replica : nullptr;
}

Task<> Scrubber::RunPasses() {
  const Duration period = store_.GetContext().node.GetTiming().scrub_period;
  const Duration interval = std::clamp<Duration>(period / 8, 1ms, kMaxTickInterval);
  Time save_time = loop_.GetTime() + kSaveInterval;
  Time credit_time = loop_.GetTime();
  // In blocks. It grows with the data, so that a pass takes `period` whatever the store holds.
  double credit = 0;
  while (true) {
    co_await Sleep(loop_, interval);
    const auto pass_cost =
        static_cast<double>(DivideRoundingUp(store_.GetBlocks().GetUsage().used_bytes, kBlockSize) +
                            store_.GetReplicaCount());
    const double rate = pass_cost / ToSeconds(period);
    const double step_cost = std::min<double>(kStepRecordCount, pass_cost);
    const Duration elapsed = loop_.GetTime() - std::exchange(credit_time, loop_.GetTime());
    credit =
        std::min(credit + rate * ToSeconds(elapsed), step_cost + 4 * rate * ToSeconds(interval));
    // Before its first map, a store has no replicas.
    while (credit >= step_cost && store_.GetReplicaCount() != 0 && store_.GetHealth().ok()) {
      const uint64_t cost = co_await AdvancePass();
      credit -= static_cast<double>(cost);
      if (loop_.GetTime() < save_time) continue;
      save_time = loop_.GetTime() + kSaveInterval;
      store_.GetProperties().Save();
    }
  }
}

Task<uint64_t> Scrubber::AdvancePass() {
  const Replica* replica = store_.FindReplicaFrom(Decode(state_.segment()));
  if (replica == nullptr) {
    MarkCovered("scrub.pass");
    state_.clear_segment();
    state_.clear_next_block();
    state_.clear_pass_bytes();
    state_.set_pass_count(state_.pass_count() + 1);
    co_return 1;
  }
  const SegmentId segment = replica->GetId();
  if (segment != Decode(state_.segment())) state_.clear_next_block();
  *state_.mutable_segment() = Encode(segment);
  const bool is_first_step = state_.next_block() == 0;
  if (is_first_step) is_equal_so_far_ = true;

  const StatusOr<Step> result = co_await RunStep(segment, state_.next_block());
  const Step step = result.value_or(Step{.end_block = kSegmentBlockLimit});
  is_equal_so_far_ = is_equal_so_far_ && step.is_compared && !step.is_mismatched;
  state_.set_next_block(step.end_block);
  state_.set_pass_bytes(state_.pass_bytes() + step.data_block_count * kBlockSize);
  if (step.end_block == kSegmentBlockLimit) {
    if (is_equal_so_far_) SetMismatched(segment, false);
    *state_.mutable_segment() = Encode(SegmentId{segment.disk, segment.index + 1});
    state_.clear_next_block();
  }
  // Only replicas and their data earn credit, so the other records cost none.
  co_return std::max<uint64_t>(is_first_step ? 1 : 0, step.data_block_count);
}

void Scrubber::HandleRequest(const pb::ScrubCursor& request, Responder responder) {
  if (request.next_block() >= kSegmentBlockLimit) {
    return responder.SendStatus(absl::InvalidArgumentError("next_block is out of range"));
  }
  tasks_.Spawn(AnswerRequest(request, std::move(responder)));
}

Task<> Scrubber::AnswerRequest(pb::ScrubCursor request, Responder responder) {
  const SegmentId segment = Decode(request.segment());
  if (request.next_block() == 0 && loop_.GetTime() >= next_requested_metadata_scrub_time_) {
    co_await RunMetadataPass(loop_.GetTime() + kMaxStepTime);
    // A long log is not read again for each replica.
    if (store_.GetBlocks().IsScrubbingMetadata())
      next_requested_metadata_scrub_time_ = loop_.GetTime() + kMetadataScrubInterval;
  }
  const Time deadline = loop_.GetTime() + kMaxStepTime;
  pb::Response response;
  pb::ScrubResult& result = *response.mutable_scrub_result();
  while (request.next_block() < kSegmentBlockLimit && loop_.GetTime() < deadline) {
    const StatusOr<Step> step = co_await RunStep(segment, request.next_block());
    if (!step.ok()) co_return responder.Send(step.status());
    request.set_next_block(step->end_block);
    request.set_is_partly_compared(request.is_partly_compared() || !step->is_compared);
    request.set_is_mismatched(request.is_mismatched() || step->is_mismatched);
    result.set_verified_bytes(result.verified_bytes() + step->data_block_count * kBlockSize);
    result.set_damaged_block_count(result.damaged_block_count() + step->damaged_block_count);
    result.set_unrestored_block_count(result.unrestored_block_count() +
                                      step->unrestored_block_count);
  }
  if (request.next_block() < kSegmentBlockLimit) {
    *result.add_cursors() = request;
  } else if (request.is_mismatched()) {
    result.set_mismatched_replica_count(1);
  } else if (request.is_partly_compared()) {
    result.set_partly_compared_replica_count(1);
  } else {
    SetMismatched(segment, false);
  }
  responder.Send(std::move(response));
}

Task<StatusOr<Scrubber::Step>> Scrubber::RunStep(SegmentId segment, uint64_t first_block) {
  Step step = co_await ScrubLostRun(segment, first_block);
  if (step.end_block != first_block) co_return step;
  PETAL_CO_ASSIGN_OR_RETURN(std::vector<BlockRecord> damaged,
                            co_await VerifyRecords(segment, step));
  if (!damaged.empty()) co_await RestoreDamaged(segment, std::move(damaged), step);
  const Replica* replica = FindMember(segment);
  if (replica == nullptr || !replica->IsCurrent()) co_return step;
  const SegmentConfig config = replica->GetView().config;
  step.is_compared = config.HasOtherCurrentReplica(store_.GetId());
  for (const ReplicaEntry& entry : config.replicas) {
    if (!entry.IsCurrent() || entry.store == store_.GetId()) continue;
    const Status status =
        co_await CompareWithPeer(segment, entry.store, {first_block, step.end_block}, step);
    if (!status.ok()) step.is_compared = false;
  }
  co_return step;
}

Task<Scrubber::Step> Scrubber::ScrubLostRun(SegmentId segment, uint64_t first_block) {
  Step step{.end_block = first_block};
  Replica* replica = FindMember(segment);
  if (replica == nullptr) co_return step;
  RestoreFailures failures;
  const BlockRange blocks{first_block, kSegmentBlockLimit};
  const BlockStore::RangeEnd lost =
      co_await RestoreLostRun(store_, replica->GetView(), blocks, failures);
  replica = FindMember(segment);
  if (lost.record_count == 0 || replica == nullptr) co_return step;
  replica->StartBlockRepair({first_block, lost.end});
  step.end_block = lost.end;
  step.damaged_block_count = lost.record_count;
  if (replica->IsCurrent()) step.unrestored_block_count = lost.record_count;
  co_return step;
}

Task<> Scrubber::RestoreDamaged(SegmentId segment, std::vector<BlockRecord> damaged, Step& step) {
  Replica* replica = FindMember(segment);
  if (replica == nullptr) co_return;
  RestoreFailures failures;
  std::vector<BlockRecord> unrestored =
      co_await RestoreRecords(store_, replica->GetView(), damaged, failures);
  // The device may fail to read what it has just stored, and a record may have been overwritten.
  std::vector<BlockRange> ranges;
  ranges.reserve(damaged.size());
  for (const BlockRecord& record : damaged) ranges.push_back({record.block, record.block + 1});
  MergeRanges(ranges);
  Future<StatusOr<RecordSet>> read(loop_);
  store_.GetBlocks().ReadRecords(segment, ranges, Tombstones::kHidingData, read.GetSetter());
  const StatusOr<RecordSet> result = co_await read;
  if (result.ok()) unrestored = ListDamagedRecords(*result);
  replica = FindMember(segment);
  if (replica == nullptr) co_return;
  replica->RecordDamage(unrestored);
  if (replica->IsCurrent() || !result.ok() || result->has_read_error)
    step.unrestored_block_count = unrestored.size();
}

Task<StatusOr<std::vector<BlockRecord>>> Scrubber::VerifyRecords(SegmentId segment, Step& step) {
  constexpr auto kRead = RepairBudget::Direction::kRead;
  constexpr auto kUrgency = RepairUrgency::kBackground;
  RepairBudget& budget = store_.GetRepairBudget();
  BlockStore& blocks = store_.GetBlocks();
  const Time deadline = loop_.GetTime() + kMaxStepTime;
  uint64_t record_count = 0;
  std::vector<BlockRecord> damaged;
  do {
    const Semaphore::Permit turn = co_await budget.WaitForTurn(kUrgency);
    PETAL_CO_RETURN_IF_ERROR(co_await LoadIndexPrefix(loop_, blocks, segment, step.end_block));
    if (FindMember(segment) == nullptr) co_return absl::NotFoundError("the replica was dropped");
    std::vector<BlockRange> ranges(1, {step.end_block, kSegmentBlockLimit});
    const uint64_t max_count =
        budget.GetTransferSize(kRead, kUrgency, kStepRecordCount - record_count);
    LimitToStep(blocks, segment, max_count, ranges);
    const BlockRange range = ranges.front();
    const Time start_time = loop_.GetTime();
    Future<StatusOr<RecordSet>> read(loop_);
    blocks.ReadRecords(segment, {&range, 1}, Tombstones::kHidingData, read.GetSetter());
    PETAL_CO_ASSIGN_OR_RETURN(const RecordSet result, co_await read);
    budget.RecordTransfer(kRead, kUrgency, result.records.size(), loop_.GetTime() - start_time);

    for (const BlockRecord& record : result.records) {
      if (record.kind == RecordKind::kData || record.kind == RecordKind::kDamaged)
        ++step.data_block_count;
      if (IsUnreadable(record.kind)) damaged.push_back(record);
    }
    record_count += result.records.size();
    step.end_block = range.end;
  } while (record_count < kStepRecordCount && step.end_block < kSegmentBlockLimit &&
           loop_.GetTime() < deadline);
  if (!damaged.empty()) MarkCovered("scrub.damaged");
  step.damaged_block_count = damaged.size();
  store_.GetStatistics().scrubbed_bytes += step.data_block_count * kBlockSize;
  co_return damaged;
}

Task<Status> Scrubber::CompareWithPeer(SegmentId segment, StoreId peer, BlockRange blocks,
                                       Step& step) {
  const Status dropped = absl::NotFoundError("a replica was dropped");
  while (blocks.begin < blocks.end) {
    const Replica* replica = FindMember(segment);
    const ReplicaEntry* entry = replica ? replica->GetView().config.FindReplica(peer) : nullptr;
    if (entry == nullptr) co_return dropped;
    pb::Request request;
    *request.mutable_list_records() = BuildRecordQuery(*replica, peer, blocks);
    const std::string address = replica->GetView().GetAddress(*entry);
    PETAL_CO_ASSIGN_OR_RETURN(const pb::Response response, co_await store_.GetContext().peers.Call(
                                                               address, request, kCallTimeout));
    const BlockRange listed{blocks.begin,
                            std::clamp(response.records().end_block(), blocks.begin, blocks.end)};
    PETAL_CO_RETURN_IF_ERROR(co_await LoadIndex(loop_, store_.GetBlocks(), segment, listed));
    replica = FindMember(segment);
    if (replica == nullptr) co_return dropped;
    PETAL_CO_ASSIGN_OR_RETURN(const Comparison comparison,
                              CompareRecords(*replica, request.list_records(), response.records()));
    MarkCovered("scrub.compared");
    blocks.begin = comparison.end_block;
    if (!comparison.different_block) continue;
    MarkCovered("scrub.mismatch");
    spdlog::critical("block {} of segment {}.{} differs between device {} and the server at {}",
                     *comparison.different_block, segment.disk, segment.index,
                     store_.GetDevice().label, address);
    step.is_mismatched = true;
    SetMismatched(segment, true);
    break;
  }
  co_return absl::OkStatus();
}

void Scrubber::SetMismatched(SegmentId segment, bool is_mismatched) {
  auto& segments = *state_.mutable_mismatched_segments();
  const auto entry = std::ranges::find_if(
      segments, [&](const pb::SegmentId& each) { return Decode(each) == segment; });
  if (is_mismatched == (entry != segments.end())) return;
  if (!is_mismatched) {
    segments.erase(entry);
  } else if (segments.size() < kMaxMismatchCount) {
    *segments.Add() = Encode(segment);
  }
  store_.GetProperties().Save();
  store_.GetContext().request_heartbeat();
}

}  // namespace petal
