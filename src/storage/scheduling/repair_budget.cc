#include "storage/scheduling/repair_budget.h"

#include <algorithm>

namespace petal {
namespace {

constexpr double kNegligibleLoad = 0.02;
// On a device that is never idle, a transfer is at least this fraction of the foreground queue.
constexpr double kMinQueueFraction = 0.25;
// A transfer of a delta may take this many mean latencies; that of a long copy may take one.
constexpr double kDeltaLatencyFactor = 2;
constexpr double kMinTransferSeconds = 200e-6;
// A seal waits for the transfer in progress, so this bounds what repair adds to a failover.
constexpr double kMaxTransferSeconds = 0.04;
// Other transfers pause for this long after each step of a catch-up under a seal.
constexpr Duration kCatchUpPriorityTime = 300ms;
constexpr double kMaxWaitSeconds = 0.5;
constexpr double kMinTransferSize = 2;
constexpr double kMaxTransferSize = 1024;
// Re-mirroring also starts behind a queue this short, which a device reaches less often as its
// load rises. journal/remirroring.md has the effect of both values.
constexpr double kShortQueueCount = 3;
constexpr double kMinRedundancyTransferSize = 6;
// Covers the time between two transfers of one copy.
constexpr Duration kLanePriorityTime = 100ms;
// The event loop copies and verifies a transfer in one step, which requests wait for.
constexpr uint64_t kMaxLoadedTransferSize = 128;
constexpr uint64_t kMaxIdleTransferSize = 256;

// A window holds at least two transfers, so that one is prepared while the device works.
uint64_t GetWindowTransferSize(uint64_t window, bool is_loaded) {
  return std::min(window / 2, is_loaded ? kMaxLoadedTransferSize : kMaxIdleTransferSize);
}

Duration ConvertWaitTime(double seconds) {
  return std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(std::min(kMaxWaitSeconds, seconds)));
}

bool IsDelta(RepairUrgency urgency) {
  return urgency == RepairUrgency::kDelta || urgency == RepairUrgency::kThirdCopyDelta;
}

Semaphore::Priority GetPriority(RepairUrgency urgency, bool is_covered) {
  const bool is_low = urgency == RepairUrgency::kDelta && is_covered;
  return is_low ? Semaphore::Priority::kLow : Semaphore::Priority::kHigh;
}

}  // namespace

bool RepairBudget::IsIdle(RepairUrgency urgency) {
  const double mean_count = load_.GetMeanCount(loop_.GetTime());
  // A device that serves many requests in parallel is never empty, but has lulls.
  double max_count = mean_count / 16;
  if (IsDelta(urgency)) max_count = mean_count / 2;
  if (IsRemirroring(urgency)) {
    if (loop_.GetTime() >= GetYieldEnd(urgency) &&
        share_.MayStartTransfer(load_.GetOutstandingCount() + load_.GetQueuedCount()))
      return true;
    max_count = std::max(max_count, std::min(kShortQueueCount, mean_count / 2));
  }
  return load_.GetQueuedCount() == 0 && load_.GetOutstandingCount() <= max_count;
}

bool RepairBudget::HasForegroundLoad() { return load_.GetLoad(loop_.GetTime()) > kNegligibleLoad; }

double RepairBudget::GetLatencySeconds() {
  return std::max(kMinTransferSeconds, load_.GetMeanLatencySeconds(loop_.GetTime()));
}

RepairBudget::Lane& RepairBudget::GetLane(RepairUrgency urgency) {
  return lanes_[std::ranges::find(kRepairOrder, urgency) - kRepairOrder.begin()];
}

Time RepairBudget::GetYieldEnd(RepairUrgency urgency) {
  Time end;
  for (const Lane* lane = lanes_.data(); lane != &GetLane(urgency); ++lane) {
    end = std::max(end, lane->priority_end);
  }
  return end;
}

