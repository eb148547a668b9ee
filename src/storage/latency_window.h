#pragma once

#include <algorithm>
#include <array>

#include "base/p99_estimator.h"

namespace petal {

// Finds how many units of work a heavy disk may have outstanding on a device while the small
// requests of other disks stay within twice their latency on the idle device.
class LatencyWindow {
 public:
  double GetUnitCount() const { return unit_count_; }

  // Records a small request that had the device to itself.
  void RecordIdleLatency(bool is_read, Duration latency) {
    idle_latencies_[is_read ? 1 : 0].RecordLatency(latency);
  }

  // Records a small request of a light disk, to be compared with idle reads or idle writes. The
  // window grows only if it `is_limiting`.
  void RecordLightLatency(bool is_read, Duration latency, bool is_limiting) {
    const double idle_seconds =
        ToSeconds(idle_latencies_[is_read ? 1 : 0].GetEstimate()) + kNetworkSeconds;
    if (ToSeconds(latency) + kNetworkSeconds > kTargetFactor * idle_seconds) {
      unit_count_ = std::max(1.0, unit_count_ * kDecreaseFactor);
      growth_rate_ = 0;
    } else if (is_limiting) {
      growth_rate_ = std::min(kMaxGrowthRate, growth_rate_ + kGrowthAcceleration);
      unit_count_ = std::min(kMaxUnitCount, unit_count_ * (1 + growth_rate_));
    }
  }

 private:
  static constexpr double kTargetFactor = 1.5;
  // Growth accelerates until a request exceeds the target. The steps balance when 3% of them do.
  static constexpr double kDecreaseFactor = 0.75;
  static constexpr double kGrowthAcceleration = 0.0005;
  static constexpr double kMaxGrowthRate = 0.05;
  static constexpr double kMaxUnitCount = 1024;
  // A lower bound on the part of a client's latency that a server does not see.
  static constexpr double kNetworkSeconds = 100e-6;

  // Of writes and of reads.
  std::array<P99Estimator, 2> idle_latencies_;
  double unit_count_ = 4;
  double growth_rate_ = 0;
};

}  // namespace petal
