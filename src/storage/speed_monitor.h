#pragma once

#include <deque>

#include "storage/load_meter.h"

namespace petal {

// Detects that a device has slowed down. It compares the requests and the bytes completed per busy
// second with the device's own history. Overload lowers neither rate, and a change of the request
// size lowers only one.
class SpeedMonitor {
 public:
  static constexpr Duration kSampleInterval = 100ms;

  // Call it every kSampleInterval.
  void AddSample(Time now, const LoadMeter::Totals& totals);

  // As of the last sample. An idle device is not slow.
  bool IsSlow() const { return is_slow_; }

 private:
  // Sums that decay with the device's busy time.
  struct History {
    double busy_seconds = 0;
    double request_count = 0;
    double byte_count = 0;
  };

  struct Sample {
    Time time;
    LoadMeter::Totals totals;
    History history;
  };

  // Judges the time from samples_[index] to the last sample.
  bool IsSlowSince(size_t index) const;

  std::deque<Sample> samples_;
  History history_;
  bool is_slow_ = false;
};

}  // namespace petal
