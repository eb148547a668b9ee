#pragma once

#include <algorithm>

#include "base/units.h"

namespace petal {

// Decides when a slow read is also sent to another replica: after the 99th percentile of recent
// read latencies, and for at most one read in twenty.
class HedgePolicy {
 public:
  Duration GetDelay() const { return Duration(static_cast<int64_t>(delay_ns_)); }

  void RecordRead(Duration latency) {
    // The steps balance where one read in 100 is slower than the estimate.
    delay_ns_ *= latency > GetDelay() ? 1 + kStep * 0.99 : 1 - kStep * 0.01;
    delay_ns_ = std::clamp(delay_ns_, kMinDelayNs, kMaxDelayNs);
    token_count_ = std::min(kMaxTokenCount, token_count_ + kTokensPerRead);
  }

  // Returns false if the budget is used up.
  bool TakeToken() {
    if (token_count_ < 1) return false;
    --token_count_;
    return true;
  }

 private:
  static constexpr double kStep = 0.05;
  static constexpr double kMinDelayNs = 2e6;
  static constexpr double kMaxDelayNs = 50e6;
  static constexpr double kTokensPerRead = 0.05;
  static constexpr double kMaxTokenCount = 256;

  double delay_ns_ = 10e6;
  double token_count_ = kMaxTokenCount;
};

}  // namespace petal
