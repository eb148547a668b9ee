#pragma once

#include <algorithm>

#include "base/units.h"

namespace petal {

// Limits how many silent connections a gateway replaces in vain. If its own network or CPU is
// overloaded, all are silent at once, and the handshakes and relays would prolong the overload.
class ReconnectBudget {
 public:
  static constexpr int kBurstCount = 32;
  static constexpr Duration kRefillInterval = 250ms;

  // Returns false if the budget is used up.
  bool TakeToken(Time now) {
    if (refill_time_ > now + (kBurstCount - 1) * kRefillInterval) return false;
    refill_time_ = std::max(refill_time_, now) + kRefillInterval;
    return true;
  }

  // For a replacement that has answered before the silent connection.
  void ReturnToken() { refill_time_ -= kRefillInterval; }

 private:
  // When the budget is full again.
  Time refill_time_;
};

}  // namespace petal
