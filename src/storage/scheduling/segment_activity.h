#pragma once

#include <absl/container/btree_map.h>

#include <utility>

#include "protocol/conversions.h"
#include "protocol/messages.pb.h"

namespace petal {

// Samples one device's requests, to tell the planner which segments cause its utilization.
class SegmentActivity {
 public:
  void RecordRequest(SegmentId segment) {
    if (++request_count_ % kSamplingPeriod == 0) ++sample_counts_[segment];
  }

  // Adds the busy segments since the last call. `heartbeat` must have its utilization.
  void ReportBusySegments(pb::ServerHeartbeat::Store& heartbeat) {
    const uint64_t total_count = std::exchange(request_count_, 0) / kSamplingPeriod;
    for (const auto& [segment, count] : std::exchange(sample_counts_, {})) {
      const float utilization =
          heartbeat.utilization() * static_cast<float>(count) / static_cast<float>(total_count);
      if (utilization < kMinBusyUtilization) continue;
      pb::ServerHeartbeat::BusySegment& report = *heartbeat.add_busy_segments();
      *report.mutable_segment() = Encode(segment);
      report.set_utilization(utilization);
    }
  }

 private:
  // A prime, so that it shares no factor with the period of a sequential workload.
  static constexpr uint64_t kSamplingPeriod = 17;
  static constexpr float kMinBusyUtilization = 0.1F;

  uint64_t request_count_ = 0;
  absl::btree_map<SegmentId, uint32_t> sample_counts_;
};

}  // namespace petal
