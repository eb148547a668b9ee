#pragma once

#include <deque>

#include "storage/load_meter.h"

namespace petal {

// Detects a slow device. It compares the work done per busy second with the device's own
// history, so a device that is merely overloaded does not count as slow.
class SpeedMonitor {
 public:
  static constexpr Duration kSampleInterval = 100ms;

  // Call it every kSampleInterval.
  void AddSample(Time now, const LoadMeter::Totals& totals);

  // A slow store gets no requests, so small test writes show when it has recovered.
  void AddTestWrite(Duration latency);

  bool IsSlow() const { return is_slow_; }

 private:
  struct Sample {
    Time time;
    LoadMeter::Totals totals;
  };

  std::deque<Sample> window_;
  // Decaying sums over the time in which the device was not slow.
  double normal_work_ = 0;
  double normal_busy_seconds_ = 0;
  bool is_slow_ = false;
  int fast_test_count_ = 0;
};

}  // namespace petal
