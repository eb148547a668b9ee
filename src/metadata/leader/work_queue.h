#pragma once

#include <absl/functional/any_invocable.h>

#include <deque>

#include "runtime/event_loop.h"

namespace petal {

// Runs jobs in order, and only a bounded amount of them in one loop iteration. Thousands of nodes
// may register at once, and Paxos heartbeats must pass between their requests.
class WorkQueue {
 public:
  // Returns its cost.
  using Job = absl::AnyInvocable<size_t()>;

  WorkQueue(EventLoop& loop, size_t cost_per_iteration)
      : cost_per_iteration_(cost_per_iteration), timer_(loop) {}

  // May run `job` before it returns. The caller bounds the number of waiting jobs.
  void Submit(Job job) {
    jobs_.push_back(std::move(job));
    RunJobs();
  }

 private:
  // A timer runs at most once in each loop iteration.
  static constexpr Duration kInterval = 1ms;

  void RunJobs() {
    while (!jobs_.empty() && cost_ < cost_per_iteration_) {
      timer_.StartIfIdle(kInterval, [this] {
        cost_ = 0;
        RunJobs();
      });
      Job job = std::move(jobs_.front());
      jobs_.pop_front();
      cost_ += job();
    }
  }

  const size_t cost_per_iteration_;
  std::deque<Job> jobs_;
  size_t cost_ = 0;
  Timer timer_;
};

}  // namespace petal
