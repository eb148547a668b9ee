#include "storage/repair_budget.h"

#include <algorithm>

namespace petal {
namespace {

constexpr double kNegligibleLoad = 0.02;
// On a device that is never idle, a transfer is at least this fraction of the foreground queue,
// and transfers amount to at least this fraction of the foreground requests.
constexpr double kMinQueueFraction = 0.25;
constexpr double kMinRateFraction = 0.04;
constexpr double kMinTransferSeconds = 200e-6;
// A seal waits for the transfer in progress, so this bounds what repair adds to a failover.
constexpr double kMaxTransferSeconds = 0.04;
// Other transfers pause for this long after each step of a catch-up under a seal.
constexpr Duration kCatchUpPriorityTime = 300ms;
constexpr double kMaxWaitSeconds = 0.5;
constexpr double kMinTransferSize = 2;
constexpr double kMaxTransferSize = 1024;

Semaphore::Priority GetPriority(RepairUrgency urgency) {
  return urgency == RepairUrgency::kBackground ? Semaphore::Priority::kLow
                                               : Semaphore::Priority::kHigh;
}

}  // namespace

bool RepairBudget::IsIdle() {
  // A device that serves many requests in parallel is never empty, but has lulls.
  return load_.GetQueuedCount() == 0 &&
         load_.GetOutstandingCount() <= load_.GetMeanCount(loop_.GetTime()) / 16;
}

bool RepairBudget::HasForegroundLoad() { return load_.GetLoad(loop_.GetTime()) > kNegligibleLoad; }

Task<Semaphore::Permit> RepairBudget::AcquireFetchPermit(RepairUrgency urgency) {
  if (urgency == RepairUrgency::kBlocking) resume_time_ = loop_.GetTime() + kCatchUpPriorityTime;
  Semaphore& permits = urgency == RepairUrgency::kBlocking ? blocking_fetches_
                       : urgency == RepairUrgency::kDelta  ? delta_fetches_
                                                           : fetches_;
  co_return co_await permits.Acquire(GetPriority(urgency));
}

Task<Semaphore::Permit> RepairBudget::WaitForTurn(RepairUrgency urgency) {
  if (urgency == RepairUrgency::kBlocking) co_return nullptr;
  Semaphore& turns = urgency == RepairUrgency::kDelta ? delta_turns_ : turns_;
  turns.SetLimit(HasForegroundLoad() ? 1 : kIdleConcurrency);
  Semaphore::Permit permit = co_await turns.Acquire(GetPriority(urgency));
  if (loop_.GetTime() < resume_time_) co_await Sleep(loop_, resume_time_ - loop_.GetTime());
  if (urgency != RepairUrgency::kDelta && !IsIdle()) {
    const double latency =
        std::max(kMinTransferSeconds, load_.GetMeanLatencySeconds(loop_.GetTime()));
    const double queue_count = GetLoadedTransferSize(Direction::kRead) /
                               std::max(1.0, load_.GetMeanCount(loop_.GetTime()));
    const std::chrono::duration<double> timeout(
        std::min(kMaxWaitSeconds, latency * queue_count / kMinRateFraction));
    Future<bool> idle(loop_);
    idle.SetAfter(std::chrono::duration_cast<Duration>(timeout), false);
    on_idle_ = idle.GetSetter();
    co_await idle;
  }
  co_return permit;
}

double RepairBudget::GetLoadedTransferSize(Direction direction) {
  // Behind a long queue every transfer takes a whole latency, so feedback alone would starve it.
  return std::max(transfer_sizes_[static_cast<int>(direction)],
                  kMinQueueFraction * load_.GetMeanCount(loop_.GetTime()));
}

uint64_t RepairBudget::GetTransferSize(Direction direction, RepairUrgency urgency,
                                       uint64_t max_record_count) {
  if (urgency == RepairUrgency::kBlocking || !HasForegroundLoad()) {
    load_.RecordBulkTransfer(loop_.GetTime());
    return max_record_count;
  }
  return std::min(max_record_count, static_cast<uint64_t>(GetLoadedTransferSize(direction)));
}

void RepairBudget::RecordTransfer(Direction direction, uint64_t record_count, Duration duration) {
  if (!HasForegroundLoad()) return;
  double& size = transfer_sizes_[static_cast<int>(direction)];
  const double latency =
      std::max(kMinTransferSeconds, load_.GetMeanLatencySeconds(loop_.GetTime()));
  const double allowed = std::min(latency, kMaxTransferSeconds);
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
