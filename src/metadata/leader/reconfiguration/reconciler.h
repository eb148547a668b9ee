#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <set>

#include "metadata/leader/capacity/copy_limiter.h"
#include "metadata/leader/reconfiguration/accepted_losses.h"
#include "metadata/leader/reconfiguration/rule_runner.h"
#include "metadata/leader/reconfiguration/sealer.h"
#include "metadata/leader/reconfiguration/segment_queue.h"

namespace petal {

// Moves every segment's config towards what segment_rules.h asks for. It is level-triggered: any
// event only marks segments, which are then examined afresh, one change at a time each.
class Reconciler {
 public:
  Reconciler(LeaderContext& context, StoreMonitor& monitor, ServerSessions& servers,
             GatewaySessions& gateways, FailureDetector& detector);

  // For a change that no request waits for.
  void MarkSegment(SegmentId id) { Mark(id, Urgency::kDeferrable); }
  void MarkDisk(DiskId disk);
  // The store's record or its exclusions have changed.
  void MarkStore(StoreId store, bool includes_settled = true);

  void RecordSynced(StoreId store, const pb::ServerHeartbeat::Replica& report);
  // For a segment with a replica that reports a fault.
  void CheckUnderSeal(SegmentId id);

  // The owner cannot serve the segment. A member that the leader does not reach may have failed.
  void RecordStuck(SegmentId id);

  // At the last probe, the owner reached a current replica that the leader does not reach.
  bool IsServedThroughOwner(SegmentId id) const;

  // Repeated seals have found no replica with which it could enter the generation of its disk.
  bool IsHandoverBlocked(SegmentId id) const;

  bool IsWitnessMissing(SegmentId id) const;

  AcceptedLosses& GetAcceptedLosses() { return losses_; }

  // Examines the segments that wait for time to pass.
  void Tick();

  // The segments that are not just their homes, all current, that have a change under way or
  // an avoided replica, or that wait to be examined.
  const SegmentSet& GetUnsettledSegments() const { return unsettled_; }
  // The store's segments may be unsettled, but are not yet in that set.
  bool IsMarked(StoreId store) const { return marked_stores_.contains(store); }
  // More segments are marked than one batch could examine.
  bool IsBacklogged() const { return is_backlogged_; }

 private:
  // Requests may wait for kFailover and kUrgent. A failover needs a message only to the owner.
  enum class Urgency { kFailover, kUrgent, kDeferrable };

  void Mark(SegmentId id, Urgency urgency);
  // Marks about `max_count` segments of the marked stores.
  void ExpandMarkedStores(size_t max_count);
  void ScheduleSweep(Duration delay);
  void ScheduleBatch(Duration delay);
  bool HasRoomForBatch() const;
  void ReconcileBatch();
  // Returns how many segments it examined.
  size_t ReconcileMarked(SegmentQueue& queue, size_t max_count);
  void ContinueSweep(size_t max_count);
  void ReconcileSegment(SegmentId id);
  // Returns false if the segment is to stay as it is for now.
  bool StartChange(SegmentId id, const SegmentFacts& facts, ReconciliationState& segment_state);
  // `config` must be in the generation of its disk.
  void RecordOwnerEpoch(SegmentId id, const SegmentConfig& config);
  // Its connection has just closed, so it has probably failed.
  bool HasLostSession(StoreId store) const;
  // Returns whether a planned bypass has removed `store`, and neither the owner nor a survivor has
  // confirmed it. Both may be dead, and a rejoin would end the store's role as a joint witness.
  bool IsBypassUnconfirmed(SegmentId id, StoreId store) const;
  // Returns whether a seal may lead to a config, and would not just stop a segment that serves.
  bool MaySeal(const SegmentFacts& facts, const ReconciliationState& segment_state) const;
  bool NeedsOwnerProbe(const SegmentFacts& facts, const ReconciliationState& segment_state) const;
  Task<> ProbeThroughOwner(SegmentId id);
  void RecordOutcome(SegmentId id, ChangeOutcome outcome);
  // While servers are starting, a segment whose replicas have all restarted waits for the rest.
  bool ShouldWaitForReplicas(const SegmentFacts& facts) const;
  Task<> RunChange(SegmentId id, std::optional<SegmentConfig> planned_config);

  LeaderContext& context_;
  StoreMonitor& monitor_;
  ServerSessions& servers_;
  GatewaySessions& gateways_;
  FailureDetector& detector_;
  OwnerRelay relay_;
  AcceptedLosses losses_{context_, monitor_};
  CopyLimiter copy_limiter_;
  ReconciliationStates states_;
  RuleRunner rules_;
  Sealer sealer_;
  // The marked stores in order, and for each whether its settled segments are to be marked too.
  std::deque<StoreId> store_queue_;
  absl::flat_hash_map<StoreId, bool> marked_stores_;
  // The marked segments whose owner has reported that it waits, may be waiting, and does not wait.
  SegmentQueue stuck_;
  SegmentQueue urgent_;
  SegmentQueue deferrable_;
  bool is_backlogged_ = false;
  SegmentSet unsettled_;
  SegmentSet changing_;
  // Those of changing_ that were marked as urgent meanwhile.
  SegmentSet marked_again_;
  SegmentSet probing_;
  // Since the last Tick.
  size_t stuck_probe_count_ = 0;
  // By the time of their next examination.
  std::set<std::pair<Time, SegmentId>> retries_;
  // A sweep examines all of unsettled_, for the changes that mark no segment. While one is under
  // way, it continues at sweep_cursor_.
  Time sweep_time_;
  std::optional<SegmentId> sweep_cursor_;
  Timer batch_timer_;
  TaskScope changes_;
};

}  // namespace petal
