#pragma once

#include <algorithm>
#include <array>

#include "runtime/event_loop.h"

namespace petal {

// Limits how many steps of TLS handshakes run in one loop iteration, so that heartbeats and probes
// pass between them. Each kind of step gets half of the time that the loop's other work takes,
// so a busy loop still accepts connections. Steps are timed, because they take about 0.5 ms on a
// free CPU and many times longer on a shared one.
class HandshakeLimiter {
 public:
  // Separate limits keep new connections from delaying those that are almost complete.
  enum class Step { kFirst = 0, kLater = 1 };

  // A timer with this delay runs in a later iteration, after the limit has been renewed.
  static constexpr Duration kRetryDelay = 1ms;

  explicit HandshakeLimiter(EventLoop& loop, int64_t thread_count = 1)
      : loop_(loop), thread_count_(thread_count), timer_(loop) {}

  bool IsExhausted(Step step) const {
    return admitted_counts_[static_cast<size_t>(step)] >= max_step_count_;
  }

  // Returns false if the step must wait for a later iteration.
  bool AdmitStep(Step step) {
    if (IsExhausted(step)) return false;
    ++admitted_counts_[static_cast<size_t>(step)];
    StartPeriod();
    return true;
  }

  // Runs `count` admitted steps.
  template <typename Function>
  void RunSteps(int64_t count, Function function) {
    StartPeriod();
    const Time start_time = loop_.GetTime();
    function();
    step_time_ += loop_.GetTime() - start_time;
    finished_count_ += count;
  }

 private:
  static constexpr Duration kMinTime = 2ms;
  static constexpr Duration kMaxTime = 20ms;
  static constexpr int64_t kMaxStepCount = 30;

  void StartPeriod() {
    if (timer_.IsPending()) return;
    timer_.Start(kRetryDelay, [this, start_time = loop_.GetTime()] {
      const Duration other_time = loop_.GetTime() - start_time - step_time_;
      if (step_time_ > Duration::zero()) {
        const Duration budget = std::clamp(other_time / 2, kMinTime, kMaxTime);
        max_step_count_ = std::clamp<int64_t>(budget * finished_count_ / step_time_, 1,
                                              kMaxStepCount * thread_count_);
      }
      admitted_counts_ = {};
      finished_count_ = 0;
      step_time_ = Duration::zero();
    });
  }

  EventLoop& loop_;
  const int64_t thread_count_;
  int64_t max_step_count_ = 4;
  // Of the present period.
  std::array<int64_t, 2> admitted_counts_{};
  int64_t finished_count_ = 0;
  Duration step_time_ = Duration::zero();
  Timer timer_;
};

}  // namespace petal
