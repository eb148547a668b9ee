#include "client/requests/rate_limiter.h"

#include <algorithm>

#include "base/coverage.h"
#include "client/saved_client.pb.h"
#include "client/saved_time.h"

namespace petal {

void RateLimiter::TokenBucket::Configure(double rate, double burst_seconds) {
  capacity_ = rate * burst_seconds;
  balance_ = rate_ == 0 ? capacity_ : std::min(balance_, capacity_);
  rate_ = rate;
}

void RateLimiter::TokenBucket::Refill(double seconds) {
  balance_ = std::min(capacity_, balance_ + rate_ * seconds);
}

double RateLimiter::TokenBucket::GetWaitSeconds(double cost) const {
  return rate_ == 0 || cost == 0 ? 0 : (std::min(cost, capacity_) - balance_) / rate_;
}

void RateLimiter::SetLimits(const pb::DiskLimits& limits) {
  RefillBuckets();
  const double burst_seconds = static_cast<double>(limits.burst_ms()) / std::milli::den;
  operations_.Configure(static_cast<double>(limits.iops()), burst_seconds);
  bytes_.Configure(static_cast<double>(limits.bytes_per_second()), burst_seconds);
  has_limit_ = limits.iops() != 0 || limits.bytes_per_second() != 0;
  if (!IsEmpty()) timer_.Start(Duration::zero(), [this] { AdmitQueuedRequests(); });
}

void RateLimiter::SaveState(pb::SavedRateLimiter& saved) const {
  saved.set_operation_balance(operations_.GetBalance());
  saved.set_byte_balance(bytes_.GetBalance());
  saved.set_refill_time(SaveTime(refill_time_));
}

void RateLimiter::RestoreState(const pb::DiskLimits& limits, const pb::SavedRateLimiter& saved) {
  SetLimits(limits);
  operations_.SetBalance(saved.operation_balance());
  bytes_.SetBalance(saved.byte_balance());
  refill_time_ = RestoreTime(saved.refill_time());
}

void RateLimiter::RefundWrite(const Request& request) {
  // A refusal needs no device, but it must not be unlimited.
  constexpr double kRefusalCost = 1.0 / 64;
  // The next refill limits the balance to the capacity.
  operations_.Charge(kRefusalCost - 1);
  if (request.kind == Request::Kind::kWrite) bytes_.Charge(-static_cast<double>(request.length));
  if (!IsEmpty()) timer_.Start(Duration::zero(), [this] { AdmitQueuedRequests(); });
}

void RateLimiter::RemoveIf(const std::function<bool(Request*)>& predicate) {
  std::erase_if(queue_, predicate);
}

void RateLimiter::RefillBuckets() {
  const Time now = loop_.GetTime();
  const double seconds = ToSeconds(now - std::exchange(refill_time_, now));
  operations_.Refill(seconds);
  bytes_.Refill(seconds);
}

bool RateLimiter::TryCharge(const Request& request) {
  RefillBuckets();
  const bool has_data =
      request.kind == Request::Kind::kRead || request.kind == Request::Kind::kWrite;
  const double byte_count = has_data ? static_cast<double>(request.length) : 0;
  const std::chrono::duration<double> wait(
      std::max(operations_.GetWaitSeconds(1), bytes_.GetWaitSeconds(byte_count)));
  if (wait >= 1ns) {
    timer_.Start(std::chrono::ceil<Duration>(wait), [this] { AdmitQueuedRequests(); });
    return false;
  }
  operations_.Charge(1);
  bytes_.Charge(byte_count);
  return true;
}

bool RateLimiter::ChargeOrQueue(Request& request) {
  if (IsEmpty() && TryCharge(request)) return true;
  MarkCovered("client.rate_limited");
  queue_.push_back(&request);
  return false;
}

void RateLimiter::AdmitQueuedRequests() {
  while (!IsEmpty() && TryCharge(*queue_.front())) {
    Request& request = *queue_.front();
    queue_.pop_front();
    on_admitted_(request);
  }
}

}  // namespace petal