uint64_t RepairBudget::GetWindow(RepairUrgency urgency) {
  const Time now = loop_.GetTime();
  if (now < GetYieldEnd(urgency)) return 0;
  return HasForegroundLoad() ? window_.GetLoadedRecordCount(now) : window_.GetIdleRecordCount();
}

void RepairBudget::PauseForCatchUp() { resume_time_ = loop_.GetTime() + kCatchUpPriorityTime; }

void RepairBudget::RecordForegroundLatency(Time now, Duration latency) {
  window_.RecordForegroundLatency(now, latency);
  share_.RecordRequest(now, load_.GetMeanCount(now));
  for (const RepairUrgency urgency : kRepairOrder) {
    Lane& lane = GetLane(urgency);
    if (lane.on_idle && (IsIdle(urgency) || GetWindow(urgency) != 0)) {
      return std::exchange(lane.on_idle, nullptr)(true);
    }
  }
}

Task<Semaphore::Permit> RepairBudget::AcquireFetchPermit(RepairUrgency urgency, bool is_covered) {
  const bool is_blocking = urgency == RepairUrgency::kBlocking;
  if (is_blocking) PauseForCatchUp();
  Semaphore& permits = is_blocking ? blocking_fetches_ : GetLane(urgency).fetches;
  co_return co_await permits.Acquire(GetPriority(urgency, is_covered));
}

Task<Semaphore::Permit> RepairBudget::WaitForTurn(RepairUrgency urgency, bool is_covered) {
  if (urgency == RepairUrgency::kBlocking) co_return nullptr;
  Lane& lane = GetLane(urgency);
  const uint64_t window = GetWindow(urgency);
  lane.turns.SetLimit(window == 0 ? GetFloorTurnCount()
                                  : window / GetWindowTransferSize(window, HasForegroundLoad()));
  Semaphore::Permit permit = co_await lane.turns.Acquire(GetPriority(urgency, is_covered));
  lane.priority_end = loop_.GetTime() + kLanePriorityTime;
  const Time yield_deadline = loop_.GetTime() + ConvertWaitTime(kMaxWaitSeconds);
  while (!RestoresSecondCopy(urgency) &&
         loop_.GetTime() < std::min(GetYieldEnd(urgency), yield_deadline)) {
    co_await Sleep(loop_, kLanePriorityTime);
  }
  if (loop_.GetTime() < resume_time_) co_await Sleep(loop_, resume_time_ - loop_.GetTime());
  if (GetWindow(urgency) != 0) {
    window_.RecordUse(loop_.GetTime());
    load_.RecordRepairWindow(GetWindow(urgency), loop_.GetTime() + kLanePriorityTime);
  } else if (urgency != RepairUrgency::kDelta || is_covered) {
    co_await WaitUntilIdleOrOverdue(urgency);
  }
  co_return permit;
}

Task<> RepairBudget::WaitUntilIdleOrOverdue(RepairUrgency urgency) {
  if (!IsIdle(urgency) && loop_.GetTime() < copy_deadline_) {
    Future<bool> idle(loop_);
    idle.SetAfter(copy_deadline_ - loop_.GetTime(), false);
    GetLane(urgency).on_idle = idle.GetSetter();
    // Less urgent work must not use the device while this transfer waits for it.
    GetLane(urgency).priority_end = copy_deadline_ + kLanePriorityTime;
    co_await idle;
  }
  const Time now = loop_.GetTime();
  const double queue_count = std::min(GetFloorTransferSize(urgency, Direction::kRead) /
                                          static_cast<double>(GetFloorTurnCount()),
                                      kMaxTransferSize) /
                             std::max(1.0, load_.GetMeanBlockCount(now));
  // Transfers ahead of the floor postpone the deadline, so that none is forced into a brief queue.
  const double lead_seconds = std::max(0.0, ToSeconds(copy_deadline_ - now));
  copy_deadline_ =
      now + ConvertWaitTime(lead_seconds + GetLatencySeconds() * queue_count / kMinRateFraction);
}

