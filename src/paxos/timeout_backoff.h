#pragma once

#include <cstdint>

namespace petal::paxos {

// Lengthens a member's election timeout while that proves too short, as on machines that lack CPU
// time, so that elections converge. The failure of a leader never lengthens it.
class TimeoutBackoff {
 public:
  // `base_ticks` is the configured election timeout.
  explicit TimeoutBackoff(uint64_t base_ticks) : base_ticks_(base_ticks) {}

  // A power of two.
  uint64_t GetFactor() const { return uint64_t{1} << (level_ == 0 ? 0 : level_ - 1); }

  // A running member has been taken for failed. Doubles the factor, except for the first time in a
  // series: that may be a single pause.
  void RecordFalseTimeout();
  // Call it at each tick at which a leader is known. `silent_ticks` have passed without a message
  // of that leader, or of a quorum of this member's followers. After each period, the factor
  // shrinks to what the longest silence in it needs.
  void RecordSilence(uint64_t silent_ticks);

 private:
  const uint64_t base_ticks_;
  uint64_t level_ = 0;
  uint64_t period_ticks_ = 0;
  uint64_t max_silent_ticks_ = 0;
};

}  // namespace petal::paxos
