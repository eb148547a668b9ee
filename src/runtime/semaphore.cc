#include "runtime/semaphore.h"

namespace petal {

Future<Semaphore::Permit> Semaphore::Acquire(Priority priority) {
  Future<Permit> future(loop_);
  waiters_[static_cast<int>(priority)].emplace_back(future.GetSetter());
  GrantPermits();
  return future;
}

void Semaphore::SetLimit(size_t limit) {
  limit_ = limit;
  GrantPermits();
}

void Semaphore::GrantPermits() {
  // A cancelled waiter returns its permit at once, which must not recurse.
  if (is_granting_) return;
  is_granting_ = true;
  while (holder_count_ < limit_ && HasWaiters()) {
    auto& queue = waiters_[0].empty() ? waiters_[1] : waiters_[0];
    const auto deliver = std::move(queue.front());
    queue.pop_front();
    ++holder_count_;
    deliver(Permit(this, [](Semaphore* self) {
      --self->holder_count_;
      self->GrantPermits();
    }));
  }
  is_granting_ = false;
}

}  // namespace petal
