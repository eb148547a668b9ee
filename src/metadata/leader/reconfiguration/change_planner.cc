#include "metadata/leader/reconfiguration/change_planner.h"

#include <algorithm>

#include "base/coverage.h"
#include "metadata/rules/bypass_rules.h"
#include "metadata/rules/readmission_rules.h"
#include "metadata/rules/two_copy_rules.h"

namespace petal {
namespace {

using Kind = ChangePlan::Kind;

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

// Returns whether a seal may lead to a config, and would not just stop a segment that serves.
bool MaySeal(const SegmentFacts& facts, const ReconciliationState& segment_state) {
  // Without an answer from the owner, the current replicas may still serve it with the spare.
  const bool may_serve = segment_state.owner_paths == OwnerRelay::Paths() &&
                         facts.segment.proposal == 0 && !facts.ChangesGeneration();
  return facts.accepts_data_loss ||
         std::ranges::any_of(facts.segment.config.replicas, [&](const ReplicaEntry& entry) {
           return facts.GetStore(entry.store).liveness == Liveness::kUp &&
                  !(may_serve && entry.state == ReplicaState::kSpare);
         });
}

template <typename Rule>
auto RunRule(Rule rule, const SegmentFacts& facts, ChangePlan& plan) {
  RuleActions actions;
  auto result = rule(facts, actions);
  if (actions != RuleActions()) plan.actions.push_back(std::move(actions));
  return result;
}

}  // namespace

bool ChangePlanner::IsSettled(SegmentId id, const SegmentFacts& facts) const {
  const auto is_healthy = [&](const ReplicaEntry& entry) {
    return facts.GetStore(entry.store).GetUsability() == Usability::kHealthy &&
           !parts_.monitor.IsDown(entry.store);
  };
  return context_.state.IsSettled(id) && !PlanConflictListing(context_.state, id) &&
         std::ranges::all_of(facts.segment.config.replicas, is_healthy);
}

ChangePlan ChangePlanner::PlanNextChange(SegmentId id, const SegmentFacts& facts,
                                         const ReconciliationState& segment_state) const {
  ChangePlan plan;
  if (!segment_state.needs_check) plan.kind = PlanUnsealedBypass(id, facts, plan);
  if (plan.kind != Kind::kNone) return plan;
  plan.kind = segment_state.needs_check || NeedsSeal(facts)
                  ? PlanSeal(id, facts, segment_state, plan)
                  : PlanAdjustment(id, facts, plan);
  return plan;
}

Kind ChangePlanner::PlanUnsealedBypass(SegmentId id, const SegmentFacts& facts,
                                       ChangePlan& plan) const {
  std::optional<SegmentConfig> config = RunRule(PlanBypass, facts, plan);
  const auto may_survive = [&](const ReplicaEntry& entry) {
    // After a power failure, a store that this leader has not seen may never start.
    const bool has_witness =
        parts_.monitor.IsUp(entry.store) || !facts.has_owner ||
        parts_.gateways.IsConnected(context_.state.disks.at(id.disk).record.owner(), id.disk);
    return entry.IsCurrent() && !HasLostSession(entry.store) && has_witness;
  };
  if (!config || std::ranges::none_of(config->replicas, may_survive)) return Kind::kNone;
  MarkCovered("metadata.planned_bypass");
  rules_.UpdateSpareSpace(id, facts, *config);
  plan.config = std::move(config);
  return Kind::kPlanned;
}

Kind ChangePlanner::PlanSeal(SegmentId id, const SegmentFacts& facts,
                             const ReconciliationState& segment_state, ChangePlan& plan) const {
  // An open proposal may be that of a readmission which has failed.
  if (facts.segment.proposal == 0 && IsReadmissible(facts)) return Kind::kReadmission;
  if (NeedsOwnerProbe(facts, segment_state) &&
      !context_.state.disks.at(id.disk).ListGateways().empty()) {
    return Kind::kOwnerProbe;
  }
  if (!MaySeal(facts, segment_state)) {
    // Status must not call the segment unavailable if it serves its owner.
    return facts.has_owner && !segment_state.owner_paths ? Kind::kStuck : Kind::kNone;
  }
  plan.needs_sweep = ShouldWaitForReplicas(facts) || RunRule(ShouldWaitForOwner, facts, plan);
  return plan.needs_sweep ? Kind::kNone : Kind::kSealed;
}

Kind ChangePlanner::PlanAdjustment(SegmentId id, const SegmentFacts& facts,
                                   ChangePlan& plan) const {
  for (const StoreId home : facts.homes) {
    const std::optional<Time> join_time = parts_.monitor.FindJoinTime(home, id.disk);
    if (join_time) plan.retry_time = std::min(*join_time, plan.retry_time.value_or(Time::max()));
  }
  SegmentFacts join_facts = facts;
  for (auto& [store, store_facts] : join_facts.stores) {
    if (store_facts.MayJoin() && (!rules_.HasDirectPath(store) || IsBypassUnconfirmed(id, store))) {
      store_facts.is_delayed = true;
      plan.needs_sweep = true;
    }
  }
  std::optional<SegmentConfig> config = PlanConflictListing(context_.state, id);
  if (!config) config = RunRule(PlanChange, join_facts, plan);
  if (!config) config = PlanRemirroringForOwner(facts);
  if (!config) config = facts.segment.config;
  rules_.UpdateSpareSpace(id, facts, *config);
  if (config == facts.segment.config) return Kind::kNone;
  // Such a rejoin ends the joint witness, so a seal must find out how far the writes have got.
  const auto ends_witness = [&](const ReplicaEntry& entry) {
    return entry.IsInWriteSet() && IsBypassUnconfirmed(id, entry.store);
  };
  if (std::ranges::any_of(config->replicas, ends_witness)) return Kind::kSealed;
  plan.config = std::move(config);
  return Kind::kPlanned;
}

bool ChangePlanner::HasLostSession(StoreId store) const {
  return parts_.monitor.IsUp(store) && parts_.servers.FindSession(store) == nullptr;
}

bool ChangePlanner::IsBypassUnconfirmed(SegmentId id, StoreId store) const {
  const DiskState& disk = context_.state.disks.at(id.disk);
  const SegmentConfig& config = disk.segments[id.index].config;
  const ReplicaEntry* bypassed = config.FindReplica(store);
  if (bypassed == nullptr || !bypassed->IsReplaced()) return false;
  const auto has_applied = [&](const auto* session) {
    return session != nullptr && session->applied_epoch >= bypassed->successor_epoch;
  };
  return !has_applied(parts_.gateways.FindSession(disk.record.owner(), id.disk)) &&
         std::ranges::none_of(config.replicas, [&](const ReplicaEntry& entry) {
           return entry.IsCurrent() && has_applied(parts_.servers.FindSession(entry.store));
         });
}

bool ChangePlanner::ShouldWaitForReplicas(const SegmentFacts& facts) const {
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
      has_starting_member =
          has_starting_member ||
          now - parts_.monitor.GetExclusions(entry.store).change_time < kMaxBootWait;
    }
  }
  return has_absent_member && has_starting_member;
}

