#include "metadata/rules/seal_rules.h"

#include <algorithm>
#include <tuple>

#include "base/coverage.h"

namespace petal {
namespace {

const ReplicaReport* FindReport(const SealEvidence& evidence, StoreId store) {
  for (const ReplicaReport& report : evidence.reports) {
    if (report.store == store) return &report;
  }
  return nullptr;
}

bool MeetsRequirement(const ReplicaReport& report, Version version) {
  return report.progress.IsComplete() && report.progress.last >= version;
}

bool HasAllOlderData(const ReplicaProgress& progress) {
  return !progress.gap || progress.gap->copy_cursor == kSegmentBlockLimit;
}

// Returns whether `source` holds every write that `progress` lacks, and no outdated record.
bool CoversGap(const ReplicaProgress& source, const ReplicaProgress& progress) {
  const Version base = progress.gap ? progress.gap->base : progress.last;
  return HasAllOlderData(progress) && source.IsMergeSource() && base >= source.run_start;
}

// A merge that skips writes clears the join_epoch. After a restart, a new spare would then take its
// data for that of a dropped replica, and delete it.
bool WouldDetachNewSpare(const SegmentConfig& config, const ReplicaReport& report, Version target) {
  const ReplicaEntry& entry = *config.FindReplica(report.store);
  return entry.is_new_spare && IsInEveryWriteSet(entry, report) && report.progress.last < target;
}

// Returns the source of the merge that advances `progress` of `store` furthest; null if none does.
const ReplicaReport* FindNextSource(const SegmentFacts& facts, const SealEvidence& evidence,
                                    StoreId store, const ReplicaProgress& progress) {
  const SegmentConfig& config = facts.segment.config;
  const ReplicaReport* best = nullptr;
  for (const ReplicaReport& report : evidence.reports) {
    const ReplicaProgress& source = report.progress;
    // A source with older records needs its change log to tell them from those of its run.
    const bool has_logged_gap =
        source.gap && !config.FindReplica(report.store)->IsCurrent() && HasAllOlderData(progress) &&
        progress.GetCompleteVersion() >= std::max(source.run_start, source.horizon);
    if (report.store != store && (CoversGap(source, progress) || has_logged_gap) &&
        config.IsOnHistory(source.last) &&
        (progress.gap ? source.last >= progress.run_start : source.last > progress.last) &&
        (best == nullptr || source.last > best->progress.last)) {
      best = &report;
    }
  }
  return best;
}

// Returns the first merge of each replica that the runs of former members and its own together
// bring to `version`. Each merge leaves it complete, and the next seal plans the next one.
std::vector<CatchUpStep> PlanMergeChains(const SegmentFacts& facts, const SealEvidence& evidence,
                                         Version version) {
  const SegmentConfig& config = facts.segment.config;
  std::vector<CatchUpStep> steps;
  for (const ReplicaReport& report : evidence.reports) {
    CatchUpStep step{.store = report.store, .kind = CatchUpStep::Kind::kMerge};
    const ReplicaReport* first = FindNextSource(facts, evidence, report.store, report.progress);
    // A merge cannot close a part of a gap, so it takes all the runs that the gap needs.
    for (ReplicaProgress progress = report.progress; first == nullptr && progress.gap;) {
      const ReplicaReport* earlier =
          FindNextSource(facts, evidence, report.store, {.last = progress.gap->base});
      if (earlier == nullptr) break;
      step.earlier_sources.emplace_back(earlier->store, earlier->progress.last);
      progress.gap->base = earlier->progress.last;
      first = FindNextSource(facts, evidence, report.store, progress);
    }
    if (first == nullptr || config.FindReplica(report.store)->IsMerging()) continue;
    Version last = report.progress.last;
    for (const ReplicaReport* source = first; source != nullptr;
         source = FindNextSource(facts, evidence, report.store, {.last = last})) {
      last = std::max(last, source->progress.last);
    }
    if (last < version || WouldDetachNewSpare(config, report, last)) continue;
    MarkCovered("metadata.merge_chain");
    step.source = first->store;
    step.target = first->progress.last;
    steps.push_back(std::move(step));
  }
  return steps;
}

const ReplicaReport* FindAuthority(const SealEvidence& evidence, Version version) {
  const ReplicaReport* authority = nullptr;
  for (const ReplicaReport& report : evidence.reports) {
    if (MeetsRequirement(report, authority == nullptr ? version : authority->progress.last)) {
      authority = &report;
    }
  }
  return authority;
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
                      !progress.HoldsOnlyRun(), !progress.gap.value_or(Gap()).started_empty);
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

// An owner that failed before it completed a write with the spare may have left writes only on the
// absent replica. The survivor then has the only copy of those blocks, so the spare copies at once.
void StartCopyAfterTakeover(const SegmentFacts& facts, const SealEvidence& evidence,
                            SegmentConfig& config) {
  const SegmentConfig& old_config = facts.segment.config;
  auto* spare = std::ranges::find(config.replicas, ReplicaState::kSpare, &ReplicaEntry::state);
  const bool has_unacknowledged_write = config.base > facts.segment.GetWatermark();
  const bool was_interrupted =
      facts.has_owner_restarted && (has_unacknowledged_write || !facts.is_config_confirmed);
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
  // Such a restart may be orderly, so its copy starts only in a long outage.
  if (facts.segment.is_lease_free && !has_unacknowledged_write) return;
  if (!facts.may_copy_to_spare(config, spare->store)) return;
  MarkCovered("metadata.copy_after_takeover");
  spare->state = ReplicaState::kSyncing;
}

}  // namespace

bool IsInEveryWriteSet(const ReplicaEntry& entry, const ReplicaReport& report) {
  return entry.IsCurrent() ||
         (entry.IsInWriteSet() && report.progress.join_epoch == entry.join_epoch);
}

bool HasAuthority(const SealEvidence& evidence, const Requirement& requirement) {
  return FindAuthority(evidence, requirement.version) != nullptr;
}

bool CanContinue(const SegmentFacts& facts, const SealEvidence& evidence,
                 const Requirement& requirement) {
  return !facts.ChangesGeneration() && requirement.is_continuous &&
         (HasAuthority(evidence, requirement) || FindDeferredMerge(evidence) != nullptr);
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
    std::erase_if(evidence.reports,
                  [&](const ReplicaReport& report) { return report.store == step.source; });
  }
}

