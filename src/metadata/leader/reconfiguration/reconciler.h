#pragma once

#include <vector>

#include "metadata/leader/capacity/copy_limiter.h"
#include "metadata/leader/reconfiguration/accepted_losses.h"
#include "metadata/leader/reconfiguration/batch_planner.h"
#include "metadata/leader/reconfiguration/readmitter.h"
#include "metadata/leader/reconfiguration/sealer.h"
#include "metadata/leader/reconfiguration/segment_scheduler.h"

namespace petal {

// Moves every segment's config towards what segment_rules.h asks for. It is level-triggered: any
// event only marks segments, which are then reconciled afresh, one change at a time each.
class Reconciler {
 public:
  Reconciler(LeaderContext& context, StoreMonitor& monitor, ServerSessions& servers,
             GatewaySessions& gateways, FailureDetector& detector);

  // For a change that no request waits for.
  void MarkSegment(SegmentId id) { scheduler_.MarkSegment(id, Urgency::kDeferrable); }
  void MarkDisk(DiskId disk) { scheduler_.MarkDisk(disk); }
  // The store's record or its exclusions have changed.
  void MarkStore(StoreId store, bool includes_settled = true) {
    scheduler_.MarkStore(store, includes_settled);
  }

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

  // Reconciles the segments that wait for time to pass.
  void Tick();

  // The segments that are not just their homes, all current, that have a change under way or
  // an avoided replica, or that wait to be reconciled.
  const SegmentSet& GetUnsettledSegments() const { return scheduler_.GetUnsettledSegments(); }
  // The store's segments may be unsettled, but are not yet in that set.
  bool IsMarked(StoreId store) const { return scheduler_.IsMarked(store); }
  // More segments are marked than one batch could reconcile.
  bool IsBacklogged() const { return scheduler_.IsBacklogged(); }

 private:
  void ReconcileSegments(std::vector<SegmentId> ids);
  // Starts a sealed change, or adds the segment to one of the two batches.
  void StartChange(PlannedSegment& segment, std::vector<SegmentChange>& planned,
                   std::vector<SegmentChange>& readmitted);
  Task<> ProbeThroughOwner(SegmentId id);
  void RecordOutcome(SegmentId id, ChangeOutcome outcome, bool is_marked_again);
  // Adds `id` to `due_ids` if it is to be reconciled again at once.
  void FinishChange(SegmentId id, ChangeOutcome outcome, std::vector<SegmentId>& due_ids);
  Task<> ActivateConfigs(std::vector<SegmentChange> changes);
  Task<> RunReadmissions(std::vector<SegmentChange> proposals);
  Task<> RunSealedChange(SegmentId id);

  const LeaderParts parts_;
  LeaderContext& context_ = parts_.context;
  OwnerRelay relay_{context_, parts_.gateways};
  AcceptedLosses losses_{context_, parts_.monitor};
  CopyLimiter copy_limiter_;
  ReconciliationStates states_;
  RuleRunner rules_;
  BatchPlanner planner_{parts_, rules_, states_};
  Readmitter readmitter_{parts_, rules_};
  Sealer sealer_{parts_, relay_, losses_, rules_};
  // Since the last Tick.
  size_t stuck_probe_count_ = 0;
  SegmentScheduler scheduler_;
  TaskScope tasks_;
};

}  // namespace petal
