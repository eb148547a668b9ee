#pragma once

#include <functional>

#include "protocol/routing/route.h"
#include "runtime/task.h"

namespace petal {

// Runs connection attempts to one target in parallel, and keeps the first that succeeds. The caller
// starts them in the order of its preference, and waits briefly between two. A silent route thus
// costs that delay instead of its timeout, and a slow one can still win. Destruction cancels the
// attempts that remain.
class RouteRace {
 public:
  explicit RouteRace(EventLoop& loop) : loop_(loop) {}

  void StartAttempt(Task<RouteResult> attempt) { tasks_.Spawn(RunAttempt(std::move(attempt))); }
  size_t GetPendingCount() const { return pending_count_; }

  // Returns the open channel of an attempt that has succeeded, at most once. It is empty after
  // `timeout`, or as soon as every attempt has failed. Only one caller may wait.
  Task<RouteResult> WaitForWinner(Duration timeout);

 private:
  Task<> RunAttempt(Task<RouteResult> attempt);

  EventLoop& loop_;
  RouteResult winner_;
  size_t pending_count_ = 0;
  std::function<void(bool)> wake_;
  TaskScope tasks_;
};

}  // namespace petal
