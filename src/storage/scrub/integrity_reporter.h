#pragma once

#include "storage/store_properties.h"
#include "storage/store_statistics.h"

namespace petal {

// Reports that a device has returned damaged data, or that its scrub has fallen behind. Checksum
// errors are reported, across restarts, until a whole scrub pass has found none.
class IntegrityReporter {
 public:
  // The arguments must outlive this object.
  IntegrityReporter(const Node& node, StoreProperties& properties,
                    const StoreStatistics& statistics)
      : node_(node), properties_(properties), statistics_(statistics) {}

  void AddProblems(bool has_replicas, pb::ServerHeartbeat::Store& heartbeat);

 private:
  void UpdateErrorHistory();

  const Node& node_;
  StoreProperties& properties_;
  const StoreStatistics& statistics_;
  // The parts of the counts in `statistics_` that are in the properties.
  uint64_t recorded_error_count_ = 0;
  uint64_t recorded_restored_count_ = 0;
  // The present scrub pass, and since when this process has had data to verify in it.
  uint64_t pass_count_ = 0;
  Time pass_start_time_ = node_.loop.GetTime();
};

}  // namespace petal
