#include "metadata/rules/merge_rules.h"

#include <algorithm>
#include <utility>

#include "base/coverage.h"

namespace petal {
namespace {

// A merge that skips writes clears the join_epoch. After a restart, a new spare would then take its
// data for that of a dropped replica, and delete it.
bool WouldDetachNewSpare(const SegmentConfig& config, const ReplicaReport& report, Version target) {
  const ReplicaEntry& entry = *config.FindReplica(report.store);
  return entry.is_new_replica && IsInEveryWriteSet(entry, report) && report.progress.last < target;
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

}  // namespace

bool CoversGap(const ReplicaProgress& source, const ReplicaProgress& progress) {
  const Version base = progress.gap ? progress.gap->base : progress.last;
  return HasAllOlderData(progress) && source.IsMergeSource() && base >= source.run_start;
}

std::vector<CatchUpStep> PlanMerges(const SegmentFacts& facts, const SealEvidence& evidence,
                                    const Requirement& requirement) {
  std::vector<CatchUpStep> steps;
  if (HasSourceReplica(evidence, requirement)) return steps;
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

}  // namespace petal
