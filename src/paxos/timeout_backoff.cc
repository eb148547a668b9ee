#include "paxos/timeout_backoff.h"

#include <algorithm>
#include <utility>

#include "base/coverage.h"

namespace petal::paxos {
namespace {

// A factor of 64, or 22 s by default.
constexpr uint64_t kMaxLevel = 7;
// In configured election timeouts.
constexpr uint64_t kPeriodLength = 30;
// The timeout stays at least this many times the longest silence.
constexpr uint64_t kSilenceMargin = 2;

}  // namespace

void TimeoutBackoff::RecordFalseTimeout() {
  level_ = std::min(level_ + 1, kMaxLevel);
  if (GetFactor() > 1) MarkCovered("paxos.timeout_lengthened");
  period_ticks_ = max_silent_ticks_ = 0;
}

void TimeoutBackoff::RecordSilence(uint64_t silent_ticks) {
  max_silent_ticks_ = std::max(max_silent_ticks_, silent_ticks);
  if (++period_ticks_ < kPeriodLength * base_ticks_) return;
  period_ticks_ = 0;
  const uint64_t needed_ticks = kSilenceMargin * std::exchange(max_silent_ticks_, 0);
  while (level_ > 1 && GetFactor() / 2 * base_ticks_ >= needed_ticks) --level_;
  if (base_ticks_ >= needed_ticks) level_ = 0;
}

}  // namespace petal::paxos
