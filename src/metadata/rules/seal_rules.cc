#include "metadata/rules/seal_rules.h"

#include <algorithm>
#include <tuple>

#include "base/coverage.h"
#include "metadata/rules/two_copy_rules.h"

namespace petal {
namespace {

bool MeetsRequirement(const ReplicaReport& report, Version version) {
  return report.progress.IsComplete() && report.progress.last >= version;
}

const ReplicaReport* FindDeferredMerge(const SealEvidence& evidence) {
  const auto report = std::ranges::find_if(evidence.reports, &ReplicaReport::deferred_merge_source);
  return report == evidence.reports.end() ? nullptr : &*report;
}

bool MayHaveData(const ReplicaReport& report) {
  return report.progress.last != Version() || !HasAllOlderData(report.progress);
}

// Returns the replica that probably has the least to copy from the others; null if there is none.
const ReplicaReport* FindRecoveryTarget(const SealEvidence& evidence) {
  const auto get_rank = [](const ReplicaReport& report) {
    const ReplicaProgress& progress = report.progress;
    return std::tuple(report.has_salvaged, MayHaveData(report), progress.GetCompleteVersion(),
                      !progress.HoldsOnlyRun(), !progress.gap.value_or(Gap()).StartedEmpty());
  };
  // A salvage ends its target's knowledge of its run, which a repetition needs from the newest one.
  const auto best = std::ranges::max_element(
      evidence.reports, [&](const ReplicaReport& left, const ReplicaReport& right) {
        return std::pair(get_rank(left), right.progress.last) <
               std::pair(get_rank(right), left.progress.last);
      });
  return best == evidence.reports.end() ? nullptr : &*best;
}

// Returns `old_config` with the current replicas of `config`; nothing if that changes no entry.
std::optional<SegmentConfig> ApplyPromotions(const SegmentConfig& old_config,
                                             const SegmentConfig& config) {
  SegmentConfig promoted = old_config;
  for (ReplicaEntry& entry : promoted.replicas) {
    const ReplicaEntry* new_entry = config.FindReplica(entry.store);
    if (new_entry != nullptr && new_entry->IsCurrent()) entry = *new_entry;
  }
  if (promoted == old_config) return std::nullopt;
  return promoted;
}

// Hands `config` to the disk's generation, which starts from the content at `version`.
void EnterGeneration(const SegmentFacts& facts, Version version, SegmentConfig& config) {
  if (version.sequence != 0) config.base = version;
  // The absent replica may hold writes of the old owner that the others never received.
  if (config.has_owner && !facts.segment.is_lease_free) config.is_covered = false;
  config.generation = facts.generation;
  config.has_owner = facts.has_owner;
}

}  // namespace

const ReplicaReport* FindReport(const SealEvidence& evidence, StoreId store) {
  for (const ReplicaReport& report : evidence.reports) {
    if (report.store == store) return &report;
  }
  return nullptr;
}

const ReplicaReport* FindSourceReplica(const SealEvidence& evidence, Version version) {
  const ReplicaReport* source_replica = nullptr;
  for (const ReplicaReport& report : evidence.reports) {
    if (MeetsRequirement(report,
                         source_replica == nullptr ? version : source_replica->progress.last)) {
      source_replica = &report;
    }
  }
  return source_replica;
}

bool HasAllOlderData(const ReplicaProgress& progress) {
  return !progress.gap || progress.gap->copy_cursor == kSegmentBlockLimit;
}

bool IsInEveryWriteSet(const ReplicaEntry& entry, const ReplicaReport& report) {
  return entry.IsCurrent() ||
         (entry.IsInWriteSet() && report.progress.join_epoch == entry.join_epoch);
}

bool HasSourceReplica(const SealEvidence& evidence, const Requirement& requirement) {
  return FindSourceReplica(evidence, requirement.version) != nullptr;
}

bool CanContinue(const SegmentFacts& facts, const SealEvidence& evidence,
                 const Requirement& requirement) {
  return !facts.ChangesGeneration() && requirement.is_continuous &&
         (HasSourceReplica(evidence, requirement) || FindDeferredMerge(evidence) != nullptr);
}

std::vector<CatchUpStep> PlanReplays(const SegmentFacts& facts, const SealEvidence& evidence) {
  std::vector<CatchUpStep> steps;
  for (const ReplicaReport& behind : evidence.reports) {
    const Version last = behind.progress.last;
    if (last.generation != facts.segment.config.generation) continue;
    CatchUpStep step{.store = behind.store, .target = last};
    for (const ReplicaReport& ahead : evidence.reports) {
      const ReplicaProgress& source = ahead.progress;
      if (source.last <= step.target || last < std::max(source.acknowledged, source.run_start))
        continue;
      step.source = ahead.store;
      step.target = source.last;
    }
    if (step.source != 0) steps.push_back(step);
  }
  // A replica that moves is no longer a usable source.
  std::vector<CatchUpStep> independent;
  for (const CatchUpStep& step : steps) {
    const auto moves_source = [&](const CatchUpStep& other) { return other.store == step.source; };
    if (std::none_of(steps.begin(), steps.end(), moves_source)) independent.push_back(step);
  }
  return independent;
}

void ExcludeDamagedSources(const std::vector<CatchUpStep>& replays, const Requirement& requirement,
                           SealEvidence& evidence) {
  for (const CatchUpStep& step : replays) {
    const ReplicaReport* target = FindReport(evidence, step.store);
    if (target == nullptr || !target->is_source_damaged ||
        !MeetsRequirement(*target, requirement.version)) {
      continue;
    }
    MarkCovered("metadata.damaged_tail");
    if (const ReplicaReport* source = FindReport(evidence, step.source))
      evidence.excluded_reports.push_back(*source);
    std::erase_if(evidence.reports,
                  [&](const ReplicaReport& report) { return report.store == step.source; });
  }
}

std::optional<SegmentConfig> BuildSealedConfig(const SegmentFacts& facts,
                                               const SealEvidence& evidence,
                                               const Requirement& requirement,
                                               RuleActions& actions) {
  const ReplicaReport* source_replica = FindSourceReplica(evidence, requirement.version);
  const ReplicaReport* merging = source_replica == nullptr ? FindDeferredMerge(evidence) : nullptr;
  if (source_replica == nullptr && merging == nullptr) return std::nullopt;
  // Unless the owner continues, current replicas must agree exactly.
  const Version version = merging != nullptr || CanContinue(facts, evidence, requirement)
                              ? requirement.version
                              : source_replica->progress.last;
  const bool has_preferred_current = std::any_of(
      evidence.reports.begin(), evidence.reports.end(), [&](const ReplicaReport& report) {
        return MeetsRequirement(report, version) && !facts.GetStore(report.store).MustLeave();
      });

  SegmentConfig config = facts.segment.config;
  config.replicas.clear();
  for (ReplicaEntry entry : facts.segment.config.replicas) {
    const ReplicaReport* report = FindReport(evidence, entry.store);
    // A merge needs its spare, even if that has come to be avoided since the merge was planned.
    const bool is_source = merging != nullptr && merging->deferred_merge_source == entry.store;
    const bool is_avoided = !is_source && facts.GetStore(entry.store).MustLeave();
    if (report != nullptr && report == merging) {
      // The sealed owner has this epoch already, so version 0.3.0 grants itself no lease for it.
      entry = {entry.store, ReplicaState::kMerging, report->incarnation, config.epoch};
    } else if (report != nullptr && MeetsRequirement(*report, version) &&
               !(is_avoided && has_preferred_current)) {
      entry = {entry.store, ReplicaState::kCurrent, report->incarnation};
    } else if (report != nullptr && !is_avoided && entry.IsInWriteSet()) {
      const Version last = report->progress.last;
      const bool keeps_run = !entry.IsCurrent() && IsInEveryWriteSet(entry, *report) &&
                             (facts.ChangesGeneration() ? last == version : last >= version);
      // Its replay has failed, so its next run starts above the writes that it lacks.
      if (entry.state == ReplicaState::kSpare && IsInEveryWriteSet(entry, *report) && !keeps_run &&
          facts.ChangesGeneration()) {
        config.is_covered = false;
      }
      if (IsInEveryWriteSet(entry, *report)) entry.is_new_replica = false;
      if (entry.IsCurrent()) entry.state = ReplicaState::kSyncing;
      // A replica that finished its copy would erase the tombstones that the merge needs.
      if (is_source) entry.state = ReplicaState::kSpare;
      if (!keeps_run) entry.join_epoch = kNewJoinEpoch;
      entry.incarnation = report->incarnation;
    } else if (!IsKeptOffline(facts, entry)) {
      continue;
    } else {
      entry = MakeOfflineEntry(entry);
    }
    config.replicas.push_back(entry);
  }
  if (facts.ChangesGeneration()) EnterGeneration(facts, version, config);
  AdjustReplicas(facts, config, actions);
  if (DropsLastWitness(facts, config)) return ApplyPromotions(facts.segment.config, config);
  for (ReplicaEntry& entry : config.replicas) {
    if (entry.join_epoch == kNewJoinEpoch) {
      entry.sealed_version = std::max(version, config.GetStartVersion());
    }
  }
  StartCopyAfterTakeover(facts, evidence, config);
  return config;
}

std::optional<CatchUpStep> PlanSalvage(const SealEvidence& evidence) {
  if (std::ranges::count_if(evidence.reports, MayHaveData) < 2 ||
      std::ranges::any_of(evidence.reports, &ReplicaReport::has_salvaged)) {
    return std::nullopt;
  }
  return CatchUpStep{.store = FindRecoveryTarget(evidence)->store,
                     .kind = CatchUpStep::Kind::kSalvage};
}

std::optional<SegmentConfig> BuildRecoveredConfig(const SegmentFacts& facts,
                                                  const SealEvidence& evidence,
                                                  RuleActions& actions) {
  MarkCovered("metadata.accept_data_loss");
  SegmentConfig config{.generation = facts.generation,
                       .reset_generation = facts.generation,
                       .has_owner = facts.has_owner};
  if (const ReplicaReport* best = FindRecoveryTarget(evidence)) {
    if (PlanSalvage(evidence)) return std::nullopt;
    config.base = best->progress.last;
    config.replicas.push_back({best->store, ReplicaState::kCurrent, best->incarnation});
  } else {
    const auto* home = std::find_if(facts.homes.begin(), facts.homes.end(),
                                    [&](StoreId store) { return facts.GetStore(store).MayJoin(); });
    if (home == facts.homes.end()) return std::nullopt;
    config.replicas.push_back({*home, ReplicaState::kCurrent, facts.GetStore(*home).incarnation});
  }
  AdjustReplicas(facts, config, actions);
  // Like former spares, the others keep their data until two replicas are current.
  for (const ReplicaReport& report : evidence.reports) {
    if (MayHaveData(report) && config.FindReplica(report.store) == nullptr) {
      config.replicas.push_back({report.store, ReplicaState::kOffline});
    }
  }
  return config;
}

}  // namespace petal
