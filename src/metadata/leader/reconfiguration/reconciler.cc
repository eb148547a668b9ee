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
      scheduler_(parts_, states_,
                 [this](std::vector<SegmentId> ids) { ReconcileSegments(std::move(ids)); }) {
  for (const SegmentId id : context.ListSegments(
           [&](SegmentId each, const SegmentRecord&) { return !context.state.IsSettled(each); })) {
    scheduler_.MarkSegment(id, Urgency::kUrgent);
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

void Reconciler::ReconcileSegments(std::vector<SegmentId> ids) {
  ids = TakeDistinct(ids);
  std::erase_if(ids, [this](SegmentId id) { return scheduler_.IsChanging(id); });
  std::vector<SegmentChange> planned;
  std::vector<SegmentChange> readmitted;
  planner_.PlanSegments(
      ids, [&](PlannedSegment& segment) { StartChange(segment, planned, readmitted); });
  if (!planned.empty()) tasks_.Spawn(ActivateConfigs(std::move(planned)));
  if (!readmitted.empty()) tasks_.Spawn(RunReadmissions(std::move(readmitted)));
  scheduler_.ResumeBatches();
}

void Reconciler::StartChange(PlannedSegment& segment, std::vector<SegmentChange>& planned,
                             std::vector<SegmentChange>& readmitted) {
  using enum ChangePlan::Kind;
  const SegmentId id = segment.id;
  const ChangePlan& plan = segment.plan;
  scheduler_.SetSettled(id, segment.is_settled);
  if (segment.is_settled) {
    states_.erase(id);
    return;
  }
  if (segment.lacks_home || plan.kind == kSealed || plan.kind == kOwnerProbe)
    scheduler_.CountSerialWork();
  if (plan.needs_sweep) scheduler_.ScheduleSweep(kSweepPollInterval);
  if (plan.retry_time) scheduler_.ScheduleRetry(id, *plan.retry_time);
  if (segment.is_config_confirmed) states_[id].owner_epoch = segment.facts->segment.config.epoch;
  if (plan.kind == kOwnerProbe) tasks_.Spawn(ProbeThroughOwner(id));
  if (plan.kind == kStuck) RecordStuck(id);
  const auto segment_state = states_.find(id);
  if (plan.kind == kNone || plan.kind == kOwnerProbe || plan.kind == kStuck) {
    if (segment_state != states_.end()) segment_state->second.owner_paths.reset();
    return;
  }
  if (segment_state != states_.end()) segment_state->second.needs_check = false;
  scheduler_.BeginChange(id);
  if (plan.kind == kSealed) return tasks_.Spawn(RunSealedChange(id));
  (plan.kind == kPlanned ? planned : readmitted).push_back(*std::move(segment.change));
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
  tasks_.Spawn(ProbeThroughOwner(id));
}

Task<> Reconciler::ProbeThroughOwner(SegmentId id) {
  if (!scheduler_.BeginProbe(id)) co_return;
  const SegmentConfig config = context_.state.FindSegment(id)->config;
  std::vector<StoreId> stores;
  for (const ReplicaEntry& entry : config.replicas) {
    if (!rules_.HasDirectPath(entry.store)) stores.push_back(entry.store);
  }
  // The caller may be reconciling the segment.
  co_await Sleep(context_.node.loop, Duration::zero());
  OwnerRelay::Paths paths = co_await relay_.ProbeStores(id.disk, stores);
  scheduler_.EndProbe(id);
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
  ReconcileSegments({id});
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

void Reconciler::FinishChange(SegmentId id, ChangeOutcome outcome,
                              std::vector<SegmentId>& due_ids) {
  const bool is_marked_again = scheduler_.EndChange(id);
  RecordOutcome(id, outcome, is_marked_again);
  if (outcome == ChangeOutcome::kActivated && !is_marked_again && scheduler_.IsBacklogged()) {
    MarkSegment(id);
  } else {
    due_ids.push_back(id);
  }
  if (context_.state.FindSegment(id) == nullptr) return;
  for (const StoreId home : context_.state.GetHomes(id)) {
    for (const SegmentId waiting : copy_limiter_.TakeReadySegments(home)) MarkSegment(waiting);
  }
}

Task<> Reconciler::ActivateConfigs(std::vector<SegmentChange> changes) {
  const std::vector<bool> is_applied = co_await context_.log.CommitSegmentChanges(changes);
  std::vector<SegmentId> due_ids;
  for (size_t index = 0; index < changes.size(); ++index) {
    FinishChange(changes[index].GetId(),
                 is_applied[index] ? ChangeOutcome::kActivated : ChangeOutcome::kFailed, due_ids);
  }
  ReconcileSegments(std::move(due_ids));
}

Task<> Reconciler::RunReadmissions(std::vector<SegmentChange> proposals) {
  const std::vector<bool> is_applied = co_await context_.log.CommitSegmentChanges(proposals);
  std::vector<SegmentId> proposed_ids;
  for (size_t index = 0; index < proposals.size(); ++index) {
    if (is_applied[index]) proposed_ids.push_back(proposals[index].GetId());
  }
  std::vector<SegmentChange> changes = co_await readmitter_.SealSegments(std::move(proposed_ids));
  std::vector<SegmentId> due_ids;
  auto change = changes.begin();
  for (const SegmentChange& proposal : proposals) {
    if (change != changes.end() && change->GetId() == proposal.GetId()) {
      ++change;
    } else {
      // A refused readmission does not tell why, so the reason of the last sealed change stays.
      const SegmentId id = proposal.GetId();
      FinishChange(id,
                   IsWitnessMissing(id) ? ChangeOutcome::kWitnessMissing : ChangeOutcome::kFailed,
                   due_ids);
    }
  }
  if (!changes.empty()) tasks_.Spawn(ActivateConfigs(std::move(changes)));
  ReconcileSegments(std::move(due_ids));
}

Task<> Reconciler::RunSealedChange(SegmentId id) {
  const auto segment_state = states_.find(id);
  const bool is_owner_silent =
      segment_state != states_.end() && segment_state->second.owner_paths == OwnerRelay::Paths();
  const ChangeOutcome outcome = co_await sealer_.ChangeSegment(id, is_owner_silent);
  std::vector<SegmentId> due_ids;
  FinishChange(id, outcome, due_ids);
  ReconcileSegments(std::move(due_ids));
}

}  // namespace petal
