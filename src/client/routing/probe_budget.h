#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <utility>

#include "base/token_bucket.h"
#include "runtime/future.h"
#include "runtime/task.h"

namespace petal {

// Selects the path searches of one gateway that may send pings and probes.
//
// Servers that are silent together usually have one cause: a lost rack, overload or a partition.
// Only in the last case does another route help. So a sample of the searches probes, and the others
// follow once one of those has found a route. See journal/bugs/election-storm.md.
class ProbeBudget {
 public:
  explicit ProbeBudget(EventLoop& loop) : loop_(loop), refill_timer_(loop) {}

  // Returns false after `timeout`. The waiter with the earliest `wait_start_time` is served first.
  Task<bool> TakeToken(Time wait_start_time, Duration timeout);
  // For a token that was not used.
  void ReturnToken();
  // Call it when a search has found a route.
  void Refill();

 private:
  void GrantTokens();

  EventLoop& loop_;
  TokenBucket bucket_;
  // By `wait_start_time` and waiter number.
  std::map<std::pair<Time, uint64_t>, std::function<void(bool)>> waiters_;
  uint64_t next_waiter_number_ = 0;
  Timer refill_timer_;
};

}  // namespace petal
