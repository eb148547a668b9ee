#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <memory>

#include "runtime/future.h"

namespace petal {

// Limits how many coroutines hold a permit. Waiters are served by priority, then in order.
// Cancelling a waiter or a holder is safe. The semaphore must outlive its permits.
class Semaphore {
 public:
  // Returned to the semaphore when the last copy is destroyed.
  using Permit = std::shared_ptr<void>;

  enum class Priority { kHigh = 0, kLow = 1 };

  Semaphore(EventLoop& loop, size_t limit) : loop_(loop), limit_(limit) {}

  Future<Permit> Acquire(Priority priority = Priority::kHigh);

  // A lower limit takes effect as permits are returned.
  void SetLimit(size_t limit);

  bool HasWaiters() const { return !waiters_[0].empty() || !waiters_[1].empty(); }

 private:
  void GrantPermits();

  EventLoop& loop_;
  size_t limit_;
  size_t holder_count_ = 0;
  bool is_granting_ = false;
  std::deque<std::function<void(Permit)>> waiters_[2];
};

}  // namespace petal
