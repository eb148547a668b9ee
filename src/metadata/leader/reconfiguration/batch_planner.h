#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <vector>

#include "metadata/leader/reconfiguration/change_planner.h"

namespace petal {

struct PlannedSegment {
  SegmentId id;
  // The segment is settled or deleted.
  bool is_settled = false;
  // It may start a copy, so its facts depend on the plans before it.
  bool lacks_home = false;
  // Its owner has applied a config with a covering spare, which is to stay.
  bool is_config_confirmed = false;
  ChangePlan plan;
  // The first command of a planned change or a readmission.
  std::optional<SegmentChange> change;
  std::optional<SegmentFacts> facts;
};

// Plans the changes of many segments on all of the leader's threads. Only the choices that take a
// shared resource, a spare or the space for a copy, are made one at a time.
class BatchPlanner {
 public:
  BatchPlanner(const LeaderParts& parts, RuleRunner& rules, const ReconciliationStates& states)
      : parts_(parts), rules_(rules), states_(states) {}

  // Calls `start_change` for each of `ids`, which must be distinct, after its rules' actions.
  void PlanSegments(std::span<const SegmentId> ids,
                    absl::FunctionRef<void(PlannedSegment&)> start_change);

 private:
  const ReconciliationState& GetState(SegmentId id) const;
  bool LacksHome(SegmentId id) const;
  bool IsConfigConfirmed(SegmentId id, const SegmentFacts& facts) const;
  void PlanSegment(PlannedSegment& segment) const;
  void RunRules(PlannedSegment& segment) const;
  // Plans `segments` again until none gets a further spare or substitute.
  void AddCandidates(std::span<PlannedSegment> segments);

  const LeaderParts parts_;
  LeaderContext& context_ = parts_.context;
  RuleRunner& rules_;
  const ReconciliationStates& states_;
  const ChangePlanner planner_{parts_, rules_};
  // Empty. A batch takes megabytes, which would otherwise be mapped anew each time.
  std::vector<PlannedSegment> unused_buffer_;
};

}  // namespace petal
