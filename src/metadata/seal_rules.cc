#include "metadata/seal_rules.h"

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

// Returns whether the owner can have completed no write without this replica.
bool IsInEveryWriteSet(const ReplicaEntry& entry, const ReplicaReport& report) {
  return entry.IsCurrent() ||
         (entry.IsInWriteSet() && report.progress.join_epoch == entry.join_epoch);
}

bool MeetsRequirement(const ReplicaReport& report, Version version) {
  return report.progress.IsComplete() && report.progress.last >= version;
}

bool HasAllOlderData(const ReplicaProgress& progress) {
  return !progress.gap || progress.gap->copy_cursor == kSegmentBlockLimit;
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

// Hands `config` to the disk's generation, which starts from the content at `version`.
void EnterGeneration(const SegmentFacts& facts, Version version, SegmentConfig& config) {
  if (version.sequence != 0) config.base = version;
  // The absent replica may hold writes of the old owner that the others never received.
  if (config.has_owner && !facts.segment.is_lease_free) config.is_covered = false;
  config.generation = facts.generation;
  config.has_owner = facts.has_owner;
}

}  // namespace

std::optional<Requirement> FindRequirement(const SegmentFacts& facts,
                                           const SealEvidence& evidence) {
  const SegmentConfig& config = facts.segment.config;
  if (!config.has_owner) return Requirement{config.GetStartVersion(), true, Time()};
  if (evidence.owner_watermark) return Requirement{*evidence.owner_watermark, true};

  Version witnessed = config.GetStartVersion();
  for (const ReplicaReport& report : evidence.reports)
    witnessed = std::max(witnessed, report.witnessed);
  std::optional<Requirement> best;
  Time lease_end = Time::max();
  for (const ReplicaReport& report : evidence.reports) {
    const ReplicaEntry& entry = *config.FindReplica(report.store);
    const bool is_trusted = entry.incarnation >= facts.get_store(entry.store).trusted_since &&
                            report.progress.last >= witnessed;
    if (!is_trusted || !IsInEveryWriteSet(entry, report)) continue;
    lease_end = std::min(lease_end, report.lease_end);
    const Requirement bound{report.progress.last, report.incarnation == entry.incarnation};
    if (!best || std::tuple(!bound.is_continuous, bound.version) <
                     std::tuple(!best->is_continuous, best->version)) {
      best = bound;
    }
  }
  if (best) best->lease_end = lease_end;
  return best;
}

bool CanContinue(const SegmentFacts& facts, const SealEvidence& evidence,
                 const Requirement& requirement) {
  return !facts.ChangesGeneration() && requirement.is_continuous &&
         FindAuthority(evidence, requirement.version) != nullptr;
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

std::vector<CatchUpStep> PlanMerges(const SealEvidence& evidence, const Requirement& requirement) {
  std::vector<CatchUpStep> steps;
  if (FindAuthority(evidence, requirement.version) != nullptr) return steps;
  for (const ReplicaReport& old : evidence.reports) {
    if (!HasAllOlderData(old.progress)) continue;
    const Version base = old.progress.gap ? old.progress.gap->base : old.progress.last;
    for (const ReplicaReport& recent : evidence.reports) {
      const ReplicaProgress& source = recent.progress;
      if (recent.store != old.store &&
          source.last >= std::max(requirement.version, old.progress.last) &&
          source.HoldsOnlyRun() && base >= source.run_start) {
        steps.push_back({old.store, recent.store, source.last, /*is_merge=*/true});
      }
    }
  }
  return steps;
}

std::optional<SegmentConfig> BuildSealedConfig(const SegmentFacts& facts,
                                               const SealEvidence& evidence,
                                               const Requirement& requirement) {
  const ReplicaReport* authority = FindAuthority(evidence, requirement.version);
  if (authority == nullptr) return std::nullopt;
  // Unless the owner continues, current replicas must agree exactly.
  const Version version =
      CanContinue(facts, evidence, requirement) ? requirement.version : authority->progress.last;
  const bool has_preferred_current = std::any_of(
      evidence.reports.begin(), evidence.reports.end(), [&](const ReplicaReport& report) {
        return MeetsRequirement(report, version) && !facts.get_store(report.store).is_avoided;
      });

  SegmentConfig config = facts.segment.config;
  config.replicas.clear();
  for (ReplicaEntry entry : facts.segment.config.replicas) {
    const ReplicaReport* report = FindReport(evidence, entry.store);
    const bool is_avoided = facts.get_store(entry.store).is_avoided;
    const bool is_home = entry.store == facts.homes[0] || entry.store == facts.homes[1];
    if (report != nullptr && MeetsRequirement(*report, version) &&
        !(is_avoided && has_preferred_current)) {
      entry = {entry.store, ReplicaState::kCurrent, report->incarnation};
    } else if (report != nullptr && !is_avoided && entry.IsInWriteSet()) {
      const Version last = report->progress.last;
      const bool keeps_run = !entry.IsCurrent() && IsInEveryWriteSet(entry, *report) &&
                             (facts.ChangesGeneration() ? last == version : last >= version);
      if (entry.IsCurrent()) entry.state = ReplicaState::kSyncing;
      if (!keeps_run) entry.join_epoch = kNewJoinEpoch;
      entry.incarnation = report->incarnation;
    } else if (entry.state == ReplicaState::kSpare ||
               (entry.state == ReplicaState::kSyncing && !is_home)) {
      continue;
    } else {
      entry = {entry.store, ReplicaState::kOffline, entry.incarnation};
    }
    config.replicas.push_back(entry);
  }
  if (facts.ChangesGeneration()) EnterGeneration(facts, version, config);
  AdjustReplicas(facts, config);
  return config;
}

std::optional<SegmentConfig> BuildRecoveredConfig(const SegmentFacts& facts,
                                                  const SealEvidence& evidence) {
  MarkCovered("metadata.accept_data_loss");
  SegmentConfig config{.generation = facts.generation,
                       .reset_generation = facts.generation,
                       .has_owner = facts.has_owner};
  const auto get_rank = [](const ReplicaReport& report) {
    const ReplicaProgress& progress = report.progress;
    const Version base = progress.gap ? progress.gap->base : progress.last;
    return std::tuple(HasAllOlderData(progress), base, progress.last);
  };
  const auto best = std::max_element(evidence.reports.begin(), evidence.reports.end(),
                                     [&](const ReplicaReport& left, const ReplicaReport& right) {
                                       return get_rank(left) < get_rank(right);
                                     });
  if (best != evidence.reports.end()) {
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
  return config;
}

}  // namespace petal
