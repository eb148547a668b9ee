#include "storage/speed_monitor.h"

#include <algorithm>

namespace petal {
namespace {

constexpr size_t kMinIntervalCount = 3;
constexpr size_t kMaxIntervalCount = 20;
// A device is slow if both rates have fallen this many times, and requests suffer from it.
constexpr double kSlowFactor = 5;
constexpr double kMinSlowLatencySeconds = 0.05;
constexpr double kMinBusyFraction = 0.9;
constexpr double kMinHistoryRequestCount = 200;
constexpr double kHistorySeconds = 30;
// A repair transfer without a budget may occupy a healthy device for this long.
constexpr Duration kBulkTransferTime = 1s;

}  // namespace

void SpeedMonitor::AddSample(Time now, const LoadMeter::Totals& totals) {
  // The time for which the process was paused says nothing about the device.
  if (!samples_.empty() && now - samples_.back().time > 2 * kSampleInterval) samples_.clear();
  if (!samples_.empty()) {
    const LoadMeter::Totals& previous = samples_.back().totals;
    const double busy_seconds = totals.busy_seconds - previous.busy_seconds;
    const double kept_fraction = 1 - busy_seconds / kHistorySeconds;
    history_ = {
        history_.busy_seconds * kept_fraction + busy_seconds,
        history_.request_count * kept_fraction + totals.request_count - previous.request_count,
        history_.byte_count * kept_fraction + totals.byte_count - previous.byte_count};
  }
  samples_.push_back({now, totals, history_});
  if (samples_.size() > kMaxIntervalCount + 1) samples_.pop_front();
  is_slow_ = false;
  for (size_t index = 0; index + kMinIntervalCount < samples_.size() && !is_slow_; ++index) {
    is_slow_ = IsSlowSince(index);
  }
}

bool SpeedMonitor::IsSlowSince(size_t index) const {
  const auto& [start_time, first, history] = samples_[index];
  const LoadMeter::Totals& last = samples_.back().totals;
  const double busy_seconds = last.busy_seconds - first.busy_seconds;
  if (history.request_count < kMinHistoryRequestCount ||
      busy_seconds <= kMinBusyFraction * ToSeconds(samples_.back().time - start_time) ||
      (last.bulk_transfer_time && start_time < *last.bulk_transfer_time + kBulkTransferTime)) {
    return false;
  }
  const double request_count = last.request_count - first.request_count;
  const double slow_request_rate = history.request_count / history.busy_seconds / kSlowFactor;
  const double slow_byte_rate = history.byte_count / history.busy_seconds / kSlowFactor;
  // A commit completes all its writes at its end, so the device may be busy with those that were
  // pending when completions became rare. That moment must lie in the first interval.
  const LoadMeter::Totals& second = samples_[index + 1].totals;
  const double byte_count = last.byte_count - first.byte_count + second.pending_large_write_bytes;
  return second.request_count - first.request_count <
             slow_request_rate * ToSeconds(kSampleInterval) &&
         request_count < slow_request_rate * busy_seconds &&
         byte_count < slow_byte_rate * busy_seconds &&
         last.request_seconds - first.request_seconds >
             kMinSlowLatencySeconds * std::max(1.0, request_count);
}

}  // namespace petal
