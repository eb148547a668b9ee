#include "metadata/rules/segment_rules.h"

#include <algorithm>

#include "base/coverage.h"
#include "metadata/rules/replica_set.h"
#include "metadata/rules/three_copy_rules.h"

namespace petal {
namespace {

// Bounds the former spares that a config keeps.
constexpr size_t kMaxKeptReplicaCount = 12;
constexpr ptrdiff_t kMaxGenerationEndCount = 32;

// Returns whether the replicas that satisfy `predicate` are on at least two servers.
template <typename Predicate>
bool SpansTwoServers(const SegmentFacts& facts, const SegmentConfig& config, Predicate predicate) {
  return CountServers(facts, config, predicate) >= 2;
}

// Returns whether a replica that was current is offline in `config`.
bool HasReplicaJustLeft(const SegmentFacts& facts, const SegmentConfig& config) {
  return std::ranges::any_of(facts.segment.config.replicas, [&](const ReplicaEntry& old_entry) {
    const ReplicaEntry* entry = config.FindReplica(old_entry.store);
    return old_entry.IsCurrent() && entry != nullptr && !entry->IsInWriteSet();
  });
}

bool HasCoveringSpare(const SegmentConfig& config) {
  return config.is_covered &&
         std::ranges::count(config.replicas, ReplicaState::kSpare, &ReplicaEntry::state) != 0;
}

// Returns whether the segment would stay available if its one current replica failed now.
bool ToleratesFailure(const SegmentFacts& facts, const SegmentConfig& config) {
  return !config.has_owner || HasCoveringSpare(config) || HasReplicaJustLeft(facts, config) ||
         SpansTwoServers(facts, config, &ReplicaEntry::IsCurrent);
}

bool MayStartCopy(const SegmentFacts& facts, const SegmentConfig& config, StoreId home) {
  if (HasCoveringSpare(config) && !facts.admit_copy(home)) return false;
  // A move that stopped halfway would hold space that a second copy may need.
  if (SpansTwoServers(facts, config, &ReplicaEntry::IsCurrent))
    return facts.reserve_replacement(home);
  return config.GetExtraReplicas().empty() ||
         !SpansTwoServers(facts, config, &ReplicaEntry::IsInWriteSet) ||
         facts.reserve_replacement(home);
}

// A spare that has become a home stops covering when it copies, so it waits until the replica that
// it covers is current again or is not expected back.
bool MustKeepCovering(const SegmentFacts& facts, const SegmentConfig& config) {
  return config.is_covered && !SpansTwoServers(facts, config, &ReplicaEntry::IsCurrent) &&
         std::ranges::any_of(config.replicas, [&](const ReplicaEntry& entry) {
           return !entry.IsCurrent() && !config.IsExtraReplica(entry.store) &&
                  !facts.IsHome(entry.store) && !facts.is_leaving(entry.store);
         });
}

void AddHomes(const SegmentFacts& facts, SegmentConfig& config, bool may_delay) {
  for (const StoreId home : facts.homes) {
    auto* entry = std::find_if(config.replicas.begin(), config.replicas.end(),
                               [&](const ReplicaEntry& each) { return each.store == home; });
    const bool is_listed = entry != config.replicas.end();
    if (is_listed && entry->state == ReplicaState::kSpare && !MustKeepCovering(facts, config)) {
      entry->state = ReplicaState::kSyncing;
    }
    if (is_listed && entry->IsInWriteSet()) continue;
    const StoreFacts store = facts.get_store(home);
    if (!store.MayJoin() || (store.is_delayed && may_delay)) continue;
    if (!is_listed && !MayStartCopy(facts, config, home)) continue;
    JoinWriteSet(facts, home, ReplicaState::kSyncing, config);
  }
}

void AddSpare(const SegmentFacts& facts, SegmentConfig& config) {
  const StoreId spare = ChooseAdditionalStore(facts, config);
  if (spare == 0) return;
  auto* entry = std::ranges::find(config.replicas, spare, &ReplicaEntry::store);
  const bool is_new = entry == config.replicas.end();
  config.is_covered = is_new && HasReplicaJustLeft(facts, config);
  if (is_new) entry = &config.replicas.emplace_back();
  // A returned replica can cover no other one, and already has the space for a copy.
  const ReplicaState state = entry->IsReturned() ? ReplicaState::kSyncing : ReplicaState::kSpare;
  *entry = {spare, state, facts.get_store(spare).incarnation, kNewJoinEpoch};
  // The store may have missed the view that dropped an earlier replica.
  entry->is_new_spare = is_new;
}

// Only two current replicas free a spare, so the copies to two devices could each wait for the
// space of a spare that the other is to replace. The spare then copies into its own reservation.
void StartCopyToSpare(const SegmentFacts& facts, SegmentConfig& config) {
  auto* spare = std::ranges::find(config.replicas, ReplicaState::kSpare, &ReplicaEntry::state);
  const auto is_blocked = [&](StoreId home) {
    const ReplicaEntry* entry = config.FindReplica(home);
    return entry == nullptr ? !facts.has_space_for_copy(home)
                            : entry->state == ReplicaState::kSyncing && facts.is_out_of_space(home);
  };
  const auto is_expelled = [&](const ReplicaEntry& entry) {
    return !entry.IsInWriteSet() && !config.IsExtraReplica(entry.store) &&
           facts.is_leaving(entry.store);
  };
  if (spare == config.replicas.end() || config.lacks_spare_space ||
      std::ranges::none_of(config.replicas, is_expelled) ||
      std::ranges::none_of(facts.homes, is_blocked)) {
    return;
  }
  MarkCovered("metadata.copy_to_spare");
  spare->state = ReplicaState::kSyncing;
}

// Returns whether a spare has just left during a sync. The syncing replica forgets its run if it is
// bypassed again, so only another spare keeps the following writes available to a merge.
bool NeedsSuccessorSpare(const SegmentFacts& facts, const SegmentConfig& config) {
  const auto has_spare_left = [&](const ReplicaEntry& old_entry) {
    const ReplicaEntry* entry = config.FindReplica(old_entry.store);
    return old_entry.state == ReplicaState::kSpare && entry != nullptr && !entry->IsInWriteSet();
  };
  return !facts.is_owner_absent &&
         std::ranges::any_of(facts.segment.config.replicas, has_spare_left) &&
         !SpansTwoServers(facts, config, &ReplicaEntry::IsCurrent);
}

void AdjustSpare(const SegmentFacts& facts, SegmentConfig& config) {
  if (config.has_owner &&
      (!HasTwoCopiesOfNewWrites(facts, config) || NeedsSuccessorSpare(facts, config))) {
    AddSpare(facts, config);
    if (!HasTwoCopiesOfNewWrites(facts, config)) AddHomes(facts, config, /*may_delay=*/false);
  }
  auto* spare =
      std::find_if(config.replicas.begin(), config.replicas.end(),
                   [](const ReplicaEntry& entry) { return entry.state == ReplicaState::kSpare; });
  if (spare == config.replicas.end()) {
    config.is_covered = false;
  } else if (!config.is_covered &&
             (facts.get_store(facts.homes[0]).is_long_down ||
              facts.get_store(facts.homes[1]).is_long_down) &&
             facts.may_copy_to_spare(config, spare->store)) {
    spare->state = ReplicaState::kSyncing;
  }
}

void AdjustTwoCopyReplicas(const SegmentFacts& facts, SegmentConfig& config) {
  AddHomes(facts, config, /*may_delay=*/ToleratesFailure(facts, config));
  AddReturnedSources(facts, /*may_delay=*/ToleratesFailure(facts, config), config);
  DropSurplusReplicas(facts, config);
  StartCopyToSpare(facts, config);
  AdjustSpare(facts, config);
}

// A replica whose run ends stays in the present generation, or at the base if it never entered it.
void UpdateGenerationEnds(const SegmentFacts& facts, SegmentConfig& config) {
  std::vector<Version>& ends = config.generation_ends;
  if (std::ranges::all_of(config.replicas, &ReplicaEntry::IsCurrent) &&
      !config.HasMergingReplica()) {
    return ends.clear();
  }
  const SegmentConfig& old_config = facts.segment.config;
  const auto may_end_run = [&](const ReplicaEntry& old_entry) {
    const ReplicaEntry* entry = config.FindReplica(old_entry.store);
    return old_entry.IsInWriteSet() && entry != nullptr &&
           (!entry->IsInWriteSet() || entry->join_epoch == kNewJoinEpoch);
  };
  if (std::ranges::any_of(old_config.replicas, may_end_run)) {
    for (const Version end : {old_config.base, old_config.GetStartVersion()}) {
      if (end.generation > (ends.empty() ? 0 : ends.back().generation)) ends.push_back(end);
    }
  }
  if (!ends.empty() && ends.back().generation == config.base.generation) ends.back() = config.base;
  // The replica that left first needs the oldest entries.
  while (std::ssize(ends) > kMaxGenerationEndCount) {
    ends.erase(ends.begin() + kMaxGenerationEndCount / 2);
  }
}

}  // namespace

bool HasTwoCopiesOfNewWrites(const SegmentFacts& facts, const SegmentConfig& config) {
  return SpansTwoServers(facts, config, &ReplicaEntry::IsInWriteSet);
}

bool DropsLastWitness(const SegmentFacts& facts, const SegmentConfig& config) {
  const SegmentConfig& old_config = facts.segment.config;
  const auto may_stay = [&](const ReplicaEntry& old_entry) {
    const ReplicaEntry* entry = config.FindReplica(old_entry.store);
    if (entry != nullptr && entry->IsInWriteSet()) {
      return old_entry.IsInWriteSet() && entry->incarnation == old_entry.incarnation;
    }
    return !old_entry.IsInWriteSet() || !facts.is_leaving(old_entry.store);
  };
  return facts.is_owner_absent && !facts.ChangesGeneration() && !old_config.HasMergingReplica() &&
         HasTwoCopiesOfNewWrites(facts, old_config) && !HasTwoCopiesOfNewWrites(facts, config) &&
         std::ranges::all_of(old_config.replicas, may_stay);
}

bool NeedsSeal(const SegmentFacts& facts) {
  const SegmentConfig& config = facts.segment.config;
  if (facts.segment.proposal != 0 || facts.ChangesGeneration()) return true;
  const bool has_preferred_current =
      std::any_of(config.replicas.begin(), config.replicas.end(), [&](const ReplicaEntry& entry) {
        return entry.IsCurrent() && !facts.get_store(entry.store).MustLeave();
      });
  return std::any_of(
      config.replicas.begin(), config.replicas.end(), [&](const ReplicaEntry& entry) {
        // A rejoin ends a joint witness, which the sealed_version replaces.
        if (!entry.IsInWriteSet()) {
          return facts.is_owner_absent && entry.join_epoch != 0 &&
                 facts.get_store(entry.store).MayJoin();
        }
        const StoreFacts store = facts.get_store(entry.store);
        const bool is_needed = entry.IsCurrent() && !entry.IsMerging() && !has_preferred_current;
        return store.liveness == Liveness::kDown || store.incarnation != entry.incarnation ||
               (store.MustLeave() && !is_needed);
      });
}

bool IsKeptOffline(const SegmentFacts& facts, const ReplicaEntry& entry) {
  if (entry.IsCurrent() || !entry.IsInWriteSet()) return true;
  if (entry.state == ReplicaState::kSyncing && facts.IsHome(entry.store)) return true;
  return facts.segment.config.replicas.size() <= kMaxKeptReplicaCount;
}

ReplicaEntry MakeOfflineEntry(const ReplicaEntry& entry) {
  if (entry.IsReturned()) return entry;
  const bool is_spare = entry.state == ReplicaState::kSpare;
  return {entry.store, ReplicaState::kOffline, is_spare ? 0 : entry.incarnation};
}

void AdjustReplicas(const SegmentFacts& facts, SegmentConfig& config) {
  // The spare must stay. A bypassed replica that rejoined would skip writes, and could then no
  // longer close the gap if the spare failed.
  if (!config.HasMergingReplica()) {
    config.copy_count = facts.homes.size();
    if (config.copy_count == kMinCopyCount) {
      AdjustTwoCopyReplicas(facts, config);
    } else {
      AdjustThreeCopyReplicas(facts, config);
    }
  }
  UpdateGenerationEnds(facts, config);
}

std::optional<SegmentConfig> PlanChange(const SegmentFacts& facts) {
  SegmentConfig config = facts.segment.config;
  for (ReplicaEntry& entry : config.replicas) {
    if (entry.IsInWriteSet() && entry.join_epoch != 0 &&
        facts.get_store(entry.store).synced_join_epoch == entry.join_epoch) {
      entry = {entry.store, ReplicaState::kCurrent, entry.incarnation};
    }
    // The new view has the address at which the merging replica can revert abandoned writes.
    if (!entry.IsInWriteSet() && entry.incarnation != 0 &&
        facts.segment.config.HasMergingReplica()) {
      entry.incarnation = std::max(entry.incarnation, facts.get_store(entry.store).move_epoch);
    }
  }
  AdjustReplicas(facts, config);
  if (config == facts.segment.config) return std::nullopt;
  return config;
}

}  // namespace petal
