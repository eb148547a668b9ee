#pragma once

#include <algorithm>

#include "base/p99_estimator.h"

namespace petal {

// Decides when a slow read is also sent to another replica: after the 99th percentile of recent
// read latencies, and for at most one read in twenty.
class HedgePolicy {
 public:
  Duration GetDelay() const { return latency_.GetEstimate(); }

  void RecordRead(Duration latency) {
    latency_.RecordLatency(latency);
    token_count_ = std::min(kMaxTokenCount, token_count_ + kTokensPerRead);
  }

  // Returns false if the budget is used up.
  bool TakeToken() {
    if (token_count_ < 1) return false;
    --token_count_;
    return true;
  }

 private:
  static constexpr double kTokensPerRead = 0.05;
  static constexpr double kMaxTokenCount = 256;

  P99Estimator latency_{{.step = 0.05, .initial = 10ms, .min = 2ms, .max = 50ms}};
  double token_count_ = kMaxTokenCount;
};

}  // namespace petal