size_t RepairBudget::GetFloorTurnCount() {
  const double record_count = kMinQueueFraction * load_.GetMeanBlockCount(loop_.GetTime());
  return std::clamp<size_t>(static_cast<size_t>(record_count) / kMaxIdleTransferSize, 1,
                            kMaxFetchCount);
}

double RepairBudget::GetFloorTransferSize(RepairUrgency urgency, Direction direction) {
  // Behind a long queue every transfer takes a whole latency, so feedback alone would starve it.
  return std::max({GetLane(urgency).transfer_sizes[static_cast<int>(direction)],
                   kMinQueueFraction * load_.GetMeanBlockCount(loop_.GetTime()),
                   IsRemirroring(urgency)
                       ? std::max(kMinRedundancyTransferSize, share_.GetTransferSize())
                       : 0});
}

uint64_t RepairBudget::GetTransferSize(Direction direction, RepairUrgency urgency,
                                       uint64_t max_record_count) {
  const bool is_blocking = urgency == RepairUrgency::kBlocking;
  if (is_blocking || !HasForegroundLoad()) load_.RecordBulkTransfer(loop_.GetTime());
  if (is_blocking) return max_record_count;
  if (const uint64_t window = GetWindow(urgency); window != 0) {
    return std::min(max_record_count, GetWindowTransferSize(window, HasForegroundLoad()));
  }
  // It yields by having one transfer at a time, and no request waits behind that transfer.
  if (RestoresSecondCopy(urgency) && !HasForegroundLoad()) {
    return std::min(max_record_count,
                    GetWindowTransferSize(window_.GetIdleRecordCount(), /*is_loaded=*/false));
  }
  return std::min(max_record_count,
                  static_cast<uint64_t>(GetFloorTransferSize(urgency, direction)));
}

void RepairBudget::HoldUntilDurable(Semaphore::Permit turn, Future<Status> durable,
                                    RepairUrgency urgency, uint64_t record_count) {
  load_.RecordRepairWrite(loop_.GetTime());
  writes_.Spawn(FinishWrite(std::move(turn), std::move(durable), urgency, record_count));
}

Task<> RepairBudget::FinishWrite(Semaphore::Permit turn, Future<Status> durable,
                                 RepairUrgency urgency, uint64_t record_count) {
  const Time start_time = loop_.GetTime();
  const Status status = co_await durable;
  if (status.ok())
    RecordTransfer(Direction::kWrite, urgency, record_count, loop_.GetTime() - start_time);
  turn.reset();
}

void RepairBudget::RecordTransfer(Direction direction, RepairUrgency urgency, uint64_t record_count,
                                  Duration duration) {
  if (urgency == RepairUrgency::kBlocking) return;
  GetLane(urgency).priority_end = loop_.GetTime() + kLanePriorityTime;
  if (IsRemirroring(urgency))
    share_.RecordTransfer(loop_.GetTime(), static_cast<double>(record_count));
  if (!HasForegroundLoad()) return window_.RecordIdleTransfer(record_count, duration);
  if (GetWindow(urgency) != 0) return window_.RecordUse(loop_.GetTime());
  double& size = GetLane(urgency).transfer_sizes[static_cast<int>(direction)];
  const double latency = GetLatencySeconds();
  const double allowed =
      std::min(latency * (IsDelta(urgency) ? kDeltaLatencyFactor : 1), kMaxTransferSeconds);
  // A short transfer says nothing about whether a longer one would fit.
  if (ToSeconds(duration) > allowed) {
    // A commit on a parallel device outlasts the mean latency at any size.
    const double foreground_count =
        load_.GetMeanCount(loop_.GetTime()) * ToSeconds(duration) / latency;
    size = std::max(
        {kMinTransferSize, size * 0.9, std::min(size * 1.1, kMinQueueFraction * foreground_count)});
  } else if (static_cast<double>(record_count) >= size / 2) {
    size = std::min(kMaxTransferSize, size * 1.1);
  }
}

}  // namespace petal
