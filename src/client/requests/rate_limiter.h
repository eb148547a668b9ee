#pragma once

#include <deque>
#include <functional>

#include "client/requests/request.h"
#include "protocol/map.pb.h"

namespace petal {

namespace pb {
class SavedRateLimiter;
}  // namespace pb

// Enforces one disk's IOPS and bandwidth limits. Requests wait here, in the order of their
// submission, before they hold any lock or sequence number, so nothing else waits for them.
// The caller's buffers bound the queue.
class RateLimiter {
 public:
  // `on_admitted` runs from the event loop, for each request that TryAdmit has queued.
  RateLimiter(EventLoop& loop, std::function<void(Request&)> on_admitted)
      : loop_(loop), on_admitted_(std::move(on_admitted)), timer_(loop) {}

  // Applies to the queued requests too.
  void SetLimits(const pb::DiskLimits& limits);

  // Returns true if `request` may be issued now. Otherwise queues it.
  bool TryAdmit(Request& request) { return (!has_limit_ && IsEmpty()) || ChargeOrQueue(request); }

  // Returns most of the cost of a write that was refused for lack of space, and may be retried.
  void RefundWrite(const Request& request);

  // Removes the queued requests for which `predicate` returns true.
  void RemoveIf(const std::function<bool(Request*)>& predicate);

  bool IsEmpty() const { return queue_.empty(); }
  const std::deque<Request*>& GetQueue() const { return queue_; }
  void SaveState(pb::SavedRateLimiter& saved) const;
  void RestoreState(const pb::DiskLimits& limits, const pb::SavedRateLimiter& saved);
  // Queues `request` until the next SetLimits.
  void RestoreRequest(Request& request) { queue_.push_back(&request); }

 private:
  // A cost above the capacity is admitted when the bucket is full, and leaves a negative balance.
  class TokenBucket {
   public:
    // A `rate` of 0 admits everything.
    void Configure(double rate, double burst_seconds);
    void Refill(double seconds);
    double GetWaitSeconds(double cost) const;
    void Charge(double cost) { balance_ -= cost; }
    double GetBalance() const { return balance_; }
    void SetBalance(double balance) { balance_ = balance; }

   private:
    double rate_ = 0;
    double capacity_ = 0;
    double balance_ = 0;
  };

  void RefillBuckets();
  // Charges `request` and returns true, or starts the timer for when it can be charged.
  bool TryCharge(const Request& request);
  bool ChargeOrQueue(Request& request);
  void AdmitQueuedRequests();

  EventLoop& loop_;
  std::function<void(Request&)> on_admitted_;
  bool has_limit_ = false;
  TokenBucket operations_;
  TokenBucket bytes_;
  Time refill_time_;
  std::deque<Request*> queue_;
  Timer timer_;
};

}  // namespace petal
