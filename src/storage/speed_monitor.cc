#include "storage/speed_monitor.h"

#include <algorithm>

namespace petal {
namespace {

constexpr size_t kWindowSampleCount = 4;
// A device is slow if it does this many times less work than normal, and requests suffer from it.
constexpr double kSlowFactor = 5;
constexpr double kMinSlowLatencySeconds = 0.05;
constexpr double kMinHistoryWork = 200;
constexpr double kHistorySeconds = 30;
// A test write passes within this time, or within kSlowFactor times a normal request.
constexpr double kFastTestSeconds = 0.01;
constexpr int kRequiredFastTestCount = 5;

}  // namespace

void SpeedMonitor::AddSample(Time now, const LoadMeter::Totals& totals) {
  // A process that was paused has learnt nothing about its device.
  if (is_slow_ || (!window_.empty() && now - window_.back().time > 2 * kSampleInterval)) {
    window_.clear();
  }
  window_.push_back({now, totals});
  if (window_.size() <= kWindowSampleCount) return;

  const Sample first = window_.front();
  window_.pop_front();
  const double busy_seconds = totals.busy_seconds - first.totals.busy_seconds;
  const double work = totals.work - first.totals.work;
  const double latency_seconds = (totals.request_seconds - first.totals.request_seconds) /
                                 std::max(1.0, totals.request_count - first.totals.request_count);
  is_slow_ = normal_work_ >= kMinHistoryWork && busy_seconds > 0.9 * ToSeconds(now - first.time) &&
             latency_seconds > kMinSlowLatencySeconds &&
             kSlowFactor * work / busy_seconds < normal_work_ / normal_busy_seconds_;
  fast_test_count_ = 0;
  if (is_slow_) return;

  const LoadMeter::Totals& second = window_.front().totals;
  const double step_seconds = second.busy_seconds - first.totals.busy_seconds;
  const double kept_fraction = 1 - step_seconds / kHistorySeconds;
  normal_work_ = normal_work_ * kept_fraction + second.work - first.totals.work;
  normal_busy_seconds_ = normal_busy_seconds_ * kept_fraction + step_seconds;
}

void SpeedMonitor::AddTestWrite(Duration latency) {
  const double limit_seconds =
      std::max(kFastTestSeconds, kSlowFactor * normal_busy_seconds_ / normal_work_);
  fast_test_count_ = ToSeconds(latency) < limit_seconds ? fast_test_count_ + 1 : 0;
  if (fast_test_count_ >= kRequiredFastTestCount) is_slow_ = false;
}

}  // namespace petal
