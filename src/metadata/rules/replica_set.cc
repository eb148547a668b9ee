#include "metadata/rules/replica_set.h"

namespace petal {

bool MayHoldLastCopy(const SegmentFacts& facts, const SegmentConfig& config, StoreId id) {
  const auto may_need_block = [&](const ReplicaEntry& entry) {
    return entry.IsCurrent() && entry.store != id &&
           facts.GetStore(entry.store).undamaged_incarnation != entry.incarnation;
  };
  const StoreFacts& store = facts.GetStore(id);
  return !store.is_given_up &&
         (store.has_conflict || std::ranges::any_of(config.replicas, may_need_block));
}

bool HasTwoCurrentCopies(const SegmentFacts& facts, const SegmentConfig& config) {
  return CountServers(facts, config, &ReplicaEntry::IsCurrent) >= 2;
}

size_t CountRunningCopies(const SegmentFacts& facts, const SegmentConfig& config) {
  return CountServers(facts, config, [&](const ReplicaEntry& entry) {
    if (!entry.IsCurrent()) return false;
    const StoreFacts& store = facts.GetStore(entry.store);
    return store.liveness == Liveness::kUp && store.incarnation == entry.incarnation;
  });
}

bool ReserveReplacement(const SegmentFacts& facts, StoreId home, RuleActions& actions) {
  if (!facts.GetStore(home).has_space_for_replacement) {
    actions.waits_for_space = true;
    return false;
  }
  actions.reserved_homes.push_back(home);
  return true;
}

ReplicaEntry& JoinWriteSet(const SegmentFacts& facts, StoreId store, ReplicaState state,
                           SegmentConfig& config) {
  auto* entry = std::ranges::find(config.replicas, store, &ReplicaEntry::store);
  if (entry == config.replicas.end()) entry = &config.replicas.emplace_back();
  return *entry = {store, state, facts.GetStore(store).incarnation, kNewJoinEpoch};
}

void AddReturnedSources(const SegmentFacts& facts, bool may_delay, SegmentConfig& config) {
  if (CountServers(facts, config, &ReplicaEntry::IsCurrent) >= config.copy_count) return;
  for (const ReplicaEntry& entry : config.replicas) {
    if (entry.IsInWriteSet() || facts.IsHome(entry.store) || entry.incarnation == 0) continue;
    const StoreFacts& store = facts.GetStore(entry.store);
    if (!store.MayJoin() || (store.is_delayed && may_delay)) continue;
    JoinWriteSet(facts, entry.store, ReplicaState::kSyncing, config);
  }
}

void DropSurplusReplicas(const SegmentFacts& facts, SegmentConfig& config) {
  if (CountRunningCopies(facts, config) < facts.copy_count) return;
  const bool are_homes_current =
      std::all_of(facts.homes.begin(), facts.homes.end(), [&](StoreId home) {
        const ReplicaEntry* entry = config.FindReplica(home);
        return entry != nullptr && entry->IsCurrent();
      });
  const SegmentConfig old_config = config;
  for (const ReplicaEntry& old_entry : old_config.replicas) {
    const StoreId store = old_entry.store;
    if (facts.IsHome(store) || (old_entry.IsCurrent() && !are_homes_current)) continue;
    if (!MayHoldLastCopy(facts, old_config, store)) {
      SegmentConfig reduced = config;
      reduced.replicas.erase(reduced.FindReplica(store));
      if (CountRunningCopies(facts, reduced) >= facts.copy_count) config = std::move(reduced);
      continue;
    }
    // After a restart, the new view makes the others ask for their blocks, at its new address.
    ReplicaEntry& entry = *std::ranges::find(config.replicas, store, &ReplicaEntry::store);
    const Epoch incarnation = facts.GetStore(store).incarnation;
    if (!entry.IsInWriteSet() && entry.incarnation != incarnation) {
      entry.incarnation = incarnation;
      // That hides a rollback, so the replica stops being a joint witness.
      entry = MakeOfflineEntry(entry);
    }
  }
}

StoreId ChooseAdditionalStore(const SegmentFacts& facts, const SegmentConfig& config,
                              RuleActions& actions) {
  for (const StoreId candidate : facts.candidates) {
    const auto excludes_candidate = [&](const ReplicaEntry& entry) {
      if (entry.store == candidate) return !MayBeReused(facts, config, entry);
      return entry.IsInWriteSet() &&
             facts.GetStore(entry.store).server == facts.GetStore(candidate).server;
    };
    if (std::ranges::none_of(config.replicas, excludes_candidate)) return candidate;
  }
  if (!actions.candidate_request) actions.candidate_request = config;
  return 0;
}

void JoinAsAdditionalMember(const SegmentFacts& facts, StoreId store, ReplicaState state,
                            SegmentConfig& config) {
  // The store may have missed the view that dropped an earlier replica.
  const bool is_new = config.FindReplica(store) == nullptr;
  JoinWriteSet(facts, store, state, config).is_new_replica = is_new;
}

bool MayBeReused(const SegmentFacts& facts, const SegmentConfig& config,
                 const ReplicaEntry& entry) {
  return !entry.IsInWriteSet() && !facts.IsHome(entry.store) &&
         !HasTwoCopiesOfNewWrites(facts, config);
}

}  // namespace petal
