#include "metadata/leader/reconfiguration/rule_runner.h"

#include <algorithm>
#include <utility>

#include "metadata/change_witness.h"
#include "metadata/rules/replica_set.h"

namespace petal {
namespace {

// Returns whether several replicas may be old images, and their last owner can tell. After a power
// loss of the whole site they must serve without it, but no host then remembers an earlier uptime.
bool AwaitsOwnerWitness(const LeaderContext& context, SegmentId id, const SegmentFacts& facts) {
  if (!facts.segment.config.has_owner || context.change_witness == nullptr) return false;
  int unproven_count = 0;
  bool has_outlasted_a_store = false;
  for (const ReplicaEntry& entry : facts.segment.config.replicas) {
    // An entry with incarnation 0 names no start of its store, and is no witness.
    if (entry.incarnation == 0 || facts.GetStore(entry.store).IsIntactSince(entry.incarnation))
      continue;
    has_outlasted_a_store |= context.change_witness->HasRunSince(entry.incarnation);
    ++unproven_count;
  }
  if (unproven_count < 2 || !has_outlasted_a_store) return false;
  const pb::GatewayRecord* owner = context.state.FindSegmentOwner(id);
  // A library client does not return.
  return owner != nullptr && !owner->uri_template().empty();
}

}  // namespace

RuleRunner::RuleRunner(LeaderContext& context, StoreMonitor& monitor, ServerSessions& servers,
                       GatewaySessions& gateways, FailureDetector& detector,
                       const AcceptedLosses& losses, CopyLimiter& copy_limiter,
                       const ReconciliationStates& states, std::function<void()> on_space_wait)
    : context_(context),
      monitor_(monitor),
      servers_(servers),
      gateways_(gateways),
      detector_(detector),
      losses_(losses),
      copy_limiter_(copy_limiter),
      states_(states),
      on_space_wait_(std::move(on_space_wait)) {}

bool RuleRunner::HasDirectPath(StoreId store) const {
  return servers_.FindSession(store) != nullptr && !detector_.IsUnreachable(store);
}

bool RuleRunner::MayServeOwner(SegmentId id, StoreId store) const {
  const GlobalState& state = context_.state;
  if (!monitor_.GetExclusions(store).Contains(ExclusionReason::kIsolated) ||
      state.FindSegment(id) == nullptr || state.stores.at(store).record.is_expelled()) {
    return false;
  }
  const SegmentConfig& config = state.FindSegment(id)->config;
  const pb::DiskRecord& disk = state.disks.at(id.disk).record;
  const ReplicaEntry* own = config.FindReplica(store);
  return own != nullptr && own->IsCurrent() && config.has_owner &&
         config.generation == disk.generation() && gateways_.IsConnected(disk.owner(), id.disk) &&
         std::ranges::any_of(config.replicas, [&](const ReplicaEntry& entry) {
           return entry.IsCurrent() && !monitor_.IsDown(entry.store);
         });
}

StoreFacts RuleRunner::GetStoreFacts(SegmentId id, StoreId store) const {
  // A change in progress may still name a store of a deleted disk that has since been removed.
  if (!context_.state.store_boots.contains(store)) return {.liveness = Liveness::kDown};
  StoreFacts facts = monitor_.GetFacts(store, id);
  spares_.AdjustForLackOfSpace(id, store, facts);
  if (MayServeOwner(id, store)) facts.liveness = Liveness::kUnknown;
  const auto segment_state = states_.find(id);
  if (segment_state == states_.end()) return facts;
  if (const auto& paths = segment_state->second.owner_paths;
      paths && paths->contains(store) && !HasDirectPath(store)) {
    facts.is_relayed = paths->at(store);
    facts.liveness = facts.is_relayed ? Liveness::kUp : Liveness::kDown;
    facts.is_avoided = true;
    facts.is_straggler = false;
  }
  const SegmentRecord* segment = context_.state.FindSegment(id);
  if (segment == nullptr) return facts;
  const auto synced = segment_state->second.synced.find(store);
  if (synced != segment_state->second.synced.end() &&
      synced->second.incarnation == facts.incarnation &&
      synced->second.generation == segment->config.generation) {
    facts.synced_join_epoch = synced->second.join_epoch;
  }
  return facts;
}

std::optional<SegmentFacts> RuleRunner::GetFacts(SegmentId id) const {
  const GlobalState& state = context_.state;
  const SegmentRecord* segment = state.FindSegment(id);
  if (segment == nullptr) return std::nullopt;
  const pb::DiskRecord& disk = state.disks.at(id.disk).record;
  const auto segment_state = states_.find(id);
  SegmentFacts facts{
      .segment = *segment,
      .generation = disk.generation(),
      .has_owner = !disk.owner().empty(),
      .accepts_data_loss = losses_.CoversSegment(id),
      .copy_count = state.disks.at(id.disk).GetCopyCount(),
      .homes = state.GetHomes(id),
      .is_owner_absent = !disk.owner().empty() && !gateways_.IsConnected(disk.owner(), id.disk) &&
                         !gateways_.MayStillRegister(disk.owner(), id.disk),
      .is_config_confirmed = segment_state != states_.end() &&
                             segment_state->second.owner_epoch == segment->config.epoch};
  for (const ReplicaEntry& entry : segment->config.replicas) AddStore(id, entry.store, facts);
  for (const StoreId home : facts.homes) AddStore(id, home, facts);
  facts.awaits_owner_witness = AwaitsOwnerWitness(context_, id, facts);
  return facts;
}

StoreFacts RuleRunner::CollectStoreFacts(SegmentId id, const SegmentFacts& segment,
                                         StoreId store) const {
  StoreFacts facts = GetStoreFacts(id, store);
  const auto planned = context_.placement.stores.find(store);
  if (planned == context_.placement.stores.end()) {
    facts.is_leaving = facts.is_given_up = true;
    return facts;
  }
  facts.is_leaving = planned->second.is_leaving;
  facts.is_remirroring_held =
      !context_.held_servers || context_.held_servers->contains(facts.server);
  const SpaceLedger& space = context_.space;
  facts.is_out_of_space = space.IsOutOfSpace(store);
  facts.has_space_for_reservations = space.HasSpaceForReservations(store);
  if (segment.IsHome(store) && segment.segment.config.FindReplica(store) == nullptr) {
    facts.has_space_for_copy = space.HasSpaceForCopy(id, store);
    facts.has_space_for_replacement = space.HasSpaceForReplacement(id, store);
    facts.is_below_copy_limit = copy_limiter_.IsBelowLimit(id, store);
  }
  facts.undamaged_incarnation =
      context_.damage.FindUndamagedIncarnation(id, store, segment.accepts_data_loss);
  facts.has_conflict = context_.damage.HasConflict(id, store);
  facts.is_given_up = losses_.IsReplicaGivenUp(id, store);
  return facts;
}

void RuleRunner::AddStore(SegmentId id, StoreId store, SegmentFacts& facts) const {
  if (std::ranges::count(facts.stores, store, &std::pair<StoreId, StoreFacts>::first) != 0) return;
  facts.stores.emplace_back(store, CollectStoreFacts(id, facts, store));
}

void RuleRunner::UpdateStores(SegmentId id, SegmentFacts& facts) const {
  for (auto& [store, store_facts] : facts.stores) store_facts = CollectStoreFacts(id, facts, store);
  // A store may have registered as unproven. The wait does not end here, because `facts.segment`
  // lacks the watermarks that a restarted owner has reported since.
  if (context_.state.FindSegment(id) != nullptr && AwaitsOwnerWitness(context_, id, facts))
    facts.awaits_owner_witness = true;
}

StoreId RuleRunner::ChooseCandidate(SegmentId id, const SegmentConfig& config) {
  const auto may_join = [&](StoreId store) { return GetStoreFacts(id, store).MayJoin(); };
  // For PlanTailListing: a server before 0.7.0 cannot copy a tail.
  const bool precedes_takeover =
      config.generation != context_.state.disks.at(id.disk).record.generation();
  const FeatureLevel needed_level = precedes_takeover ? kFeatureLevelV07 : kMinFeatureLevel;
  const StoreId spare = spares_.ChooseSpare(id, config, [&](StoreId store) {
    return may_join(store) && HasDirectPath(store) &&
           servers_.FindSession(store)->channel->GetPeer().feature_level() >= needed_level &&
           !detector_.IsSuspected(context_.state.GetAddress(store));
  });
  // A suspected store is probably alive, and without a spare writes would get one copy.
  return spare != 0 ? spare : spares_.ChooseSpare(id, config, may_join);
}

bool RuleRunner::AddCandidate(SegmentId id, const SegmentConfig& config, SegmentFacts& facts) {
  StoreId candidate = ChooseCandidate(id, config);
  const auto may_be_reused = [&](const ReplicaEntry& entry) {
    return MayBeReused(facts, config, entry);
  };
  if (candidate == 0 && std::ranges::any_of(config.replicas, may_be_reused)) {
    SegmentConfig others = config;
    others.replicas.erase(std::ranges::remove_if(others.replicas, may_be_reused).begin(),
                          others.replicas.end());
    candidate = ChooseCandidate(id, others);
  }
  if (candidate == 0 || std::ranges::count(facts.candidates, candidate) != 0) return false;
  facts.candidates.push_back(candidate);
  AddStore(id, candidate, facts);
  return true;
}

void RuleRunner::ExecuteActions(SegmentId id, const RuleActions& actions) {
  for (const StoreId home : actions.reserved_homes) context_.space.ReserveReplacement(id, home);
  for (const StoreId home : actions.limited_homes) copy_limiter_.RecordCopy(id, home);
  for (const StoreId home : actions.waiting_homes) copy_limiter_.AddWaitingSegment(id, home);
  if (actions.waits_for_space) on_space_wait_();
}

void RuleRunner::UpdateSpareSpace(SegmentId id, SegmentFacts facts, SegmentConfig& config) const {
  for (const ReplicaEntry& entry : config.replicas) AddStore(id, entry.store, facts);
  config.lacks_spare_space = LacksSpareSpace(
      context_, facts, config, [&](StoreId store) { return GetStoreFacts(id, store); });
}

}  // namespace petal
