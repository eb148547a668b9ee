#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "metadata/leader/membership/store_monitor.h"

namespace petal {

// What the stores' heartbeats say for the operator's information. No decision depends on it.
class StoreReports {
 public:
  StoreReports(LeaderContext& context, const StoreMonitor& monitor)
      : context_(context), monitor_(monitor) {}

  // Call it before the monitor records the heartbeat. Adds an event for each new mismatch.
  void RecordHeartbeat(const pb::ServerHeartbeat::Store& heartbeat);

  // Returns the mean bytes of a current replica of each disk. The last estimate stands while
  // no store that is up reports one, as directly after a move or a failover.
  absl::flat_hash_map<DiskId, double> EstimateReplicaBytes() const;
  // The data that the store's replicas hold before they are current.
  uint64_t GetSyncingBytes(StoreId store) const;
  double GetScrubProgress(StoreId store) const;
  // The existing segments whose copies the scrub has found different.
  std::set<SegmentId> ListMismatchedSegments() const;
  // Over the last few seconds.
  double GetRepairBytesPerSecond() const;

 private:
  struct DiskUsage {
    DiskId disk;
    uint32_t replica_count;
    uint64_t used_bytes;
  };
  struct Report {
    std::vector<DiskUsage> disk_usages;
    std::set<SegmentId> mismatched_segments;
    uint64_t syncing_bytes = 0;
    double scrub_progress = 0;
  };

  void RecordRepair(uint64_t byte_count);
  void RecordMismatches(const pb::ServerHeartbeat::Store& heartbeat, Report& report);

  LeaderContext& context_;
  const StoreMonitor& monitor_;
  absl::flat_hash_map<StoreId, Report> reports_;
  // The start and the repair bytes of recent intervals.
  std::deque<std::pair<Time, uint64_t>> repair_intervals_;
};

}  // namespace petal
