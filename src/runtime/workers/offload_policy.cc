#include "runtime/workers/offload_policy.h"

#include <algorithm>
#include <utility>

namespace petal {
namespace {

constexpr int kWindowSampleCount = 6;
constexpr double kMinSaturatedCpuShare = 0.8;
// A loop with shorter iterations is busy with wake-ups, and would take more load in larger batches.
constexpr double kMinSaturatedIterationBytes = 128 * kKiB;
constexpr double kMinRateGain = 1.2;
// The workers have proved their gain after this many windows, and then outlast a short stall.
constexpr int kMaxGainCount = 5;
constexpr Duration kMinOffloadRetryDelay = 250ms;
constexpr Duration kMaxOffloadRetryDelay = 8s;

}  // namespace

bool OffloadPolicy::UpdateDecision(Time now, const LoopLoad& load) {
  const bool is_saturated = load.cpu_share >= kMinSaturatedCpuShare &&
                            load.bytes_per_iteration >= kMinSaturatedIterationBytes;
  if (!uses_workers_ && (!is_saturated || now < retry_time_)) {
    sample_count_ = 0;
    rate_sum_ = 0;
    return false;
  }
  rate_sum_ += load.bytes_per_second;
  if (++sample_count_ == kWindowSampleCount)
    FinishWindow(now, std::exchange(rate_sum_, 0) / std::exchange(sample_count_, 0));
  return uses_workers_;
}

void OffloadPolicy::FinishWindow(Time now, double bytes_per_second) {
  if (!std::exchange(uses_workers_, true)) {
    saturated_bytes_per_second_ = bytes_per_second;
    // The first window includes the moves of the streams.
    gain_count_ = 1;
  } else if (bytes_per_second >= kMinRateGain * saturated_bytes_per_second_) {
    gain_count_ = std::min(gain_count_ + 1, kMaxGainCount);
    if (gain_count_ == kMaxGainCount) retry_delay_ = {};
  } else if (gain_count_-- == 0) {
    uses_workers_ = false;
    retry_time_ = now + retry_delay_;
    retry_delay_ = std::clamp(2 * retry_delay_, kMinOffloadRetryDelay, kMaxOffloadRetryDelay);
  }
}

}  // namespace petal
