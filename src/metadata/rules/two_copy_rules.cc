#include "metadata/rules/two_copy_rules.h"

#include <algorithm>

#include "base/coverage.h"
#include "metadata/rules/merge_rules.h"
#include "metadata/rules/replica_set.h"

namespace petal {
namespace {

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
         HasTwoCurrentCopies(facts, config);
}

bool AdmitCopy(const SegmentFacts& facts, const SegmentConfig& config, StoreId home,
               RuleActions& actions) {
  const bool is_limited = HasCoveringSpare(config);
  if (is_limited && !facts.GetStore(home).is_below_copy_limit) {
    actions.waiting_homes.push_back(home);
    return false;
  }
  const bool is_replacement =
      HasTwoCurrentCopies(facts, config) ||
      (!config.GetExtraReplicas().empty() && HasTwoCopiesOfNewWrites(facts, config));
  if (is_replacement && !ReserveReplacement(facts, home, actions)) return false;
  if (is_limited) actions.limited_homes.push_back(home);
  return true;
}

// Returns whether `spare` may copy everything before an expulsion.
bool MayCopyToSpare(const SegmentFacts& facts, const SegmentConfig& config, StoreId spare) {
  return facts.GetStore(spare).has_space_for_reservations &&
         std::ranges::none_of(config.replicas, [&](const ReplicaEntry& entry) {
           return facts.GetStore(entry.store).is_remirroring_held;
         });
}

// A spare that has become a home stops covering when it copies, so it waits until the replica that
// it covers is current again or is not expected back.
bool MustKeepCovering(const SegmentFacts& facts, const SegmentConfig& config) {
  return config.is_covered && !HasTwoCurrentCopies(facts, config) &&
         std::ranges::any_of(config.replicas, [&](const ReplicaEntry& entry) {
           return !entry.IsCurrent() && !config.IsExtraReplica(entry.store) &&
                  !facts.IsHome(entry.store) && !facts.GetStore(entry.store).is_leaving;
         });
}

void AddHomes(const SegmentFacts& facts, SegmentConfig& config, bool may_delay,
              RuleActions& actions) {
  for (const StoreId home : facts.homes) {
    auto* entry = std::find_if(config.replicas.begin(), config.replicas.end(),
                               [&](const ReplicaEntry& each) { return each.store == home; });
    const bool is_listed = entry != config.replicas.end();
    if (is_listed && entry->state == ReplicaState::kSpare && !MustKeepCovering(facts, config)) {
      entry->state = ReplicaState::kSyncing;
    }
    if (is_listed && entry->IsInWriteSet()) continue;
    const StoreFacts& store = facts.GetStore(home);
    if (!store.MayJoin() || (store.is_delayed && may_delay)) continue;
    if (!is_listed && !AdmitCopy(facts, config, home, actions)) continue;
    JoinWriteSet(facts, home, ReplicaState::kSyncing, config);
  }
}

void AddSpare(const SegmentFacts& facts, SegmentConfig& config, RuleActions& actions) {
  const StoreId spare = ChooseAdditionalStore(facts, config, actions);
  if (spare == 0) return;
  const ReplicaEntry* entry = config.FindReplica(spare);
  config.is_covered = entry == nullptr && HasReplicaJustLeft(facts, config);
  // A returned replica can cover no other one, and already has the space for a copy.
  const bool starts_copy = entry != nullptr && entry->IsReturned();
  JoinAsAdditionalMember(facts, spare, starts_copy ? ReplicaState::kSyncing : ReplicaState::kSpare,
                         config);
}

// Only two current replicas free a spare, so the copies to two devices could each wait for the
// space of a spare that the other is to replace. The spare then copies into its own reservation.
void StartCopyToSpare(const SegmentFacts& facts, SegmentConfig& config) {
  auto* spare = std::ranges::find(config.replicas, ReplicaState::kSpare, &ReplicaEntry::state);
  const auto is_blocked = [&](StoreId home) {
    const ReplicaEntry* entry = config.FindReplica(home);
    return entry == nullptr
               ? !facts.GetStore(home).has_space_for_copy
               : entry->state == ReplicaState::kSyncing && facts.GetStore(home).is_out_of_space;
  };
  const auto is_expelled = [&](const ReplicaEntry& entry) {
    return !entry.IsInWriteSet() && !config.IsExtraReplica(entry.store) &&
           facts.GetStore(entry.store).is_leaving;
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
         !HasTwoCurrentCopies(facts, config);
}

void AdjustSpare(const SegmentFacts& facts, SegmentConfig& config, RuleActions& actions) {
  if (config.has_owner &&
      (!HasTwoCopiesOfNewWrites(facts, config) || NeedsSuccessorSpare(facts, config))) {
    AddSpare(facts, config, actions);
    if (!HasTwoCopiesOfNewWrites(facts, config))
      AddHomes(facts, config, /*may_delay=*/false, actions);
  }
  auto* spare =
      std::find_if(config.replicas.begin(), config.replicas.end(),
                   [](const ReplicaEntry& entry) { return entry.state == ReplicaState::kSpare; });
  if (spare == config.replicas.end()) {
    config.is_covered = false;
  } else if (!config.is_covered &&
             (facts.GetStore(facts.homes[0]).is_long_down ||
              facts.GetStore(facts.homes[1]).is_long_down) &&
             MayCopyToSpare(facts, config, spare->store)) {
    spare->state = ReplicaState::kSyncing;
  }
}

}  // namespace

void AdjustTwoCopyReplicas(const SegmentFacts& facts, SegmentConfig& config, RuleActions& actions) {
  AddHomes(facts, config, /*may_delay=*/ToleratesFailure(facts, config), actions);
  AddReturnedSources(facts, /*may_delay=*/ToleratesFailure(facts, config), config);
  DropSurplusReplicas(facts, config);
  StartCopyToSpare(facts, config);
  AdjustSpare(facts, config, actions);
}

void StartCopyAfterTakeover(const SegmentFacts& facts, const SealEvidence& evidence,
                            SegmentConfig& config) {
  const SegmentConfig& old_config = facts.segment.config;
  auto* spare = std::ranges::find(config.replicas, ReplicaState::kSpare, &ReplicaEntry::state);
  const bool has_unacknowledged_write = config.base > facts.segment.GetWatermark();
  // Also after a release or an exit, a write may have reached only one of the two replicas.
  const bool was_interrupted = has_unacknowledged_write || !facts.is_config_confirmed;
  if (!facts.ChangesGeneration() || !old_config.has_owner ||
      (facts.segment.is_lease_free && !was_interrupted) || spare == config.replicas.end() ||
      std::ranges::count(config.generation_ends, old_config.generation, &Version::generation) ==
          0) {
    return;
  }
  const ReplicaReport* report = FindReport(evidence, spare->store);
  const bool has_completed_write =
      report != nullptr && report->progress.acknowledged >
                               std::max(report->progress.run_start, old_config.GetStartVersion());
  if (has_completed_write) return;
  config.is_covered = false;
  // Such a change of owner may be orderly, so its copy starts only in a long outage.
  if (facts.segment.is_lease_free && !has_unacknowledged_write) return;
  if (!MayCopyToSpare(facts, config, spare->store)) return;
  MarkCovered("metadata.copy_after_takeover");
  spare->state = ReplicaState::kSyncing;
}

std::optional<SegmentConfig> PlanRemirroringForOwner(const SegmentFacts& facts) {
  SegmentConfig config = facts.segment.config;
  auto* spare = std::ranges::find(config.replicas, ReplicaState::kSpare, &ReplicaEntry::state);
  if (spare == config.replicas.end() || config.HasMergingReplica()) return std::nullopt;
  const bool has_overdue_home = std::ranges::any_of(
      facts.homes, [&](StoreId home) { return facts.GetStore(home).is_long_unreachable; });
  const bool reaches_current = std::ranges::any_of(config.replicas, [&](const ReplicaEntry& entry) {
    return entry.IsCurrent() && !facts.GetStore(entry.store).is_unreachable;
  });
  if (reaches_current &&
      !(has_overdue_home && facts.GetStore(spare->store).has_space_for_reservations)) {
    return std::nullopt;
  }
  MarkCovered("metadata.remirror_for_owner");
  spare->state = ReplicaState::kSyncing;
  config.is_covered = false;
  return config;
}

std::optional<CatchUpStep> PlanDeferredMerge(const SegmentFacts& facts,
                                             const SealEvidence& evidence,
                                             const Requirement& requirement) {
  if (facts.segment.config.copy_count != kMinCopyCount || facts.ChangesGeneration() ||
      HasSourceReplica(evidence, requirement)) {
    return std::nullopt;
  }
  const SegmentConfig& config = facts.segment.config;
  // Until the merge ends, the writes in the gap need a second copy: that of a bypassed replica.
  const bool bypasses_complete_replica =
      std::ranges::any_of(config.replicas, [&](const ReplicaEntry& entry) {
        return entry.state == ReplicaState::kCurrent &&
               FindReport(evidence, entry.store) == nullptr;
      });
  for (const ReplicaReport& report : evidence.reports) {
    const StoreFacts& store = facts.GetStore(report.store);
    const bool has_second_copy =
        bypasses_complete_replica || config.FindReplica(report.store)->IsMerging();
    if (!has_second_copy || store.MustLeave()) continue;
    for (const ReplicaReport& spare : evidence.reports) {
      const StoreFacts& spare_store = facts.GetStore(spare.store);
      const ReplicaState state = config.FindReplica(spare.store)->state;
      const bool may_be_spare = state == ReplicaState::kSpare || state == ReplicaState::kSyncing;
      if (may_be_spare && !spare_store.MustLeave() && spare_store.server != store.server &&
          spare.progress.last >= requirement.version &&
          CoversGap(spare.progress, report.progress)) {
        return CatchUpStep{report.store, spare.store, spare.progress.last,
                           CatchUpStep::Kind::kDeferredMerge};
      }
    }
  }
  return std::nullopt;
}

}  // namespace petal
