#include "metadata/rules/bypass_rules.h"

#include <algorithm>

namespace petal {
namespace {

// Returns the best usability among the current replicas.
Usability FindSurvivorUsability(const SegmentFacts& facts) {
  Usability best = Usability::kDown;
  for (const ReplicaEntry& entry : facts.segment.config.replicas) {
    if (entry.IsCurrent()) best = std::min(best, facts.GetStore(entry.store).GetUsability());
  }
  return best;
}

// Records which replicas were current until a new member joined; see AddJointWitnesses.
void MarkReplacedReplicas(const SegmentConfig& old_config, SegmentConfig& config) {
  if (std::ranges::count(config.replicas, kNewJoinEpoch, &ReplicaEntry::join_epoch) == 0) return;
  for (ReplicaEntry& entry : config.replicas) {
    if (!entry.IsInWriteSet() && old_config.FindReplica(entry.store)->IsCurrent()) {
      entry.state = ReplicaState::kReplaced;
      entry.successor_epoch = kNewJoinEpoch;
    }
  }
}

// Returns whether a witness remains if the survivor fails before the owner contacts a new member.
bool HasSecondWitness(const SegmentConfig& config) {
  const auto is_witness = [](const ReplicaEntry& entry) {
    return entry.IsInWriteSet() ? entry.join_epoch != kNewJoinEpoch
                                : entry.successor_epoch == kNewJoinEpoch;
  };
  return std::ranges::count_if(config.replicas, is_witness) >= 2;
}

// Bypasses the members whose usability is `leaving_usability` or worse, except for the current
// replicas in `survivor_usability`.
std::optional<SegmentConfig> BypassMembers(const SegmentFacts& facts, Usability leaving_usability,
                                           Usability survivor_usability, RuleActions& actions) {
  const SegmentConfig& old_config = facts.segment.config;
  SegmentConfig config = old_config;
  bool needs_witness = facts.is_owner_absent;
  for (ReplicaEntry& entry : config.replicas) {
    if (!entry.IsInWriteSet()) continue;
    const StoreFacts& store = facts.GetStore(entry.store);
    const Usability usability = store.GetUsability();
    if (usability < leaving_usability || (entry.IsCurrent() && usability == survivor_usability)) {
      if (store.incarnation != entry.incarnation) return std::nullopt;
      continue;
    }
    // If the survivor is dead already, the covering spare is the only witness of the last writes.
    const bool is_covering = entry.state == ReplicaState::kSpare && config.is_covered;
    if (is_covering || !IsKeptOffline(facts, entry)) {
      if (usability == Usability::kStraggler && store.incarnation == entry.incarnation) continue;
      return std::nullopt;
    }
    needs_witness = needs_witness || usability != Usability::kStraggler;
    entry = MakeOfflineEntry(entry);
  }
  if (config == old_config) return std::nullopt;
  AdjustReplicas(facts, config, actions);
  // Without a second member, nothing could later prove that a dead survivor took no more writes.
  if (config.has_owner && !HasTwoCopiesOfNewWrites(facts, config)) return std::nullopt;
  MarkReplacedReplicas(old_config, config);
  if (config.has_owner && needs_witness && !HasSecondWitness(config)) {
    return std::nullopt;
  }
  return config;
}

// Returns nothing unless the owner continues with a current replica, and no member has restarted.
std::optional<SegmentConfig> OmitUnusableMembers(const SegmentFacts& facts, RuleActions& actions) {
  SegmentConfig config = facts.segment.config;
  if (facts.ChangesGeneration() || config.HasMergingReplica()) return std::nullopt;
  for (ReplicaEntry& entry : config.replicas) {
    if (!entry.IsInWriteSet()) continue;
    const StoreFacts& store = facts.GetStore(entry.store);
    const bool is_usable = store.GetUsability() < Usability::kAvoided;
    if (is_usable ? store.incarnation != entry.incarnation : !IsKeptOffline(facts, entry)) {
      return std::nullopt;
    }
    if (!is_usable) entry = MakeOfflineEntry(entry);
  }
  if (config == facts.segment.config ||
      std::ranges::none_of(config.replicas, &ReplicaEntry::IsCurrent)) {
    return std::nullopt;
  }
  AdjustReplicas(facts, config, actions);
  return config;
}

}  // namespace

std::optional<SegmentConfig> PlanBypass(const SegmentFacts& facts, RuleActions& actions) {
  const SegmentConfig& config = facts.segment.config;
  if (facts.segment.proposal != 0 || facts.ChangesGeneration() || config.HasMergingReplica()) {
    return std::nullopt;
  }
  const Usability survivor = FindSurvivorUsability(facts);
  if (survivor == Usability::kDown) return std::nullopt;
  // A straggler delays only an owner's writes, and stays if the others cannot replace it.
  if (config.has_owner) {
    if (auto bypass = BypassMembers(facts, Usability::kStraggler, survivor, actions)) return bypass;
  }
  return BypassMembers(facts, Usability::kAvoided, survivor, actions);
}

std::optional<SegmentConfig> PlanBypassToOneCopy(const SegmentFacts& facts, RuleActions& actions) {
  std::optional<SegmentConfig> config = OmitUnusableMembers(facts, actions);
  if (!config || !config->has_owner ||
      std::ranges::count_if(config->replicas, &ReplicaEntry::IsInWriteSet) != 1 ||
      DropsLastWitness(facts, *config)) {
    return std::nullopt;
  }
  return config;
}

bool ShouldWaitForOwner(const SegmentFacts& facts, RuleActions& actions) {
  if (!facts.is_owner_absent || facts.segment.proposal != 0) return false;
  const std::optional<SegmentConfig> config = OmitUnusableMembers(facts, actions);
  return config && DropsLastWitness(facts, *config);
}

}  // namespace petal
