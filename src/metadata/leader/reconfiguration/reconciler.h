#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <map>
#include <set>

#include "metadata/leader/capacity/copy_limiter.h"
#include "metadata/leader/reconfiguration/accepted_losses.h"
#include "metadata/leader/reconfiguration/sealer.h"
#include "metadata/leader/reconfiguration/segment_queue.h"
#include "metadata/leader/reconfiguration/spare_chooser.h"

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

  // The segments that are not just their two homes, both current, that have a change under way or
  // an avoided replica, or that wait to be examined.
  const SegmentSet& GetUnsettledSegments() const { return unsettled_; }
  // The store's segments may be unsettled, but are not yet in that set.
  bool IsMarked(StoreId store) const { return marked_stores_.contains(store); }
  // More segments are marked than one batch could examine.
  bool IsBacklogged() const { return is_backlogged_; }

 private:
  // Requests may wait for kFailover and kUrgent. A failover needs a message only to the owner.
  enum class Urgency { kFailover, kUrgent, kDeferrable };

  // What the leader remembers about an unsettled segment. Most have no entry.
  struct Notes {
    struct Synced {
      Epoch join_epoch;
      Epoch incarnation;
      Generation generation;

      friend bool operator==(const Synced&, const Synced&) = default;
    };

    std::map<StoreId, Synced> synced;
    bool needs_check = false;
    ChangeOutcome last_outcome = ChangeOutcome::kActivated;
    // Of the last config with a covering spare that its owner has confirmed.
    Epoch owner_epoch = 0;
    // Set from the end of a probe through the owner until the end of the change that it causes.
    std::optional<OwnerRelay::Paths> owner_paths;
    // The last such probe reached a store, and a current replica.
    bool has_relayed_store = false;
    bool has_relayed_current = false;
    Duration retry_delay = Duration::zero();
    Time retry_time;
  };

  std::optional<SegmentFacts> GetFacts(SegmentId id);
  // The store is isolated, but the owner has not reported it. It is not bypassed, since it could
  // not reach its spare if the other current replica failed.
  bool MayServeOwner(SegmentId id, StoreId store) const;
  StoreFacts GetStoreFacts(SegmentId id, StoreId store) const;
  void Mark(SegmentId id, Urgency urgency);
  // Marks about `max_count` segments of the marked stores.
  void ExpandMarkedStores(size_t max_count);
  void ScheduleSweep(Duration delay);
  void ScheduleBatch(Duration delay);
  bool HasRoomForBatch() const;
  void ExamineBatch();
  // Returns how many segments it examined.
  size_t ExamineMarked(SegmentQueue& queue, size_t max_count);
  void ContinueSweep(size_t max_count);
  void Examine(SegmentId id);
  // Returns false if the segment is to stay as it is for now.
  bool StartChange(SegmentId id, const SegmentFacts& facts, Notes& notes);
  // `config` must be in the generation of its disk.
  void RecordOwnerEpoch(SegmentId id, const SegmentConfig& config);
  bool HasDirectPath(StoreId store) const;
  // Its connection has just closed, so it has probably failed.
  bool HasLostSession(StoreId store) const;
  // Returns whether a planned bypass has removed `store`, and neither the owner nor a survivor has
  // confirmed it. Both may be dead, and a rejoin would end the store's role as a joint witness.
  bool IsBypassUnconfirmed(SegmentId id, StoreId store) const;
  // Returns whether a seal may lead to a config, and would not just stop a segment that serves.
  bool MaySeal(const SegmentFacts& facts, const Notes& notes) const;
  bool NeedsOwnerProbe(const SegmentFacts& facts, const Notes& notes) const;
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
  Sealer sealer_;
  CopyLimiter copy_limiter_;
  SpareChooser spares_{context_, monitor_};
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
  absl::node_hash_map<SegmentId, Notes> notes_;
  // By the time of their next examination.
  std::set<std::pair<Time, SegmentId>> retries_;
  // A sweep examines all of unsettled_, for the changes that mark no segment. While one is under
  // way, it continues at sweep_cursor_.
  Time sweep_time_;
  std::optional<SegmentId> sweep_cursor_;
  Timer examine_timer_;
  TaskScope changes_;
};

}  // namespace petal
