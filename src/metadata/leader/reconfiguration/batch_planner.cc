#include "metadata/leader/reconfiguration/batch_planner.h"

#include <algorithm>

namespace petal {

void BatchPlanner::PlanSegments(std::span<const SegmentId> ids,
                                absl::FunctionRef<void(PlannedSegment&)> start_change) {
  std::vector<PlannedSegment> segments = std::exchange(unused_buffer_, {});
  segments.resize(ids.size());
  context_.RunInParallel(ids.size(), kSegmentsPerChunk, [&](size_t index) {
    PlannedSegment& segment = segments[index];
    segment.id = ids[index];
    segment.lacks_home = LacksHome(segment.id);
    if (!segment.lacks_home) PlanSegment(segment);
  });
  AddCandidates(segments);
  for (PlannedSegment& segment : segments) {
    if (segment.lacks_home) {
      PlanSegment(segment);
      AddCandidates({&segment, 1});
    }
    for (const RuleActions& actions : segment.plan.actions)
      rules_.ExecuteActions(segment.id, actions);
    start_change(segment);
  }
  segments.clear();
  unused_buffer_ = std::move(segments);
}

const ReconciliationState& BatchPlanner::GetState(SegmentId id) const {
  static const ReconciliationState kEmptyState;
  const auto entry = states_.find(id);
  return entry == states_.end() ? kEmptyState : entry->second;
}

bool BatchPlanner::LacksHome(SegmentId id) const {
  const SegmentRecord* segment = context_.state.FindSegment(id);
  return segment != nullptr && std::ranges::any_of(context_.state.GetHomes(id), [&](StoreId home) {
           return segment->config.FindReplica(home) == nullptr;
         });
}

bool BatchPlanner::IsConfigConfirmed(SegmentId id, const SegmentFacts& facts) const {
  const SegmentConfig& config = facts.segment.config;
  const ReconciliationState& segment_state = GetState(id);
  if (!config.is_covered || segment_state.owner_epoch == config.epoch ||
      segment_state.needs_check || NeedsSeal(facts))
    return false;
  const GatewaySession* owner =
      parts_.gateways.FindSession(context_.state.disks.at(id.disk).record.owner(), id.disk);
  return owner != nullptr && owner->applied_epoch >= config.epoch;
}

void BatchPlanner::PlanSegment(PlannedSegment& segment) const {
  const ReconciliationState& segment_state = GetState(segment.id);
  segment.facts = rules_.GetFacts(segment.id);
  segment.is_settled = !segment.facts || (!segment_state.needs_check &&
                                          planner_.IsSettled(segment.id, *segment.facts));
  if (segment.is_settled) return;
  segment.plan.needs_sweep = !context_.is_disk_proven(segment.id.disk);
  if (!segment.plan.needs_sweep && context_.GetTime() >= segment_state.retry_time)
    RunRules(segment);
}

void BatchPlanner::RunRules(PlannedSegment& segment) const {
  const SegmentFacts& facts = *segment.facts;
  const ChangePlan& plan = segment.plan =
      planner_.PlanNextChange(segment.id, facts, GetState(segment.id));
  segment.is_config_confirmed =
      plan.kind == ChangePlan::Kind::kNone && IsConfigConfirmed(segment.id, facts);
  if (plan.kind == ChangePlan::Kind::kPlanned || plan.kind == ChangePlan::Kind::kReadmission) {
    segment.change.emplace(segment.id, facts, plan.config ? &*plan.config : nullptr);
  }
}

void BatchPlanner::AddCandidates(std::span<PlannedSegment> segments) {
  std::vector<PlannedSegment*> requesters;
  for (PlannedSegment& segment : segments) requesters.push_back(&segment);
  while (!requesters.empty()) {
    std::erase_if(requesters, [this](PlannedSegment* segment) {
      return std::ranges::none_of(segment->plan.actions, [&](const RuleActions& actions) {
        return actions.candidate_request &&
               rules_.AddCandidate(segment->id, *actions.candidate_request, *segment->facts);
      });
    });
    context_.RunInParallel(requesters.size(), kSegmentsPerChunk,
                           [&](size_t index) { RunRules(*requesters[index]); });
  }
}

}  // namespace petal