std::vector<CatchUpStep> PlanMerges(const SegmentFacts& facts, const SealEvidence& evidence,
                                    const Requirement& requirement) {
  std::vector<CatchUpStep> steps;
  if (HasAuthority(evidence, requirement)) return steps;
  for (const ReplicaReport& report : evidence.reports) {
    const ReplicaProgress& progress = report.progress;
    const bool is_merging = facts.segment.config.FindReplica(report.store)->IsMerging();
    for (const ReplicaReport& other : evidence.reports) {
      if (other.store == report.store) continue;
      const ReplicaProgress& source = other.progress;
      // A merge skips the writes that a failed replay has left out. After that, the bypassed
      // replica could no longer close the gap.
      const bool would_end_run =
          is_merging && progress.last >= source.acknowledged && progress.last < source.last;
      if (CoversGap(source, progress) && !would_end_run &&
          !WouldDetachNewSpare(facts.segment.config, report, source.last) &&
          source.last >= std::max(requirement.version, progress.last)) {
        steps.push_back({report.store, other.store, source.last, CatchUpStep::Kind::kMerge});
      } else if (is_merging && progress.last >= requirement.version &&
                 source.CanSync(progress.run_start, progress.last.generation)) {
        steps.push_back({report.store, other.store, progress.last, CatchUpStep::Kind::kSync});
      }
    }
  }
  // A sync may have to copy everything, and an interrupted merge into its source makes it
  // longer. So a merging replica tries its spare first, and the others come last.
  std::ranges::stable_sort(steps, {}, [&](const CatchUpStep& step) {
    return std::pair(!facts.segment.config.FindReplica(step.store)->IsMerging(), step.kind);
  });
  // Those steps may all fail. A chain moves none of their replicas, which a later attempt needs.
  std::vector<CatchUpStep> chains = PlanMergeChains(facts, evidence, requirement.version);
  std::erase_if(chains, [&](const CatchUpStep& chain) {
    return std::ranges::any_of(steps, [&](const CatchUpStep& step) {
      return step.store == chain.store || step.source == chain.store;
    });
  });
  steps.insert(steps.end(), chains.begin(), chains.end());
  return steps;
}

