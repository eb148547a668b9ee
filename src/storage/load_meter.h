#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace petal {

// Measures a store's foreground load from the mean number of outstanding requests.
class LoadMeter {
 public:
  void BeginRequest(Time now) {
    Advance(now);
    ++outstanding_count_;
  }

  void EndRequest(Time now) {
    Advance(now);
    --outstanding_count_;
  }

  uint32_t GetOutstandingCount() const { return outstanding_count_; }

  double GetMeanCount(Time now) {
    Advance(now);
    return mean_count_;
  }

  // From 0 to 1. It equals the utilization of a single queue with random arrivals, and still orders
  // devices that work on many requests in parallel.
  double GetLoad(Time now) {
    const double mean_count = GetMeanCount(now);
    return mean_count / (1 + mean_count);
  }

 private:
  static constexpr Duration kAveragingTime = 100ms;

  void Advance(Time now) {
    const double weight = std::min(1.0, ToSeconds(now - time_) / ToSeconds(kAveragingTime));
    mean_count_ += weight * (outstanding_count_ - mean_count_);
    time_ = now;
  }

  uint32_t outstanding_count_ = 0;
  double mean_count_ = 0;
  Time time_;
};

}  // namespace petal
