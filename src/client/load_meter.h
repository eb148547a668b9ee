#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace petal {

// Recognizes a thread that is mostly busy with few requests in flight. Their latency limits their
// rate, and its sleeps cost about as much as polling does. See journal/worker-pool.md.
class LoadMeter {
 public:
  static constexpr Duration kSampleInterval = 5ms;

  // Returns true at the end of a sample after which the thread should poll.
  bool RecordRequest(Time now, Duration latency) {
    total_latency_ += std::min(latency, kMaxCountedLatency);
    ++request_count_;
    const Duration duration = now - start_time_;
    if (duration < kSampleInterval) return false;
    // By Little's law, the first quotient is the mean number of requests in flight.
    const bool should_poll = total_latency_ / duration < kMaxPollingDepth &&
                             duration / request_count_ < kMaxPollingSpacing;
    *this = LoadMeter();
    start_time_ = now;
    return should_poll;
  }

 private:
  static constexpr Duration kMaxCountedLatency = 10ms;
  static constexpr int64_t kMaxPollingDepth = 32;
  static constexpr Duration kMaxPollingSpacing = 125us;

  Time start_time_;
  Duration total_latency_{};
  int64_t request_count_ = 0;
};

}  // namespace petal
