#pragma once

#include <algorithm>

#include "base/units.h"

namespace petal {

// Follows the 99th percentile of a stream of latencies in constant space.
class P99Estimator {
 public:
  struct Options {
    // The relative change after a sample above the estimate. A larger one adapts sooner.
    double step = 0.1;
    // The estimate before the first sample. If it is zero, the first sample replaces it.
    Duration initial{};
    Duration min{};
    Duration max = 1h;
  };

  P99Estimator() : P99Estimator(Options()) {}
  explicit P99Estimator(const Options& options)
      : options_(options), estimate_ns_(static_cast<double>(options.initial.count())) {}

  Duration GetEstimate() const { return Duration(static_cast<int64_t>(estimate_ns_)); }

  void RecordLatency(Duration latency) {
    const auto latency_ns = static_cast<double>(latency.count());
    if (estimate_ns_ == 0) estimate_ns_ = latency_ns;
    // The two steps balance when 1% of the samples exceed the estimate.
    const double factor = 1 + options_.step * (latency_ns > estimate_ns_ ? 0.99 : -0.01);
    estimate_ns_ = std::clamp(estimate_ns_ * factor, static_cast<double>(options_.min.count()),
                              static_cast<double>(options_.max.count()));
  }

 private:
  Options options_;
  double estimate_ns_;
};

}  // namespace petal
