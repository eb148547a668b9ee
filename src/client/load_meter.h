#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/units.h"

namespace petal {

// Chooses from a thread's completed requests how it waits for events. Waking a thread costs more
// than a small request does. See journal/socket-workers.md.
class LoadMeter {
 public:
  static constexpr Duration kSampleInterval = 5ms;

  struct WaitPolicy {
    // Few requests are in flight, so their latency limits their rate.
    bool polls = false;
    // If many are, they queue at the devices anyway. See EventLoop::SetBatchInterval.
    Duration batch_interval{};
  };

  // Returns a policy at the end of each sample.
  std::optional<WaitPolicy> RecordRequest(Time now, Duration latency) {
    total_latency_ += std::min(latency, kMaxCountedLatency);
    ++request_count_;
    const Duration duration = now - start_time_;
    if (duration < kSampleInterval) return std::nullopt;
    // Little's law. Stalled requests do not count, so they delay no other disk.
    const int64_t depth = total_latency_ / duration;
    const Duration spacing = duration / request_count_;
    WaitPolicy policy{.polls = depth < kMaxPollingDepth && spacing < kMaxPollingSpacing};
    if (depth >= kMinBatchingDepth && spacing < kMaxBatchingSpacing) {
      policy.batch_interval =
          std::min(total_latency_ / request_count_ / kBatchesPerLatency, kMaxBatchInterval);
    }
    *this = LoadMeter();
    start_time_ = now;
    return policy;
  }

 private:
  static constexpr Duration kMaxCountedLatency = 10ms;
  static constexpr int64_t kMaxPollingDepth = 32;
  static constexpr Duration kMaxPollingSpacing = 125us;
  static constexpr int64_t kMinBatchingDepth = 48;
  static constexpr Duration kMaxBatchingSpacing = 50us;
  static constexpr int64_t kBatchesPerLatency = 8;
  static constexpr Duration kMaxBatchInterval = 600us;

  Time start_time_;
  Duration total_latency_{};
  int64_t request_count_ = 0;
};

}  // namespace petal
