#include "client/read_balancer.h"

#include <algorithm>

namespace petal {
namespace {

// Change of the share per second and unit of load difference.
constexpr double kGain = 3;
// The fraction of the correction that is forgotten per second.
constexpr double kDecayRate = 0.02;
// Loads are averages over about this time, so older ones say nothing about the present.
constexpr double kMaxStepSeconds = 0.2;

}  // namespace

std::vector<double> ComputeChainShares(const std::vector<bool>& is_slot_readable) {
  const size_t slot_count = is_slot_readable.size();
  std::vector<double> shares(slot_count, 0.5);
  for (size_t failed = 0; failed < slot_count; ++failed) {
    if (is_slot_readable[failed]) continue;
    // The `length` readable slots up to the next failure serve length + 1 segments.
    size_t length = 0;
    while (is_slot_readable[(failed + 1 + length) % slot_count]) ++length;
    shares[failed] = 0;
    for (size_t k = 1; k <= length; ++k) {
      shares[(failed + k) % slot_count] = static_cast<double>(k) / static_cast<double>(length);
    }
  }
  return shares;
}

bool ReadBalancer::ChooseLeft(Time now, double left_load, double right_load) {
  const double seconds = std::min(kMaxStepSeconds, ToSeconds(now - time_));
  time_ = now;
  correction_ += seconds * (kGain * (right_load - left_load) - kDecayRate * correction_);
  correction_ = std::clamp(correction_, -chain_share_, 1 - chain_share_);
  credit_ += chain_share_ + correction_;
  if (credit_ < 1) return false;
  credit_ -= 1;
  return true;
}

}  // namespace petal
