#include "metadata/leader/reconfiguration/reconciler.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "protocol/conversions.h"

namespace petal {
namespace {

constexpr Duration kMinRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 2s;
// Reached after five failed attempts.
constexpr Duration kBlockedRetryDelay = 16 * kMinRetryDelay;
// While most servers are down, every gateway reports its segments as stuck.
constexpr size_t kMaxStuckProbesPerTick = 32;

}  // namespace

Reconciler::Reconciler(LeaderContext& context, StoreMonitor& monitor, ServerSessions& servers,
                       GatewaySessions& gateways, FailureDetector& detector)
    : parts_{context, monitor, servers, gateways, detector},
      copy_limiter_(context, [this](SegmentId id) { return scheduler_.IsChanging(id); }),
      rules_(context, monitor, servers, gateways, detector, losses_, copy_limiter_, states_,
             [this] { scheduler_.ScheduleSweep(kSweepPollInterval); }),
      scheduler_(parts_, states_, [this](SegmentId id) { ReconcileSegment(id); }) {
  for (const auto& [disk_id, disk] : context.state.disks) {
    for (uint32_t index = 0; index < disk.segments.size(); ++index) {
      if (!context.state.IsSettled({disk_id, index})) {
        scheduler_.MarkSegment({disk_id, index}, Urgency::kUrgent);
      }
    }
  }
}

void Reconciler::RecordSynced(StoreId store, const pb::ServerHeartbeat::Replica& report) {
  const SegmentId id = Decode(report.segment());
  const Epoch incarnation = context_.state.stores.at(store).record.incarnation();
  // Heartbeats repeat the report until the promotion.
  const ReconciliationState::Synced synced{report.join_epoch(), incarnation, report.generation()};
  if (std::exchange(states_[id].synced[store], synced) != synced) MarkSegment(id);
}

void Reconciler::CheckUnderSeal(SegmentId id) {
  states_[id].needs_check = true;
  scheduler_.MarkSegment(id, Urgency::kUrgent);
}

void Reconciler::Tick() {
  stuck_probe_count_ = 0;
  scheduler_.Tick();
}

void Reconciler::ReconcileSegment(SegmentId id) {
  if (scheduler_.IsChanging(id)) return;
  std::optional<SegmentFacts> facts = rules_.GetFacts(id);
  ReconciliationState empty_state;
  const auto found_state = states_.find(id);
  ReconciliationState& segment_state =
      found_state == states_.end() ? empty_state : found_state->second;
  const bool is_settled = !facts || (!segment_state.needs_check && planner_.IsSettled(id, *facts));
  scheduler_.SetSettled(id, is_settled);
  if (is_settled) {
    states_.erase(id);
  } else if (!context_.is_disk_proven(id.disk)) {
    scheduler_.ScheduleSweep(kSweepPollInterval);
  } else if (context_.GetTime() < segment_state.retry_time ||
             !StartChange(id, *facts, segment_state)) {
    segment_state.owner_paths.reset();
  }
}

bool Reconciler::StartChange(SegmentId id, SegmentFacts& facts,
                             ReconciliationState& segment_state) {
  ChangePlan plan = planner_.PlanNextChange(id, facts, segment_state);
  const auto add_candidate = [&](const RuleActions& actions) {
    return actions.candidate_request && rules_.AddCandidate(id, *actions.candidate_request, facts);
  };
  while (std::ranges::any_of(plan.actions, add_candidate))
    plan = planner_.PlanNextChange(id, facts, segment_state);
  for (const RuleActions& actions : plan.actions) rules_.ExecuteActions(id, actions);
  if (plan.needs_sweep) scheduler_.ScheduleSweep(kSweepPollInterval);
  if (plan.retry_time) scheduler_.ScheduleRetry(id, *plan.retry_time);
  switch (plan.kind) {
    case ChangePlan::Kind::kNone:
      if (!segment_state.needs_check && !NeedsSeal(facts))
        RecordOwnerEpoch(id, facts.segment.config);
      return false;
    case ChangePlan::Kind::kOwnerProbe:
      scheduler_.SpawnTask(ProbeThroughOwner(id));
      return false;
    case ChangePlan::Kind::kStuck:
      RecordStuck(id);
      return false;
    case ChangePlan::Kind::kPlanned:
    case ChangePlan::Kind::kSealed:
      break;
  }
  segment_state.needs_check = false;
  scheduler_.BeginChange(id);
  scheduler_.SpawnTask(RunChange(id, std::move(plan.config)));
  return true;
}

void Reconciler::RecordOwnerEpoch(SegmentId id, const SegmentConfig& config) {
  if (!config.is_covered) return;
  const GatewaySession* owner =
      parts_.gateways.FindSession(context_.state.disks.at(id.disk).record.owner(), id.disk);
  if (owner != nullptr && owner->applied_epoch >= config.epoch)
    states_[id].owner_epoch = config.epoch;
}

bool Reconciler::IsServedThroughOwner(SegmentId id) const {
  const auto segment_state = states_.find(id);
  return segment_state != states_.end() && segment_state->second.has_relayed_current;
}

bool Reconciler::IsHandoverBlocked(SegmentId id) const {
  const DiskState& disk = context_.state.disks.at(id.disk);
  if (disk.segments[id.index].config.generation == disk.record.generation()) return false;
  const auto segment_state = states_.find(id);
  return segment_state != states_.end() && segment_state->second.retry_delay >= kBlockedRetryDelay;
}

bool Reconciler::IsWitnessMissing(SegmentId id) const {
  const auto segment_state = states_.find(id);
  return segment_state != states_.end() &&
         segment_state->second.last_outcome == ChangeOutcome::kWitnessMissing;
}

void Reconciler::RecordStuck(SegmentId id) {
  if (!context_.session_requests.IsEmpty()) return;
  if (scheduler_.PrioritizeSegment(id)) return;
  if (stuck_probe_count_ == kMaxStuckProbesPerTick) return;
  const SegmentRecord* segment = context_.state.FindSegment(id);
  if (segment == nullptr ||
      std::ranges::all_of(segment->config.replicas, [&](const ReplicaEntry& entry) {
        return !entry.IsInWriteSet() || rules_.HasDirectPath(entry.store);
      })) {
    return;
  }
  // Such a member is the likely cause. It must not become the survivor before its verdict.
  if (std::ranges::any_of(segment->config.replicas, [&](const ReplicaEntry& entry) {
        return entry.IsCurrent() && rules_.HasDirectPath(entry.store) &&
               parts_.detector.IsSuspected(context_.state.GetAddress(entry.store));
      })) {
    return;
  }
  ++stuck_probe_count_;
  scheduler_.SpawnTask(ProbeThroughOwner(id));
}

Task<> Reconciler::ProbeThroughOwner(SegmentId id) {
  if (probing_.Contains(id)) co_return;
  probing_.Insert(id);
  const SegmentConfig config = context_.state.FindSegment(id)->config;
  std::vector<StoreId> stores;
  for (const ReplicaEntry& entry : config.replicas) {
    if (!rules_.HasDirectPath(entry.store)) stores.push_back(entry.store);
  }
  // The caller may be reconciling the segment.
  co_await Sleep(context_.node.loop, Duration::zero());
  OwnerRelay::Paths paths = co_await relay_.ProbeStores(id.disk, stores);
  probing_.Erase(id);
  scheduler_.ResumeBatches();
  const SegmentRecord* segment = context_.state.FindSegment(id);
  if (scheduler_.IsChanging(id) || segment == nullptr || segment->config.epoch != config.epoch ||
      std::ranges::any_of(stores, [&](StoreId store) { return rules_.HasDirectPath(store); })) {
    co_return scheduler_.MarkSegment(id, Urgency::kUrgent);
  }
  ReconciliationState& segment_state = states_[id];
  segment_state.has_relayed_store =
      std::ranges::any_of(paths, [](const auto& path) { return path.second; });
  segment_state.has_relayed_current = std::ranges::any_of(paths, [&](const auto& path) {
    return path.second && config.FindReplica(path.first)->IsCurrent();
  });
  segment_state.owner_paths = std::move(paths);
  segment_state.retry_time = {};
  ReconcileSegment(id);
}

void Reconciler::RecordOutcome(SegmentId id, ChangeOutcome outcome, bool is_marked_again) {
  const bool has_changed = outcome == ChangeOutcome::kActivated;
  if (has_changed && !states_.contains(id)) return;
  ReconciliationState& segment_state = states_[id];
  segment_state.last_outcome = outcome;
  segment_state.owner_paths.reset();
  // The attempt may have failed only because its facts changed.
  segment_state.retry_time =
      has_changed || is_marked_again ? Time() : context_.GetTime() + segment_state.retry_delay;
  segment_state.retry_delay =
      has_changed ? Duration::zero()
                  : std::clamp(2 * segment_state.retry_delay, kMinRetryDelay, kMaxRetryDelay);
  if (!has_changed) scheduler_.ScheduleRetry(id, segment_state.retry_time);
}

Task<> Reconciler::RunChange(SegmentId id, std::optional<SegmentConfig> planned_config) {
  ChangeOutcome outcome = ChangeOutcome::kFailed;
  if (planned_config) {
    const Epoch epoch = co_await context_.log.CommitSegmentChange(
        id, *context_.state.FindSegment(id), &*planned_config);
    if (epoch != 0) outcome = ChangeOutcome::kActivated;
  } else {
    const auto segment_state = states_.find(id);
    const bool is_owner_silent =
        segment_state != states_.end() && segment_state->second.owner_paths == OwnerRelay::Paths();
    outcome = co_await sealer_.ChangeSegment(id, is_owner_silent);
  }
  const bool is_marked_again = scheduler_.EndChange(id);
  RecordOutcome(id, outcome, is_marked_again);
  if (outcome == ChangeOutcome::kActivated && !is_marked_again && scheduler_.IsBacklogged()) {
    MarkSegment(id);
  } else {
    ReconcileSegment(id);
  }
  if (context_.state.FindSegment(id) != nullptr) {
    for (const StoreId home : context_.state.GetHomes(id)) {
      for (const SegmentId waiting : copy_limiter_.TakeReadySegments(home)) MarkSegment(waiting);
    }
  }
  scheduler_.ResumeBatches();
}

}  // namespace petal
