#pragma once

#include <cstdint>

#include "base/units.h"

namespace petal {

// Finds by feedback how many records repair may have in flight on one device.
//
// Under load, the window grows while the 90th percentile of the foreground latency is below its
// target, and shrinks above. The target follows that percentile without repair, for which the
// window closes briefly at fixed times. Without load, only the duration of a transfer limits the
// window. journal/repair-controller.md compares the alternatives.
class RepairWindow {
 public:
  // Returns 0 if the device has no room for a useful window.
  uint64_t GetLoadedRecordCount(Time now) const;
  uint64_t GetIdleRecordCount() const { return static_cast<uint64_t>(idle_record_count_); }

  // The loaded window is larger than one copy can fill.
  bool HasHeadroom() const;

  void RecordForegroundLatency(Time now, Duration latency);
  // A transfer within the loaded window is in flight.
  void RecordUse(Time now) { use_time_ = now; }
  void RecordIdleTransfer(uint64_t record_count, Duration duration);

 private:
  void EndInterval(Time now);
  double GetTargetSeconds() const;

  double record_count_ = 16;
  double idle_record_count_ = 32;
  bool is_in_slow_start_ = true;
  // The percentile and the mean number of outstanding requests while the window is not in use.
  double baseline_seconds_ = 0.002;
  double baseline_request_count_ = 0;
  int baseline_interval_count_ = 0;
  Time use_time_;

  Time interval_start_;
  double latency_sum_ = 0;
  int request_count_ = 0;
  int above_baseline_count_ = 0;
  int above_target_count_ = 0;
};

}  // namespace petal
