#pragma once

#include <algorithm>
#include <cmath>

#include "base/units.h"

namespace petal {

// Recognizes that a gateway has far more requests outstanding than usual. Its queue may be in the
// network or at a processor, where no store can measure it, so stores are told to slow their
// repair.
class BacklogDetector {
 public:
  void RecordLatency(Time now, Duration latency) {
    latency_sum_ += latency;
    if (now - interval_start_ < kInterval) return;
    const double seconds = ToSeconds(now - interval_start_);
    // By Little's law.
    const double request_count = ToSeconds(latency_sum_) / seconds;
    const double max_count = kBacklogFactor * usual_request_count_ + kMinBacklogCount;
    is_backlogged_ = request_count > max_count;
    // A backlog must not become the usual count before it has drained.
    usual_request_count_ = std::lerp(usual_request_count_, std::min(request_count, max_count),
                                     std::min(1.0, seconds / kAveragingSeconds));
    interval_start_ = now;
    latency_sum_ = Duration::zero();
  }

  bool IsBacklogged() const { return is_backlogged_; }

 private:
  static constexpr Duration kInterval = 10ms;
  static constexpr double kAveragingSeconds = 4;
  static constexpr double kBacklogFactor = 1.5;
  static constexpr double kMinBacklogCount = 32;

  Time interval_start_;
  Duration latency_sum_{};
  double usual_request_count_ = 0;
  bool is_backlogged_ = false;
};

}  // namespace petal
