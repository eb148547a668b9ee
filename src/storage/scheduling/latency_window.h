#pragma once

#include <algorithm>
#include <array>
#include <cmath>

#include "base/p99_estimator.h"

namespace petal {

// Finds how many units of work a heavy disk may have outstanding on a device while the small
// requests of other disks stay within twice their latency on the idle device.
class LatencyWindow {
 public:
  double GetUnitCount() const { return unit_count_; }

  // The small writes that may share a commit beyond the window. Each further one costs the device
  // about a read, so together they take less than twice as long as a lone write.
  int GetWritesPerCommit() const {
    const auto& [write, read] = idle_latencies_;
    if (read.mean_seconds == 0) return 1;
    return static_cast<int>(
        std::clamp(std::round(write.mean_seconds / read.mean_seconds), 1.0, 3.0));
  }

  // Starts from the smallest window, unless a latency has been measured under the present one.
  void ShrinkIfUntested() {
    if (!is_tested_) unit_count_ = 1;
  }

  // Records a small request that had the device to itself.
  void RecordIdleLatency(bool is_read, Duration latency) {
    IdleLatency& idle = idle_latencies_[is_read ? 1 : 0];
    idle.p99.RecordLatency(latency);
    const double seconds = ToSeconds(std::min(latency, idle.p99.GetEstimate()));
    // A busy device gives few samples.
    idle.mean_seconds =
        std::lerp(idle.mean_seconds, seconds, idle.mean_seconds == 0 ? 1 : kSampleWeight);
  }

  // Records a small request of a light disk. The window grows only if it `is_limiting`.
  void RecordLightLatency(bool is_read, bool is_read_only_disk, Duration latency,
                          bool is_limiting) {
    is_tested_ = true;
    // Writes take longer than reads, so they determine the p99 of a disk that has both.
    const double idle_p99_seconds =
        ToSeconds(idle_latencies_[is_read_only_disk ? 1 : 0].p99.GetEstimate());
    const double max_seconds =
        kTargetFactor * (idle_p99_seconds + kNetworkSeconds) - kNetworkSeconds;
    const double seconds = ToSeconds(latency);
    const double delay_seconds =
        std::min(seconds, max_seconds) - idle_latencies_[is_read ? 1 : 0].mean_seconds;
    unit_delay_seconds_ =
        std::lerp(unit_delay_seconds_, delay_seconds / std::floor(unit_count_), kSampleWeight);
    if (seconds > max_seconds) {
      unit_count_ = std::max(1.0, unit_count_ * kDecreaseFactor);
      growth_rate_ = 0;
    } else if (seconds + unit_delay_seconds_ > max_seconds) {
      // One more unit would exceed the target. Trying it would cost the light disk its p99.
      growth_rate_ = 0;
    } else if (is_limiting) {
      growth_rate_ = std::min(kMaxGrowthRate, growth_rate_ + kGrowthAcceleration);
      unit_count_ = std::min(kMaxUnitCount, unit_count_ * (1 + growth_rate_));
    }
  }

 private:
  struct IdleLatency {
    P99Estimator p99;
    double mean_seconds = 0;
  };

  // In the moving averages.
  static constexpr double kSampleWeight = 0.02;
  static constexpr double kTargetFactor = 1.35;
  // Growth accelerates until a request exceeds the target. The steps balance when 3% of them do.
  static constexpr double kDecreaseFactor = 0.75;
  static constexpr double kGrowthAcceleration = 0.0005;
  static constexpr double kMaxGrowthRate = 0.05;
  static constexpr double kMaxUnitCount = 1024;
  // A lower bound on the part of a client's latency that a server does not see.
  static constexpr double kNetworkSeconds = 100e-6;

  // Of writes and of reads.
  std::array<IdleLatency, 2> idle_latencies_;
  // What one unit of the window adds to a light request; near 0 while the device has parallelism.
  double unit_delay_seconds_ = 0;
  double unit_count_ = 4;
  double growth_rate_ = 0;
  bool is_tested_ = false;
};

}  // namespace petal
