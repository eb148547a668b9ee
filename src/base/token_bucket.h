#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace petal {

// Admits `burst_count` events at once, and then one in each `refill_interval`.
class TokenBucket {
 public:
  struct Rate {
    int64_t burst_count;
    Duration refill_interval;
  };

  // Returns false if the bucket is empty.
  bool TakeToken(const Rate& rate, Time now) {
    if (full_time_ > now + (rate.burst_count - 1) * rate.refill_interval) return false;
    full_time_ = std::max(full_time_, now) + rate.refill_interval;
    return true;
  }

  void ReturnToken(const Rate& rate) { full_time_ -= rate.refill_interval; }

 private:
  // When the bucket is full again.
  Time full_time_;
};

}  // namespace petal
