#include "client/routing/probe_budget.h"

#include "base/coverage.h"

namespace petal {
namespace {

// The search for a single server stays within this rate.
constexpr TokenBucket::Rate kRoundRate{.burst_count = 8, .refill_interval = 500ms};

}  // namespace

Task<bool> ProbeBudget::TakeToken(Time wait_start_time, Duration timeout) {
  if (waiters_.empty() && bucket_.TakeToken(kRoundRate, loop_.GetTime())) co_return true;
  MarkCovered("client.probe_budget_exhausted");
  Future<bool> grant(loop_);
  grant.SetAfter(timeout, false);
  const std::pair key(wait_start_time, next_waiter_number_++);
  waiters_[key] = grant.GetSetter();
  refill_timer_.StartIfIdle(kRoundRate.refill_interval, [this] { GrantTokens(); });
  const bool is_granted = co_await grant;
  waiters_.erase(key);
  co_return is_granted;
}

void ProbeBudget::ReturnToken() {
  bucket_.ReturnToken(kRoundRate);
  GrantTokens();
}

void ProbeBudget::Refill() {
  bucket_ = {};
  GrantTokens();
}

void ProbeBudget::GrantTokens() {
  while (!waiters_.empty() && bucket_.TakeToken(kRoundRate, loop_.GetTime()))
    waiters_.extract(waiters_.begin()).mapped()(true);
  if (!waiters_.empty())
    refill_timer_.StartIfIdle(kRoundRate.refill_interval, [this] { GrantTokens(); });
}

}  // namespace petal
