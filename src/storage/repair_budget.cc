#include "storage/repair_budget.h"

#include <algorithm>

namespace petal {
namespace {

constexpr double kNegligibleLoad = 0.02;
// A device that is never idle still starts a transfer after this many normal latencies.
constexpr double kMaxWaitLatencyCount = 30;
constexpr double kMinTransferSeconds = 200e-6;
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
  Semaphore& permits = urgency == RepairUrgency::kBlocking ? blocking_fetches_ : fetches_;
  co_return co_await permits.Acquire(GetPriority(urgency));
}

Task<Semaphore::Permit> RepairBudget::WaitForTurn(RepairUrgency urgency) {
  if (urgency == RepairUrgency::kBlocking) co_return nullptr;
  turns_.SetLimit(HasForegroundLoad() ? 1 : kIdleConcurrency);
  Semaphore::Permit permit = co_await turns_.Acquire(GetPriority(urgency));
  if (urgency != RepairUrgency::kDelta && !IsIdle()) {
    const double latency =
        std::max(kMinTransferSeconds, load_.GetMeanLatencySeconds(loop_.GetTime()));
    const std::chrono::duration<double> timeout(
        std::min(kMaxWaitSeconds, kMaxWaitLatencyCount * latency));
    Future<bool> idle(loop_);
    idle.SetAfter(std::chrono::duration_cast<Duration>(timeout), false);
    on_idle_ = idle.GetSetter();
    co_await idle;
  }
  co_return permit;
}

uint64_t RepairBudget::GetTransferSize(Direction direction, RepairUrgency urgency,
                                       uint64_t max_record_count) {
  if (urgency == RepairUrgency::kBlocking || !HasForegroundLoad()) return max_record_count;
  return std::min(max_record_count,
                  static_cast<uint64_t>(transfer_sizes_[static_cast<int>(direction)]));
}

void RepairBudget::RecordTransfer(Direction direction, uint64_t record_count, Duration duration) {
  if (!HasForegroundLoad()) return;
  double& size = transfer_sizes_[static_cast<int>(direction)];
  const double allowed =
      std::max(kMinTransferSeconds, load_.GetMeanLatencySeconds(loop_.GetTime()));
  // A short transfer says nothing about whether a longer one would fit.
  if (ToSeconds(duration) > allowed) {
    size = std::max(kMinTransferSize, size * 0.9);
  } else if (static_cast<double>(record_count) >= size / 2) {
    size = std::min(kMaxTransferSize, size * 1.1);
  }
}

}  // namespace petal
