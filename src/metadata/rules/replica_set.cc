#include "metadata/rules/replica_set.h"

namespace petal {

ReplicaEntry& JoinWriteSet(const SegmentFacts& facts, StoreId store, ReplicaState state,
                           SegmentConfig& config) {
  auto* entry = std::ranges::find(config.replicas, store, &ReplicaEntry::store);
  if (entry == config.replicas.end()) entry = &config.replicas.emplace_back();
  return *entry = {store, state, facts.get_store(store).incarnation, kNewJoinEpoch};
}

void AddReturnedSources(const SegmentFacts& facts, bool may_delay, SegmentConfig& config) {
  if (CountServers(facts, config, &ReplicaEntry::IsCurrent) >= config.copy_count) return;
  for (const ReplicaEntry& entry : config.replicas) {
    if (entry.IsInWriteSet() || facts.IsHome(entry.store) || entry.incarnation == 0) continue;
    const StoreFacts store = facts.get_store(entry.store);
    if (!store.MayJoin() || (store.is_delayed && may_delay)) continue;
    JoinWriteSet(facts, entry.store, ReplicaState::kSyncing, config);
  }
}

void DropSurplusReplicas(const SegmentFacts& facts, SegmentConfig& config) {
  if (CountServers(facts, config, &ReplicaEntry::IsCurrent) < config.copy_count) return;
  const bool are_homes_current =
      std::all_of(facts.homes.begin(), facts.homes.end(), [&](StoreId home) {
        const ReplicaEntry* entry = config.FindReplica(home);
        return entry != nullptr && entry->IsCurrent();
      });
  const auto is_surplus = [&](const ReplicaEntry& entry) {
    return !facts.IsHome(entry.store) && (are_homes_current || !entry.IsCurrent());
  };
  decltype(config.replicas) kept;
  for (ReplicaEntry entry : config.replicas) {
    if (is_surplus(entry)) {
      if (!facts.may_hold_last_copy(config, entry.store)) continue;
      // After a restart, the new view makes the others ask for their blocks, at its new address.
      const Epoch incarnation = facts.get_store(entry.store).incarnation;
      if (!entry.IsInWriteSet() && entry.incarnation != incarnation) {
        entry.incarnation = incarnation;
        // That hides a rollback, so the replica stops being a joint witness.
        entry.join_epoch = 0;
      }
    }
    kept.push_back(entry);
  }
  config.replicas = std::move(kept);
}

StoreId ChooseAdditionalStore(const SegmentFacts& facts, const SegmentConfig& config) {
  StoreId spare = facts.choose_spare(config);
  const auto is_former_spare = [&](const ReplicaEntry& entry) {
    return !entry.IsInWriteSet() && !facts.IsHome(entry.store);
  };
  if (spare == 0 && !HasTwoCopiesOfNewWrites(facts, config) &&
      std::ranges::any_of(config.replicas, is_former_spare)) {
    SegmentConfig others = config;
    others.replicas.erase(std::ranges::remove_if(others.replicas, is_former_spare).begin(),
                          others.replicas.end());
    spare = facts.choose_spare(others);
  }
  return spare;
}

}  // namespace petal
