#include "metadata/leader/reconfiguration/reconciler.h"

#include <algorithm>

#include "base/coverage.h"
#include "metadata/rules/bypass_rules.h"
#include "metadata/rules/two_copy_rules.h"
#include "protocol/conversions.h"

namespace petal {
namespace {

constexpr size_t kMaxChangeCount = 4096;
// Further changes, of segments that their owners report as stuck.
constexpr size_t kMaxStuckChangeCount = 1024;
// Examined per loop iteration. A change costs the leader tens of microseconds in all.
constexpr size_t kBatchSize = 256;
// While nodes wait to register, most changes would only wait for them.
constexpr size_t kSmallBatchSize = 32;
// Marking a segment is this many times cheaper than changing it.
constexpr size_t kMarksPerChange = 16;
constexpr uint32_t kMaxGroupedDiskCount = 61;
constexpr size_t kMinDeferrableCount = 16;
constexpr Duration kBatchInterval = 1ms;
// While urgent segments wait.
constexpr Duration kServerUpdateDelay = 1500ms;
// A node that may have failed delays the changes of the others for this long at most.
constexpr Duration kMaxPacingSilence = 250ms;
constexpr Duration kMinRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 2s;
// Reached after five failed attempts.
constexpr Duration kBlockedRetryDelay = 16 * kMinRetryDelay;
constexpr Duration kStartPollInterval = 200ms;
constexpr Duration kSpacePollInterval = 200ms;
constexpr Duration kSweepInterval = 2s;
// While most servers are down, every gateway reports its segments as stuck.
constexpr size_t kMaxStuckProbesPerTick = 32;
constexpr Duration kBootQuietTime = 1500ms;
constexpr Duration kMaxBootWait = 10s;

// A store may reveal a conflict after re-mirroring has dropped its replica. Listing that again
// keeps its store in the cluster, and its data available to a recovery. No spare can complete such
// a replica, so a spare must copy everything.
std::optional<SegmentConfig> PlanConflictListing(const GlobalState& state, SegmentId id) {
  for (const auto& [store, segment] : state.absent_replicas.GetConflicts()) {
    if (segment != id || !state.HasConflict(store, id)) continue;
    SegmentConfig config = state.FindSegment(id)->config;
    if (config.FindReplica(store) == nullptr)
      config.replicas.push_back({store, ReplicaState::kOffline});
    config.is_covered = config.is_covered && config.HasMergingReplica();
    if (config != state.FindSegment(id)->config) return config;
  }
  return std::nullopt;
}

}  // namespace

Reconciler::Reconciler(LeaderContext& context, StoreMonitor& monitor, ServerSessions& servers,
                       GatewaySessions& gateways, FailureDetector& detector)
    : context_(context),
      monitor_(monitor),
      servers_(servers),
      gateways_(gateways),
      detector_(detector),
      relay_(context, gateways),
      copy_limiter_(context, [this](SegmentId id) { return changing_.Contains(id); }),
      rules_(context, monitor, servers, gateways, detector, losses_, copy_limiter_, states_,
             [this] { ScheduleSweep(kSpacePollInterval); }),
      sealer_(context, monitor, servers, gateways, detector, losses_, rules_),
      batch_timer_(context.node.loop) {
  for (const auto& [disk_id, disk] : context.state.disks) {
    for (uint32_t index = 0; index < disk.segments.size(); ++index) {
      if (!context.state.IsSettled({disk_id, index})) {
        Mark({disk_id, index}, Urgency::kUrgent);
      }
    }
  }
}

void Reconciler::Mark(SegmentId id, Urgency urgency) {
  const bool may_block_requests = urgency != Urgency::kDeferrable;
  // The end of a change examines the segment.
  if (changing_.Contains(id)) {
    if (may_block_requests) marked_again_.Insert(id);
    return;
  }
  unsettled_.Insert(id);
  ScheduleBatch(Duration::zero());
  if (urgent_.Contains(id)) return;
  const DiskState* disk = context_.state.FindDisk(id.disk);
  const bool is_urgent = may_block_requests && disk != nullptr && !disk->record.owner().empty();
  if (is_urgent && urgency == Urgency::kFailover) {
    // Owners of many disks take turns, because each names its stuck segments when it gets views.
    const bool has_many_disks =
        context_.state.GetGatewayDisks(disk->record.owner()).size() > kMaxGroupedDiskCount;
    return urgent_.Add(has_many_disks ? id.disk % kMaxGroupedDiskCount
                                      : static_cast<uint32_t>(disk->record.owner_instance()),
                       id);
  }
  const TemplateId ring_template =
      disk == nullptr ? 0 : context_.state.placement.disks.at(id.disk).ring_template;
  (is_urgent ? urgent_ : deferrable_).Add(ring_template, id);
}

void Reconciler::MarkDisk(DiskId disk) {
  for (uint32_t index = 0; index < context_.state.disks.at(disk).segments.size(); ++index) {
    if (const auto segment_state = states_.find({disk, index}); segment_state != states_.end()) {
      segment_state->second.retry_time = {};
    }
    Mark({disk, index}, Urgency::kUrgent);
  }
}

void Reconciler::MarkStore(StoreId store, bool includes_settled) {
  const auto [entry, is_new] = marked_stores_.try_emplace(store, includes_settled);
  entry->second = entry->second || includes_settled;
  if (is_new) store_queue_.push_back(store);
  ScheduleBatch(Duration::zero());
}

void Reconciler::ExpandMarkedStores(size_t max_count) {
  for (size_t count = 0; count < max_count && !store_queue_.empty(); store_queue_.pop_front()) {
    const StoreId store = store_queue_.front();
    const bool includes_settled = marked_stores_.extract(store).mapped();
    const StoreState* state = context_.state.FindStore(store);
    if (state == nullptr) continue;
    // It may be the home or the only possible spare of a segment that does not name it.
    const StoreFacts facts = monitor_.GetFacts(store);
    if (facts.MayJoin()) ScheduleSweep(kMinRetryDelay);
    const bool is_leaving = facts.GetUsability() != Usability::kHealthy;
    if (!includes_settled && unsettled_.IsEmpty()) continue;
    count += state->segments.size();
    for (const SegmentId id : state->segments) {
      if (!includes_settled && !unsettled_.Contains(id)) continue;
      if (const auto segment_state = states_.find(id); segment_state != states_.end()) {
        segment_state->second.retry_time = {};
      }
      Mark(id, is_leaving ? Urgency::kFailover : Urgency::kUrgent);
    }
  }
}

void Reconciler::ScheduleSweep(Duration delay) {
  sweep_time_ = std::min(sweep_time_, context_.GetTime() + delay);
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
  Mark(id, Urgency::kUrgent);
}

void Reconciler::Tick() {
  stuck_probe_count_ = 0;
  const Time now = context_.GetTime();
  for (; !retries_.empty() && retries_.begin()->first <= now; retries_.erase(retries_.begin())) {
    const SegmentId id = retries_.begin()->second;
    if (!changing_.Contains(id)) Mark(id, Urgency::kUrgent);
  }
  if (now < sweep_time_ || sweep_cursor_) return;
  sweep_time_ = now + kSweepInterval;
  sweep_cursor_ = SegmentId();
  ScheduleBatch(Duration::zero());
}

void Reconciler::ScheduleBatch(Duration delay) {
  batch_timer_.StartIfIdle(delay, [this] { ReconcileBatch(); });
}

// Changes that start one by one, as others end, would share no messages.
bool Reconciler::HasRoomForBatch() const {
  return changes_.GetTaskCount() + kBatchSize <= kMaxChangeCount;
}

void Reconciler::ReconcileBatch() {
  const size_t batch_size = context_.session_requests.IsEmpty() ? kBatchSize : kSmallBatchSize;
  ExpandMarkedStores(kMarksPerChange * batch_size);
  // Changes that wait for a lease or a merge must not block a segment that has requests.
  const bool has_room_for_stuck = changes_.GetTaskCount() < kMaxChangeCount + kMaxStuckChangeCount;
  size_t count = has_room_for_stuck ? ReconcileMarked(stuck_, batch_size / 2) : 0;
  if (HasRoomForBatch() && !context_.pacer.HasLaggingNode(context_.GetTime() - kMaxPacingSilence)) {
    count += ReconcileMarked(urgent_, batch_size - kMinDeferrableCount - count);
    count += ReconcileMarked(deferrable_, batch_size - count);
    ContinueSweep(batch_size - count);
  }
  is_backlogged_ =
      !store_queue_.empty() || !stuck_.IsEmpty() || !urgent_.IsEmpty() || !deferrable_.IsEmpty();
  // An owner hands each view to the servers that it needs, and a seal sends the view first.
  context_.deferrable_updates.SetDelay(urgent_.IsEmpty() ? Duration::zero() : kServerUpdateDelay);
  // The marks of this batch have asked for another one at once.
  batch_timer_.Cancel();
  // At the limit, the next change that ends starts the next batch.
  if (!store_queue_.empty() || (has_room_for_stuck && !stuck_.IsEmpty()) ||
      (HasRoomForBatch() && (is_backlogged_ || sweep_cursor_))) {
    ScheduleBatch(kBatchInterval);
  }
}

size_t Reconciler::ReconcileMarked(SegmentQueue& queue, size_t max_count) {
  size_t count = 0;
  for (; count < max_count && !queue.IsEmpty(); ++count) {
    ReconcileSegment(queue.TakeNext());
  }
  return count;
}

void Reconciler::ContinueSweep(size_t max_count) {
  for (; sweep_cursor_ && max_count > 0; --max_count) {
    sweep_cursor_ = unsettled_.FindAfter(*sweep_cursor_);
    if (!sweep_cursor_) return;
    ReconcileSegment(*sweep_cursor_);
  }
}

bool Reconciler::ShouldWaitForReplicas(const SegmentFacts& facts) const {
  const Time now = context_.GetTime();
  const Time boot_time = context_.counters.GetBootTime();
  if (boot_time == Time() || now - boot_time >= kBootQuietTime) return false;
  bool has_absent_member = false;
  bool has_starting_member = false;
  for (const ReplicaEntry& entry : facts.segment.config.replicas) {
    const StoreFacts& store = facts.GetStore(entry.store);
    if (store.liveness != Liveness::kUp) {
      has_absent_member = has_absent_member || entry.IsCurrent();
    } else if (store.incarnation == entry.incarnation) {
      return false;
    } else {
      has_starting_member = has_starting_member ||
                            now - monitor_.GetExclusions(entry.store).change_time < kMaxBootWait;
    }
  }
  return has_absent_member && has_starting_member;
}

void Reconciler::ReconcileSegment(SegmentId id) {
  if (changing_.Contains(id)) return;
  const std::optional<SegmentFacts> facts = rules_.GetFacts(id);
  ReconciliationState empty_state;
  const auto found_state = states_.find(id);
  ReconciliationState& segment_state =
      found_state == states_.end() ? empty_state : found_state->second;
  const Time now = context_.GetTime();
  const auto is_healthy = [&](const ReplicaEntry& entry) {
    return facts->GetStore(entry.store).GetUsability() == Usability::kHealthy &&
           !monitor_.IsDown(entry.store);
  };
  if (!facts || (!segment_state.needs_check && context_.state.IsSettled(id) &&
                 !PlanConflictListing(context_.state, id) &&
                 std::ranges::all_of(facts->segment.config.replicas, is_healthy))) {
    unsettled_.Erase(id);
    states_.erase(id);
    return;
  }
  unsettled_.Insert(id);
  if (!context_.is_disk_proven(id.disk)) return ScheduleSweep(kStartPollInterval);
  if (now < segment_state.retry_time || !StartChange(id, *facts, segment_state))
    segment_state.owner_paths.reset();
}

bool Reconciler::StartChange(SegmentId id, const SegmentFacts& facts,
                             ReconciliationState& segment_state) {
  std::optional<SegmentConfig> planned_config;
  if (!segment_state.needs_check) planned_config = rules_.RunRule(PlanBypass, id, facts);
  const auto may_survive = [&](const ReplicaEntry& entry) {
    // After a power failure, a store that this leader has not seen may never start.
    const bool has_witness =
        monitor_.IsUp(entry.store) || !facts.has_owner ||
        gateways_.IsConnected(context_.state.disks.at(id.disk).record.owner(), id.disk);
    return entry.IsCurrent() && !HasLostSession(entry.store) && has_witness;
  };
  if (planned_config && std::ranges::none_of(planned_config->replicas, may_survive))
    planned_config.reset();
  if (planned_config) {
    MarkCovered("metadata.planned_bypass");
    rules_.UpdateSpareSpace(id, facts, *planned_config);
  } else if (segment_state.needs_check || NeedsSeal(facts)) {
    if (NeedsOwnerProbe(facts, segment_state) &&
        !context_.state.disks.at(id.disk).ListGateways().empty()) {
      changes_.Spawn(ProbeThroughOwner(id));
      return false;
    }
    if (!MaySeal(facts, segment_state)) {
      // Status must not call the segment unavailable if it serves its owner.
      if (facts.has_owner && !segment_state.owner_paths) RecordStuck(id);
      return false;
    }
    if (ShouldWaitForReplicas(facts) || rules_.RunRule(ShouldWaitForOwner, id, facts)) {
      ScheduleSweep(kStartPollInterval);
      return false;
    }
    segment_state.needs_check = false;
  } else {
    for (const StoreId home : facts.homes) {
      const std::optional<Time> join_time = monitor_.FindJoinTime(home, id.disk);
      if (join_time) retries_.emplace(*join_time, id);
    }
    SegmentFacts join_facts = facts;
    for (auto& [store, store_facts] : join_facts.stores) {
      if (store_facts.MayJoin() &&
          (!rules_.HasDirectPath(store) || IsBypassUnconfirmed(id, store))) {
        store_facts.is_delayed = true;
        ScheduleSweep(kStartPollInterval);
      }
    }
    planned_config = PlanConflictListing(context_.state, id);
    if (!planned_config) planned_config = rules_.RunRule(PlanChange, id, join_facts);
    if (!planned_config) planned_config = PlanRemirroringForOwner(facts);
    if (!planned_config) planned_config = facts.segment.config;
    rules_.UpdateSpareSpace(id, facts, *planned_config);
    if (planned_config == facts.segment.config) {
      RecordOwnerEpoch(id, facts.segment.config);
      return false;
    }
    // Such a rejoin ends the joint witness, so a seal must find out how far the writes have got.
    const auto ends_witness = [&](const ReplicaEntry& entry) {
      return entry.IsInWriteSet() && IsBypassUnconfirmed(id, entry.store);
    };
    if (std::ranges::any_of(planned_config->replicas, ends_witness)) planned_config.reset();
  }
  changing_.Insert(id);
  changes_.Spawn(RunChange(id, std::move(planned_config)));
  return true;
}

void Reconciler::RecordOwnerEpoch(SegmentId id, const SegmentConfig& config) {
  if (!config.is_covered) return;
  const GatewaySession* owner =
      gateways_.FindSession(context_.state.disks.at(id.disk).record.owner(), id.disk);
  if (owner != nullptr && owner->applied_epoch >= config.epoch)
    states_[id].owner_epoch = config.epoch;
}

bool Reconciler::HasLostSession(StoreId store) const {
  return monitor_.IsUp(store) && servers_.FindSession(store) == nullptr;
}

bool Reconciler::IsBypassUnconfirmed(SegmentId id, StoreId store) const {
  const DiskState& disk = context_.state.disks.at(id.disk);
  const SegmentConfig& config = disk.segments[id.index].config;
  const ReplicaEntry* bypassed = config.FindReplica(store);
  if (bypassed == nullptr || !bypassed->IsReplaced()) return false;
  const auto has_applied = [&](const auto* session) {
    return session != nullptr && session->applied_epoch >= bypassed->successor_epoch;
  };
  return !has_applied(gateways_.FindSession(disk.record.owner(), id.disk)) &&
         std::ranges::none_of(config.replicas, [&](const ReplicaEntry& entry) {
           return entry.IsCurrent() && has_applied(servers_.FindSession(entry.store));
         });
}

bool Reconciler::MaySeal(const SegmentFacts& facts,
                         const ReconciliationState& segment_state) const {
  // Without an answer from the owner, the current replicas may still serve it with the spare.
  const bool may_serve = segment_state.owner_paths == OwnerRelay::Paths() &&
                         facts.segment.proposal == 0 && !facts.ChangesGeneration();
  return facts.accepts_data_loss ||
         std::ranges::any_of(facts.segment.config.replicas, [&](const ReplicaEntry& entry) {
           return facts.GetStore(entry.store).liveness == Liveness::kUp &&
                  !(may_serve && entry.state == ReplicaState::kSpare);
         });
}

bool Reconciler::NeedsOwnerProbe(const SegmentFacts& facts,
                                 const ReconciliationState& segment_state) const {
  if (segment_state.owner_paths) return false;
  bool reaches_all = true;
  bool reaches_current = false;
  bool reaches_copy = false;
  // Such a replica probably still serves the owner.
  bool has_isolated_current = false;
  bool reaches_any = monitor_.IsUp(facts.homes[0]) || monitor_.IsUp(facts.homes[1]);
  for (const ReplicaEntry& entry : facts.segment.config.replicas) {
    const bool has_path = rules_.HasDirectPath(entry.store);
    reaches_all = reaches_all && has_path;
    reaches_copy = reaches_copy || (has_path && entry.state != ReplicaState::kSpare);
    reaches_any = reaches_any || has_path;
    has_isolated_current |=
        entry.IsCurrent() &&
        monitor_.GetExclusions(entry.store).Contains(ExclusionReason::kIsolated);
    reaches_current |= entry.IsCurrent() && has_path;
  }
  // A segment without any reachable store waits for RecordStuck.
  if (reaches_all || !reaches_any) return false;
  const bool may_serve = !reaches_copy || (has_isolated_current && !reaches_current);
  // A takeover seals at once, which ends the old owner's lease sooner.
  return (may_serve && !facts.ChangesGeneration()) || segment_state.has_relayed_store ||
         segment_state.retry_delay != Duration::zero();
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
  if (urgent_.Contains(id)) {
    ScheduleBatch(kBatchInterval);
    return stuck_.Add(/*group=*/0, id);
  }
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
               detector_.IsSuspected(context_.state.GetAddress(entry.store));
      })) {
    return;
  }
  ++stuck_probe_count_;
  changes_.Spawn(ProbeThroughOwner(id));
}

