#pragma once

#include <absl/container/flat_hash_set.h>

#include <utility>

#include "storage/store_properties.h"
#include "storage/store_statistics.h"

namespace petal {

// Reports that a device has returned damaged data, or that its scrub has fallen behind. Checksum
// errors are reported, across restarts, until a whole scrub pass has found none.
class IntegrityReporter {
 public:
  // The arguments must outlive this object.
  IntegrityReporter(const Node& node, StoreProperties& properties, StoreStatistics& statistics)
      : node_(node), properties_(properties), statistics_(statistics) {}

  // The store's DamageHandler. A block counts once in each scrub pass, however often it is read.
  void RecordDamagedBlock(uint32_t location, uint32_t checksum);
  void AddProblems(bool has_replicas, pb::ServerHeartbeat::Store& heartbeat);

 private:
  void UpdateErrorHistory();

  const Node& node_;
  StoreProperties& properties_;
  StoreStatistics& statistics_;
  // The location and checksum of the blocks that were counted in scrub pass `counted_pass_`.
  absl::flat_hash_set<std::pair<uint32_t, uint32_t>> counted_blocks_;
  uint64_t counted_pass_ = 0;
  // The parts of the counts in `statistics_` that are in the properties.
  uint64_t recorded_error_count_ = 0;
  uint64_t recorded_restored_count_ = 0;
  // The present scrub pass, and since when this process has had data to verify in it.
  uint64_t pass_count_ = 0;
  Time pass_start_time_ = node_.loop.GetTime();
};

}  // namespace petal
