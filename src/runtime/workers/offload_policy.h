#pragma once

#include "base/units.h"

namespace petal {

// What an event loop has done in one sampling interval.
struct LoopLoad {
  double bytes_per_second = 0;
  // The fraction of the interval in which its thread ran.
  double cpu_share = 0;
  // Of the iterations that had events.
  double bytes_per_iteration = 0;
};

// Decides from a series of samples whether a loop's streams should run on workers. Workers take
// several cores, so they stay only while the rate exceeds what the saturated loop reached alone.
// See journal/worker-pool.md.
class OffloadPolicy {
 public:
  static constexpr Duration kSampleInterval = 10ms;

  bool UpdateDecision(Time now, const LoopLoad& load);

 private:
  void FinishWindow(Time now, double bytes_per_second);

  bool uses_workers_ = false;
  // Of the present window.
  int sample_count_ = 0;
  double rate_sum_ = 0;
  // What the loop transferred by itself when it was saturated.
  double saturated_bytes_per_second_ = 0;
  // Since the workers started: the windows with a gain less those without, up to a limit.
  int gain_count_ = 0;
  Duration retry_delay_{};
  Time retry_time_;
};

}  // namespace petal
