#pragma once

#include <optional>

#include "metadata/leader/reconfiguration/rule_runner.h"
#include "metadata/leader/reconfiguration/segment_scheduler.h"

namespace petal {

// The next step for one segment.
struct ChangePlan {
  enum class Kind { kNone, kPlanned, kSealed, kOwnerProbe, kStuck };

  // With kOwnerProbe, the decision needs the owner's paths to the replicas. With kStuck, the
  // segment needs a seal that the leader cannot send, but may still serve its owner.
  Kind kind = Kind::kNone;
  // For kPlanned.
  std::optional<SegmentConfig> config;
};

// Chooses the kind of a segment's next change. If the segment must wait for time to pass, it
// schedules the next reconciliation.
class ChangePlanner {
 public:
  ChangePlanner(const LeaderParts& parts, RuleRunner& rules, SegmentScheduler& scheduler)
      : parts_(parts), rules_(rules), scheduler_(scheduler) {}

  // Returns whether the segment needs no change, and all its replicas are healthy.
  bool IsSettled(SegmentId id, const SegmentFacts& facts) const;
  ChangePlan PlanNextChange(SegmentId id, const SegmentFacts& facts,
                            const ReconciliationState& segment_state);

 private:
  std::optional<SegmentConfig> PlanUnsealedBypass(SegmentId id, const SegmentFacts& facts);
  ChangePlan PlanSeal(SegmentId id, const SegmentFacts& facts,
                      const ReconciliationState& segment_state);
  // For a segment whose members can all stay: joins, promotions and drops.
  ChangePlan PlanAdjustment(SegmentId id, const SegmentFacts& facts);
  // Its connection has just closed, so it has probably failed.
  bool HasLostSession(StoreId store) const;
  // Returns whether a planned bypass has removed `store`, and neither the owner nor a survivor has
  // confirmed it. Both may be dead, and a rejoin would end the store's role as a joint witness.
  bool IsBypassUnconfirmed(SegmentId id, StoreId store) const;
  // While servers are starting, a segment whose replicas have all restarted waits for the rest.
  bool ShouldWaitForReplicas(const SegmentFacts& facts) const;
  bool NeedsOwnerProbe(const SegmentFacts& facts, const ReconciliationState& segment_state) const;

  const LeaderParts parts_;
  LeaderContext& context_ = parts_.context;
  RuleRunner& rules_;
  SegmentScheduler& scheduler_;
};

}  // namespace petal