Task<> Reconciler::ProbeThroughOwner(SegmentId id) {
  if (probing_.Contains(id)) co_return;
  probing_.Insert(id);
  const SegmentConfig config = context_.state.FindSegment(id)->config;
  std::vector<StoreId> stores;
  for (const ReplicaEntry& entry : config.replicas) {
    if (!rules_.HasDirectPath(entry.store)) stores.push_back(entry.store);
  }
  // The caller may be examining the segment.
  co_await Sleep(context_.node.loop, Duration::zero());
  OwnerRelay::Paths paths = co_await relay_.ProbeStores(id.disk, stores);
  probing_.Erase(id);
  if (is_backlogged_ || sweep_cursor_) ScheduleBatch(kBatchInterval);
  const SegmentRecord* segment = context_.state.FindSegment(id);
  if (changing_.Contains(id) || segment == nullptr || segment->config.epoch != config.epoch ||
      std::ranges::any_of(stores, [&](StoreId store) { return rules_.HasDirectPath(store); })) {
    co_return Mark(id, Urgency::kUrgent);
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

void Reconciler::RecordOutcome(SegmentId id, ChangeOutcome outcome) {
  const bool has_changed = outcome == ChangeOutcome::kActivated;
  if (has_changed && !states_.contains(id)) return;
  ReconciliationState& segment_state = states_[id];
  segment_state.last_outcome = outcome;
  segment_state.owner_paths.reset();
  // The attempt may have failed only because its facts changed.
  segment_state.retry_time = has_changed || marked_again_.Contains(id)
                                 ? Time()
                                 : context_.GetTime() + segment_state.retry_delay;
  segment_state.retry_delay =
      has_changed ? Duration::zero()
                  : std::clamp(2 * segment_state.retry_delay, kMinRetryDelay, kMaxRetryDelay);
  if (!has_changed) retries_.emplace(segment_state.retry_time, id);
}

Task<> Reconciler::RunChange(SegmentId id, std::optional<SegmentConfig> planned_config) {
  ChangeOutcome outcome = ChangeOutcome::kFailed;
  if (planned_config) {
    const Epoch epoch =
        co_await sealer_.Activate(id, *context_.state.FindSegment(id), *planned_config);
    if (epoch != 0) outcome = ChangeOutcome::kActivated;
  } else {
    const auto segment_state = states_.find(id);
    const bool is_owner_silent =
        segment_state != states_.end() && segment_state->second.owner_paths == OwnerRelay::Paths();
    outcome = co_await sealer_.ChangeSegment(id, is_owner_silent);
  }
  changing_.Erase(id);
  RecordOutcome(id, outcome);
  if (outcome == ChangeOutcome::kActivated && !marked_again_.Contains(id) && is_backlogged_) {
    MarkSegment(id);
  } else {
    marked_again_.Erase(id);
    ReconcileSegment(id);
  }
  if (context_.state.FindSegment(id) != nullptr) {
    for (const StoreId home : context_.state.GetHomes(id)) {
      for (const SegmentId waiting : copy_limiter_.TakeReadySegments(home)) MarkSegment(waiting);
    }
  }
  if (is_backlogged_ || sweep_cursor_) ScheduleBatch(kBatchInterval);
}

}  // namespace petal
