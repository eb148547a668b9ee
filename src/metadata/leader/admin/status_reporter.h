#pragma once

#include <absl/container/flat_hash_set.h>

#include "metadata/leader/admin/problem_events.h"
#include "metadata/leader/admin/problem_finder.h"

namespace petal {

// From best to worst.
enum class Health { kOk, kRebalancing, kDegraded, kUnavailable };

// Describes the cluster for administration requests, and records its problems as events.
class StatusReporter {
 public:
  StatusReporter(LeaderContext& context, const StoreMonitor& monitor, const StoreReports& reports,
                 GatewaySessions& gateways, const Reconciler& reconciler,
                 const MembershipManager& membership, ProblemFinder& problem_finder)
      : context_(context),
        monitor_(monitor),
        reports_(reports),
        gateways_(gateways),
        reconciler_(reconciler),
        membership_(membership),
        problem_finder_(problem_finder) {
    recording_.Spawn(RecordProblemEvents());
  }

  // In a mass failure, this takes many loop iterations, and its counts are not of one instant.
  Task<> CountSegments();
  // Uses the counts of the last CountSegments to finish.
  pb::ClusterStatus DescribeCluster() const;
  // As DescribeCluster, but first starts CountSegments, and runs it as far as it does not wait.
  pb::ClusterStatus DescribeClusterNow();
  pb::DiskInfo DescribeDisk(const DiskState& disk, bool includes_segments) const;
  void ListDisks(pb::AdminResponse& response) const;
  // Adds the usage and the problems to the disks of `response`.
  void CompleteDisks(pb::AdminResponse& response) const;
  pb::ServerInfo DescribeServer(const pb::ServerRecord& server) const;

  Health GetSegmentHealth(SegmentId id) const;
  bool IsAvailable(const DiskState& disk) const {
    return GetDiskHealth(disk) != Health::kUnavailable;
  }

 private:
  struct SegmentCounts {
    absl::flat_hash_set<DiskId> at_risk_disks;
    // Only the fields about disks and segments.
    pb::ClusterStatus status;
    Health health = Health::kOk;
    std::array<uint64_t, 4> counts_by_health = {};
    // For each store, the size of the replicas that it has to copy.
    IndexedMap<StoreId, double> copy_bytes;
    ProblemSet problems;
  };

  struct DiskCounts {
    const DiskState* disk;
    // Otherwise it is a clone whose own segments are ok.
    bool is_affected;
    Health health = Health::kOk;
    std::array<uint64_t, 4> counts_by_health = {};
    uint64_t single_copy_count = 0;
    // One element for each replica that a store has to copy.
    std::vector<StoreId> copy_targets;
    ProblemSet problems;
  };

  // Counts the servers that have a current replica in use.
  uint32_t CountCurrentCopies(SegmentId id) const;
  // A segment can have all its copies, and still a block without an intact one.
  Health GetDamageHealth(SegmentId id) const;
  Health GetDiskHealth(const DiskState& disk) const;
  // The fewest of any segment. `health` is that of the disk.
  uint32_t CountCurrentCopies(const DiskState& disk, Health health) const;
  // A clone is no healthier than its ancestors, and has no more copies.
  void AddAncestors(const DiskState& disk, Health health, pb::DiskInfo& info) const;
  pb::DiskInfo DescribeDisk(const DiskState& disk, Health health, bool includes_segments) const;
  // Every other disk is ok. Examining all segments would block the leader of a large cluster.
  absl::flat_hash_set<DiskId> ListAffectedDisks() const;
  void CountAffectedDisk(DiskCounts& counts) const;
  static void AddDiskCounts(DiskCounts& part, absl::FunctionRef<double(DiskId)> get_replica_bytes,
                            SegmentCounts& counts);
  // `disk` is degraded or unavailable.
  void AddDiskProblems(const DiskState& disk, ProblemSet& problems) const;
  ProblemSet ListProblems() const;
  Task<> RecordProblemEvents();
  void AddSegmentCounts(pb::ClusterStatus& status) const;
  void AddRepairProgress(pb::ClusterStatus& status) const;
  void AddScrubFindings(pb::ClusterStatus& status) const;
  void AddServers(pb::ClusterStatus& status) const;
  void AddMetadataServers(pb::ClusterStatus& status) const;

  LeaderContext& context_;
  const StoreMonitor& monitor_;
  const StoreReports& reports_;
  GatewaySessions& gateways_;
  const Reconciler& reconciler_;
  const MembershipManager& membership_;
  ProblemFinder& problem_finder_;
  ProblemEvents problem_events_;
  SegmentCounts counts_;
  TaskScope counting_;
  TaskScope recording_;
};

}  // namespace petal
