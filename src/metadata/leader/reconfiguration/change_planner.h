#pragma once

#include <optional>
#include <vector>

#include "metadata/leader/reconfiguration/leader_parts.h"
#include "metadata/leader/reconfiguration/rule_runner.h"

namespace petal {

// The next step for one segment.
struct ChangePlan {
  enum class Kind { kNone, kPlanned, kSealed, kReadmission, kOwnerProbe, kStuck };

  // With kOwnerProbe, the decision needs the owner's paths to the replicas. With kStuck, the
  // segment needs a seal that the leader cannot send, but may still serve its owner.
  Kind kind = Kind::kNone;
  // For kPlanned.
  std::optional<SegmentConfig> config;
  // Of the rules that have asked for any.
  std::vector<RuleActions> actions;
  // The segment waits for a condition that no event announces.
  bool needs_sweep = false;
  // When a home that has just returned may join.
  std::optional<Time> retry_time;
};

// Chooses a segment's next change. It only reads the leader's state.
class ChangePlanner {
 public:
  ChangePlanner(const LeaderParts& parts, const RuleRunner& rules) : parts_(parts), rules_(rules) {}

  // Returns whether the segment needs no change, and all its replicas are healthy.
  bool IsSettled(SegmentId id, const SegmentFacts& facts) const;
  ChangePlan PlanNextChange(SegmentId id, const SegmentFacts& facts,
                            const ReconciliationState& segment_state) const;

 private:
  // These three return the kind of the change, and set the other fields of `plan`.
  ChangePlan::Kind PlanUnsealedBypass(SegmentId id, const SegmentFacts& facts,
                                      ChangePlan& plan) const;
  ChangePlan::Kind PlanSeal(SegmentId id, const SegmentFacts& facts,
                            const ReconciliationState& segment_state, ChangePlan& plan) const;
  // For a segment whose members can all stay: joins, promotions and drops.
  ChangePlan::Kind PlanAdjustment(SegmentId id, const SegmentFacts& facts, ChangePlan& plan) const;
  // Its connection has just closed, so it has probably failed.
  bool HasLostSession(StoreId store) const;
  // Returns whether a planned bypass has removed `store`, and neither the owner nor a survivor has
  // confirmed it. Both may be dead, and a rejoin would end the store's role as a joint witness.
  bool IsBypassUnconfirmed(SegmentId id, StoreId store) const;
  // While servers are starting, a segment whose replicas have all restarted waits for the rest.
  bool ShouldWaitForReplicas(const SegmentFacts& facts) const;
  bool NeedsOwnerProbe(const SegmentFacts& facts, const ReconciliationState& segment_state) const;

  const LeaderParts parts_;
  const LeaderContext& context_ = parts_.context;
  const RuleRunner& rules_;
};

}  // namespace petal