std::optional<CatchUpStep> PlanDeferredMerge(const SegmentFacts& facts,
                                             const SealEvidence& evidence,
                                             const Requirement& requirement) {
  if (facts.segment.config.copy_count != kMinCopyCount || facts.ChangesGeneration() ||
      HasAuthority(evidence, requirement)) {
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
    const StoreFacts store = facts.get_store(report.store);
    const bool has_second_copy =
        bypasses_complete_replica || config.FindReplica(report.store)->IsMerging();
    if (!has_second_copy || store.MustLeave()) continue;
    for (const ReplicaReport& spare : evidence.reports) {
      const StoreFacts spare_store = facts.get_store(spare.store);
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

std::optional<SegmentConfig> BuildSealedConfig(const SegmentFacts& facts,
                                               const SealEvidence& evidence,
                                               const Requirement& requirement) {
  const ReplicaReport* authority = FindAuthority(evidence, requirement.version);
  const ReplicaReport* merging = authority == nullptr ? FindDeferredMerge(evidence) : nullptr;
  if (authority == nullptr && merging == nullptr) return std::nullopt;
  // Unless the owner continues, current replicas must agree exactly.
  const Version version = merging != nullptr || CanContinue(facts, evidence, requirement)
                              ? requirement.version
                              : authority->progress.last;
  const bool has_preferred_current = std::any_of(
      evidence.reports.begin(), evidence.reports.end(), [&](const ReplicaReport& report) {
        return MeetsRequirement(report, version) && !facts.get_store(report.store).MustLeave();
      });

  SegmentConfig config = facts.segment.config;
  config.replicas.clear();
  for (ReplicaEntry entry : facts.segment.config.replicas) {
    const ReplicaReport* report = FindReport(evidence, entry.store);
    // A merge needs its spare, even if that has come to be avoided since the merge was planned.
    const bool is_source = merging != nullptr && merging->deferred_merge_source == entry.store;
    const bool is_avoided = !is_source && facts.get_store(entry.store).MustLeave();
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
      if (IsInEveryWriteSet(entry, *report)) entry.is_new_spare = false;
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
  AdjustReplicas(facts, config);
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
                                                  const SealEvidence& evidence) {
  MarkCovered("metadata.accept_data_loss");
  SegmentConfig config{.generation = facts.generation,
                       .reset_generation = facts.generation,
                       .has_owner = facts.has_owner};
  if (const ReplicaReport* best = FindRecoveryTarget(evidence)) {
    if (PlanSalvage(evidence)) return std::nullopt;
    config.base = best->progress.last;
    config.replicas.push_back({best->store, ReplicaState::kCurrent, best->incarnation});
  } else {
    const auto* home = std::find_if(facts.homes.begin(), facts.homes.end(), [&](StoreId store) {
      return facts.get_store(store).MayJoin();
    });
    if (home == facts.homes.end()) return std::nullopt;
    config.replicas.push_back({*home, ReplicaState::kCurrent, facts.get_store(*home).incarnation});
  }
  AdjustReplicas(facts, config);
  // Like former spares, the others keep their data until two replicas are current.
  for (const ReplicaReport& report : evidence.reports) {
    if (MayHaveData(report) && config.FindReplica(report.store) == nullptr) {
      config.replicas.push_back({report.store, ReplicaState::kOffline});
    }
  }
  return config;
}

}  // namespace petal
