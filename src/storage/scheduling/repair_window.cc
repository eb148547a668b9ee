#include "storage/scheduling/repair_window.h"

#include <algorithm>
#include <cmath>

namespace petal {
namespace {

constexpr double kTailFraction = 0.1;
constexpr double kTargetFactor = 1.2;
// The lowest target of an idle device. It falls as the load rises, because guests then also queue
// elsewhere.
constexpr double kIdleTargetSeconds = 0.008;
// Above this, the device is saturated or too slow for a window.
constexpr double kMaxBaselineSeconds = 0.01;

constexpr Duration kMinInterval = 10ms;
constexpr int kMinIntervalRequestCount = 10;
constexpr Duration kMaxInterval = 100ms;
// The changes of the logarithms in an interval, for each unit of error in the tail fraction.
constexpr double kWindowGain = 1;
constexpr double kBaselineGain = 0.1;
constexpr double kSampleWeight = 0.05;
constexpr int kMinBaselineIntervalCount = 20;
constexpr double kSlowStartFactor = 1.5;

// Below the first value the window is closed. It falls further, so that it stays closed for a
// while.
constexpr double kMinOpenRecordCount = 16;
constexpr double kMinRecordCount = 8;
constexpr double kHeadroomRecordCount = 256;
constexpr double kMaxLoadedRecordCount = 1024;
constexpr double kMaxIdleRecordCount = 2048;
// The first request on an idle device, or a seal, waits for the transfers in flight.
constexpr Duration kMaxIdleTransferTime = 100ms;

// The devices of a machine share a clock, so they pause together. Otherwise each would take the
// others' use of the network and the processors for its baseline.
constexpr Duration kProbePeriod = 2s;
constexpr Duration kProbeTime = 100ms;
constexpr Duration kRestartTime = 1s;

}  // namespace

uint64_t RepairWindow::GetLoadedRecordCount(Time now) const {
  const bool is_open = record_count_ >= kMinOpenRecordCount &&
                       baseline_seconds_ <= kMaxBaselineSeconds &&
                       now.time_since_epoch() % kProbePeriod >= kProbeTime;
  return is_open ? static_cast<uint64_t>(record_count_) : 0;
}

bool RepairWindow::HasHeadroom() const {
  return record_count_ >= kHeadroomRecordCount && baseline_seconds_ <= kMaxBaselineSeconds;
}

double RepairWindow::GetTargetSeconds() const {
  return std::max(kIdleTargetSeconds / (1 + baseline_request_count_),
                  kTargetFactor * baseline_seconds_);
}

void RepairWindow::RecordForegroundLatency(Time now, Duration latency) {
  const double seconds = ToSeconds(latency);
  ++request_count_;
  latency_sum_ += seconds;
  above_baseline_count_ += seconds > baseline_seconds_ ? 1 : 0;
  above_target_count_ += seconds > GetTargetSeconds() ? 1 : 0;
  const Duration interval = request_count_ < kMinIntervalRequestCount ? kMaxInterval : kMinInterval;
  if (now - interval_start_ < interval) return;
  EndInterval(now);
  interval_start_ = now;
  latency_sum_ = 0;
  request_count_ = above_baseline_count_ = above_target_count_ = 0;
}

void RepairWindow::EndInterval(Time now) {
  const auto get_error = [this](int tail_count) {
    return static_cast<double>(tail_count) / request_count_ - kTailFraction;
  };
  const bool was_used = use_time_ >= interval_start_;
  if (!was_used) {
    baseline_seconds_ *= std::exp(kBaselineGain * get_error(above_baseline_count_));
    baseline_interval_count_ = std::min(baseline_interval_count_ + 1, kMinBaselineIntervalCount);
  }
  // A restarted store repairs before it has a baseline, and must not take itself for idle.
  if (!was_used || baseline_interval_count_ < kMinBaselineIntervalCount) {
    baseline_request_count_ = std::lerp(
        baseline_request_count_, latency_sum_ / ToSeconds(now - interval_start_), kSampleWeight);
  }
  if (now - use_time_ > kRestartTime) {
    record_count_ = kMinOpenRecordCount;
    is_in_slow_start_ = true;
    return;
  }
  // Only a window that is in use, or closed, learns anything.
  if (!was_used && record_count_ >= kMinOpenRecordCount) return;
  const double error = get_error(above_target_count_);
  is_in_slow_start_ = is_in_slow_start_ && error < 0;
  record_count_ *= is_in_slow_start_ ? kSlowStartFactor : std::exp(-kWindowGain * error);
  record_count_ = std::clamp(record_count_, kMinRecordCount, kMaxLoadedRecordCount);
}

void RepairWindow::RecordIdleTransfer(uint64_t record_count, Duration duration) {
  // A whole window of such transfers halves or doubles it.
  const auto count = static_cast<double>(record_count);
  if (duration > kMaxIdleTransferTime) idle_record_count_ -= count / 2;
  if (duration < kMaxIdleTransferTime / 2) idle_record_count_ += count;
  idle_record_count_ = std::clamp(idle_record_count_, kMinOpenRecordCount, kMaxIdleRecordCount);
}

}  // namespace petal
