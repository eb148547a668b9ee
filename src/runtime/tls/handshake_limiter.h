#pragma once

#include <algorithm>

#include "runtime/event_loop.h"

namespace petal {

// Limits how many steps of TLS handshakes run in one loop iteration. A step takes about 0.5 ms. The
// limit grows with the length of the iterations, so that a busy loop still accepts connections.
class HandshakeLimiter {
 public:
  // A timer with this delay runs in a later iteration, after the limit has been renewed.
  static constexpr Duration kRetryDelay = 1ms;

  explicit HandshakeLimiter(EventLoop& loop) : loop_(loop), timer_(loop) {}

  bool IsExhausted() const { return step_count_ >= max_step_count_; }

  void RecordStep() {
    if (step_count_++ != 0) return;
    timer_.Start(kRetryDelay, [this, start_time = loop_.GetTime()] {
      step_count_ = 0;
      max_step_count_ =
          std::clamp((loop_.GetTime() - start_time) / kTimePerStep, kMinLimit, kMaxLimit);
    });
  }

 private:
  static constexpr Duration kTimePerStep = 3ms;
  static constexpr int64_t kMinLimit = 4;
  static constexpr int64_t kMaxLimit = 16;

  EventLoop& loop_;
  int64_t step_count_ = 0;
  int64_t max_step_count_ = kMinLimit;
  Timer timer_;
};

}  // namespace petal
