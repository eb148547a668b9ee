#include "metadata/rules/segment_rules.h"

#include <algorithm>

#include "metadata/rules/replica_set.h"
#include "metadata/rules/three_copy_rules.h"
#include "metadata/rules/two_copy_rules.h"

namespace petal {
namespace {

// Bounds the former spares that a config keeps.
constexpr size_t kMaxKeptReplicaCount = 12;
constexpr ptrdiff_t kMaxGenerationEndCount = 32;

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
  return CountServers(facts, config, &ReplicaEntry::IsInWriteSet) >= 2;
}

bool DropsLastWitness(const SegmentFacts& facts, const SegmentConfig& config) {
  const SegmentConfig& old_config = facts.segment.config;
  const auto may_stay = [&](const ReplicaEntry& old_entry) {
    const ReplicaEntry* entry = config.FindReplica(old_entry.store);
    if (entry != nullptr && entry->IsInWriteSet()) {
      return old_entry.IsInWriteSet() && entry->incarnation == old_entry.incarnation;
    }
    return !old_entry.IsInWriteSet() || !facts.GetStore(old_entry.store).is_leaving;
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
        return entry.IsCurrent() && !facts.GetStore(entry.store).MustLeave();
      });
  return std::any_of(
      config.replicas.begin(), config.replicas.end(), [&](const ReplicaEntry& entry) {
        // A rejoin ends a joint witness, which the sealed_version replaces.
        if (!entry.IsInWriteSet()) {
          return facts.is_owner_absent && entry.IsReplaced() &&
                 facts.GetStore(entry.store).MayJoin();
        }
        const StoreFacts& store = facts.GetStore(entry.store);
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

void AdjustReplicas(const SegmentFacts& facts, SegmentConfig& config, RuleActions& actions) {
  // The spare must stay. A bypassed replica that rejoined would skip writes, and could then no
  // longer close the gap if the spare failed.
  if (!config.HasMergingReplica()) {
    config.copy_count = facts.copy_count;
    if (config.copy_count == kMinCopyCount) {
      AdjustTwoCopyReplicas(facts, config, actions);
    } else {
      AdjustThreeCopyReplicas(facts, config, actions);
    }
  }
  UpdateGenerationEnds(facts, config);
}

std::optional<SegmentConfig> PlanChange(const SegmentFacts& facts, RuleActions& actions) {
  SegmentConfig config = facts.segment.config;
  for (ReplicaEntry& entry : config.replicas) {
    if (entry.IsInWriteSet() && entry.join_epoch != 0 &&
        facts.GetStore(entry.store).synced_join_epoch == entry.join_epoch) {
      entry = {entry.store, ReplicaState::kCurrent, entry.incarnation};
    }
    // The new view has the address at which the merging replica can revert abandoned writes.
    if (!entry.IsInWriteSet() && entry.incarnation != 0 &&
        facts.segment.config.HasMergingReplica()) {
      entry.incarnation = std::max(entry.incarnation, facts.GetStore(entry.store).move_epoch);
    }
  }
  AdjustReplicas(facts, config, actions);
  if (config == facts.segment.config) return std::nullopt;
  return config;
}

}  // namespace petal
