#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>
#include <set>

#include "metadata/leader/sealer.h"

namespace petal {

// Moves every segment's config towards what segment_rules.h asks for. It is level-triggered: any
// event only marks segments, which are then examined afresh, one change at a time each.
class Reconciler {
 public:
  Reconciler(LeaderContext& context, StoreMonitor& monitor, ServerSessions& servers,
             GatewaySessions& gateways, FailureDetector& detector);

  void MarkSegment(SegmentId id);
  void MarkDisk(DiskId disk);
  void MarkStore(StoreId store);

  void RecordSynced(StoreId store, const pb::ServerHeartbeat::Replica& report);
  // Checks the segment under a seal, and keeps `store` out of its write set for `duration`.
  void AvoidReplica(SegmentId id, StoreId store, Duration duration);
  bool IsAvoided(SegmentId id, StoreId store) const;

  // Examines the segments that wait for time to pass.
  void Tick();

  // The segments that are not just their two homes, both current, or that have a change under way.
  const absl::btree_set<SegmentId>& GetUnsettledSegments() const { return unsettled_; }
  // Returns the disks with a segment that is unsettled or is waiting to be examined.
  std::set<DiskId> ListUnsettledDisks() const;

 private:
  // What the leader remembers about an unsettled segment.
  struct Notes {
    struct Synced {
      Epoch join_epoch;
      Epoch incarnation;
      Generation generation;
    };

    std::map<StoreId, Synced> synced;
    // Until when.
    std::map<StoreId, Time> avoided;
    bool needs_check = false;
    bool is_changing = false;
    Duration retry_delay = Duration::zero();
    Time retry_time;
  };

  std::optional<SegmentFacts> GetFacts(SegmentId id);
  StoreFacts GetStoreFacts(SegmentId id, StoreId store) const;
  void ExamineMarkedSegments();
  void Examine(SegmentId id);
  bool ShouldWaitForReplicas(const SegmentFacts& facts) const;
  Task<> RunChange(SegmentId id, std::optional<SegmentConfig> planned_config);

  LeaderContext& context_;
  StoreMonitor& monitor_;
  FailureDetector& detector_;
  Sealer sealer_;
  // Segments of disks with an owner are examined first.
  absl::btree_set<SegmentId> marked_[2];
  absl::btree_set<SegmentId> unsettled_;
  std::map<SegmentId, Notes> notes_;
  // By the time of their next examination.
  std::set<std::pair<Time, SegmentId>> retries_;
  Time sweep_time_;
  Timer examine_timer_;
  TaskScope changes_;
};

}  // namespace petal