bool ChangePlanner::NeedsOwnerProbe(const SegmentFacts& facts,
                                    const ReconciliationState& segment_state) const {
  if (segment_state.owner_paths) return false;
  bool reaches_all = true;
  bool reaches_current = false;
  bool reaches_copy = false;
  // Such a replica probably still serves the owner.
  bool has_isolated_current = false;
  bool reaches_any = parts_.monitor.IsUp(facts.homes[0]) || parts_.monitor.IsUp(facts.homes[1]);
  for (const ReplicaEntry& entry : facts.segment.config.replicas) {
    const bool has_path = rules_.HasDirectPath(entry.store);
    reaches_all = reaches_all && has_path;
    reaches_copy = reaches_copy || (has_path && entry.state != ReplicaState::kSpare);
    reaches_any = reaches_any || has_path;
    has_isolated_current |=
        entry.IsCurrent() &&
        parts_.monitor.GetExclusions(entry.store).Contains(ExclusionReason::kIsolated);
    reaches_current |= entry.IsCurrent() && has_path;
  }
  // A segment without any reachable store waits for RecordStuck.
  if (reaches_all || !reaches_any) return false;
  const bool may_serve = !reaches_copy || (has_isolated_current && !reaches_current);
  // A takeover seals at once, which ends the old owner's lease sooner.
  return (may_serve && !facts.ChangesGeneration()) || segment_state.has_relayed_store ||
         segment_state.retry_delay != Duration::zero();
}

}  // namespace petal
