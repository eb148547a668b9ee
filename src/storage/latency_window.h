#pragma once

#include <algorithm>
#include <array>
#include <cmath>

#include "base/units.h"

namespace petal {

// Finds how many units of work a heavy disk may have outstanding on a device while the small
// requests of other disks stay within twice their latency on the idle device.
class LatencyWindow {
 public:
  double GetUnitCount() const { return unit_count_; }

  // Records a small request that had the device to itself.
  void RecordIdleLatency(bool is_read, Duration latency) {
    Estimate& idle = idle_latencies_[is_read ? 1 : 0];
    if (idle.mean == 0) idle.mean = ToSeconds(latency);
    const double error = ToSeconds(latency) - idle.mean;
    idle.mean += kSampleWeight * error;
    idle.deviation += kSampleWeight * (std::abs(error) - idle.deviation);
  }

  // Records a small request of a light disk, to be compared with idle reads or idle writes. The
  // window grows only if it `is_limiting`.
  void RecordLightLatency(bool is_read, Duration latency, bool is_limiting) {
    const Estimate& idle = idle_latencies_[is_read ? 1 : 0];
    const double idle_seconds = idle.mean + 2 * idle.deviation + kNetworkSeconds;
    if (ToSeconds(latency) + kNetworkSeconds > kTargetFactor * idle_seconds) {
      unit_count_ = std::max(1.0, unit_count_ * kDecreaseFactor);
    } else if (is_limiting) {
      unit_count_ = std::min(kMaxUnitCount, unit_count_ * kIncreaseFactor);
    }
  }

 private:
  // The two steps balance when 5% of the requests exceed the target.
  static constexpr double kTargetFactor = 1.5;
  static constexpr double kDecreaseFactor = 0.75;
  static constexpr double kIncreaseFactor = 1.015;
  static constexpr double kMaxUnitCount = 1024;
  static constexpr double kSampleWeight = 1.0 / 32;
  // A lower bound on the part of a client's latency that a server does not see.
  static constexpr double kNetworkSeconds = 100e-6;

  // In seconds.
  struct Estimate {
    double mean = 0;
    double deviation = 0;
  };

  std::array<Estimate, 2> idle_latencies_;
  double unit_count_ = 4;
};

}  // namespace petal
