#include "storage/repair_budget.h"

namespace petal {
namespace {

// A device that is never idle still starts a transfer this often.
constexpr Duration kMaxIdleWait = 20ms;
constexpr double kNegligibleLoad = 0.02;

}  // namespace

bool RepairBudget::IsIdle() {
  // A device that serves many requests in parallel is never empty, but has lulls.
  return load_.GetOutstandingCount() <= load_.GetMeanCount(loop_.GetTime()) / 8;
}

Task<Semaphore::Permit> RepairBudget::WaitForTurn(Semaphore::Priority priority) {
  turns_.SetLimit(load_.GetLoad(loop_.GetTime()) < kNegligibleLoad ? kIdleConcurrency : 1);
  Semaphore::Permit permit = co_await turns_.Acquire(priority);
  if (!IsIdle()) {
    Future<bool> idle(loop_);
    idle.SetAfter(kMaxIdleWait, false);
    on_idle_ = idle.GetSetter();
    co_await idle;
  }
  co_return permit;
}

}  // namespace petal
