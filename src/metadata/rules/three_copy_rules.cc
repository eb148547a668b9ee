#include "metadata/rules/three_copy_rules.h"

#include <algorithm>

#include "base/coverage.h"
#include "metadata/rules/replica_set.h"

namespace petal {
namespace {

void ConvertSpares(SegmentConfig& config) {
  config.is_covered = false;
  for (ReplicaEntry& entry : config.replicas) {
    if (entry.state != ReplicaState::kSpare) continue;
    MarkCovered("metadata.spare_converted");
    entry.state = ReplicaState::kSyncing;
  }
}

// With `has_two_copies`, a home waits for the end of its delay and for the space of its whole copy.
void AddThreeCopyHomes(const SegmentFacts& facts, bool has_two_copies, SegmentConfig& config,
                       RuleActions& actions) {
  for (const StoreId home : facts.homes) {
    const ReplicaEntry* entry = config.FindReplica(home);
    const StoreFacts& store = facts.GetStore(home);
    if ((entry != nullptr && entry->IsInWriteSet()) || !store.MayJoin()) continue;
    if (has_two_copies && store.is_delayed) continue;
    const bool is_replacement = entry == nullptr && HasTwoCopiesOfNewWrites(facts, config);
    if (is_replacement && !ReserveReplacement(facts, home, actions)) continue;
    JoinWriteSet(facts, home, ReplicaState::kSyncing, config);
  }
}

bool NeedsSubstitute(const SegmentFacts& facts, const SegmentConfig& config) {
  const size_t server_count = CountServers(facts, config, &ReplicaEntry::IsInWriteSet);
  if (server_count >= config.copy_count) return false;
  if (server_count < kMinCopyCount && config.has_owner) return true;
  if (facts.homes.size() < config.copy_count) return true;
  return std::ranges::any_of(facts.homes, [&](StoreId home) {
    const StoreFacts& store = facts.GetStore(home);
    // The planner replaces a home that is down, but not one that only this segment cannot use.
    const bool keeps_slot = store.liveness == Liveness::kUp && !store.is_straggler;
    return store.is_long_unreachable ||
           (store.is_long_down && (keeps_slot || server_count < kMinCopyCount));
  });
}

// Returns whether `store` is a substitute of the active config that is still copying. A seal clears
// is_new_replica. With `includes_extra_replicas`, the index of the entry suffices, which also
// selects a substitute that has been current and is in a delta sync.
bool IsIncompleteSubstitute(const SegmentFacts& facts, StoreId store,
                            bool includes_extra_replicas) {
  const SegmentConfig& config = facts.segment.config;
  const ReplicaEntry* entry = config.FindReplica(store);
  return entry != nullptr && entry->state == ReplicaState::kSyncing && !facts.IsHome(store) &&
         (entry->is_new_replica || (includes_extra_replicas && config.IsExtraReplica(store)));
}

// Such a substitute does not rejoin, like a former spare. That would end the run which a merge
// needs.
void RetireBypassedSubstitutes(const SegmentFacts& facts, SegmentConfig& config) {
  // Beside two current copies, a delta sync that restores the third matters more than a merge.
  const bool includes_extra_replicas = !HasTwoCurrentCopies(facts, config);
  for (ReplicaEntry& entry : config.replicas) {
    if (!entry.IsInWriteSet() &&
        IsIncompleteSubstitute(facts, entry.store, includes_extra_replicas))
      entry.incarnation = 0;
  }
}

// Once a second home is back, the segment has one failure, which starts no copy.
void DropUnneededSubstitute(const SegmentFacts& facts, SegmentConfig& config) {
  const auto* substitute = std::ranges::find_if(config.replicas, [&](const ReplicaEntry& entry) {
    return entry.state == ReplicaState::kSyncing &&
           IsIncompleteSubstitute(facts, entry.store, /*includes_extra_replicas=*/true);
  });
  if (substitute == config.replicas.end() || CountRunningCopies(facts, config) < kMinCopyCount ||
      MayHoldLastCopy(facts, config, substitute->store)) {
    return;
  }
  SegmentConfig reduced = config;
  reduced.replicas.erase(reduced.FindReplica(substitute->store));
  // Beside a home that is catching up, DropSurplusReplicas drops it.
  const bool has_absent_home =
      CountServers(facts, reduced, &ReplicaEntry::IsInWriteSet) < config.copy_count;
  if (has_absent_home && !NeedsSubstitute(facts, reduced)) config = std::move(reduced);
}

void AddSubstitute(const SegmentFacts& facts, SegmentConfig& config, RuleActions& actions) {
  const StoreId substitute = ChooseAdditionalStore(facts, config, actions);
  if (substitute == 0) return;
  MarkCovered("metadata.substitute");
  JoinAsAdditionalMember(facts, substitute, ReplicaState::kSyncing, config);
}

}  // namespace

void AdjustThreeCopyReplicas(const SegmentFacts& facts, SegmentConfig& config,
                             RuleActions& actions) {
  ConvertSpares(config);
  RetireBypassedSubstitutes(facts, config);
  const bool has_two_copies = HasTwoCurrentCopies(facts, config);
  AddThreeCopyHomes(facts, has_two_copies, config, actions);
  AddReturnedSources(facts, /*may_delay=*/has_two_copies, config);
  DropSurplusReplicas(facts, config);
  DropUnneededSubstitute(facts, config);
  if (NeedsSubstitute(facts, config)) AddSubstitute(facts, config, actions);
}

}  // namespace petal
