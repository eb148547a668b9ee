#include "metadata/rules/adoption_rules.h"

#include <algorithm>

namespace petal {
namespace {

// The writes in (start, source->progress.last].
struct Tail {
  const ReplicaReport* source = nullptr;
  ServerId server = 0;
  Version start;
};

// Returns the tail that the next generation would adopt, if only one server has it.
std::optional<Tail> FindSoleTail(const SegmentFacts& facts, const SealEvidence& evidence,
                                 const Requirement& requirement) {
  const SegmentConfig& config = facts.segment.config;
  const ReplicaReport* source = FindSourceReplica(evidence, requirement.version);
  if (!facts.ChangesGeneration() || !config.has_owner || source == nullptr) return std::nullopt;
  const Version last = source->progress.last;
  // The writes below the source's run stem from another replica.
  const Tail tail{source, facts.GetStore(source->store).server,
                  std::max({facts.segment.GetWatermark(), source->highest_watermark,
                            source->progress.acknowledged, source->progress.run_start})};
  const auto has_second_copy = [&](const ReplicaReport& report) {
    const ReplicaProgress& progress = report.progress;
    return facts.GetStore(report.store).server != tail.server && progress.last == last &&
           (progress.IsComplete() ||
            progress.run_start <= std::max(tail.start, report.highest_watermark));
  };
  // ExcludeDamagedTails accepts a damaged tail only if no replica can replace it.
  if (last.generation != config.generation || last <= tail.start ||
      source->damaged_version > tail.start ||
      std::ranges::any_of(evidence.reports, has_second_copy)) {
    return std::nullopt;
  }
  return tail;
}

}  // namespace

std::optional<CatchUpStep> PlanTailCopy(const SegmentFacts& facts, const SealEvidence& evidence,
                                        const Requirement& requirement) {
  const std::optional<Tail> tail = FindSoleTail(facts, evidence, requirement);
  if (!tail) return std::nullopt;
  for (const ReplicaReport& report : evidence.reports) {
    const ReplicaEntry& entry = *facts.segment.config.FindReplica(report.store);
    const StoreFacts& store = facts.GetStore(report.store);
    // A skip would change the position of a witness.
    if (entry.IsInWriteSet() && !IsInEveryWriteSet(entry, report) && !store.MustLeave() &&
        store.server != tail->server && report.progress.last < tail->start) {
      return CatchUpStep{.store = report.store,
                         .source = tail->source->store,
                         .target = tail->source->progress.last,
                         .run_start = tail->start};
    }
  }
  return std::nullopt;
}

std::optional<SegmentConfig> PlanTailMember(const SegmentFacts& facts, const SealEvidence& evidence,
                                            const Requirement& requirement, RuleActions& actions) {
  const SegmentConfig& old_config = facts.segment.config;
  const std::optional<Tail> tail = FindSoleTail(facts, evidence, requirement);
  if (!tail || old_config.HasMergingReplica()) return std::nullopt;
  // AdjustReplicas chooses the members that a bypass of all other servers would add.
  SegmentFacts bypass_facts = facts;
  SegmentConfig config = old_config;
  for (auto& [id, store] : bypass_facts.stores) {
    auto* entry = std::ranges::find(config.replicas, id, &ReplicaEntry::store);
    if (entry == config.replicas.end() || !entry->IsInWriteSet() || store.server == tail->server)
      continue;
    *entry = MakeOfflineEntry(*entry);
    store.is_avoided = true;
  }
  AdjustReplicas(bypass_facts, config, actions);
  config.is_covered = false;
  bool has_new_member = false;
  for (ReplicaEntry& entry : config.replicas) {
    // If the tail turns out to be damaged, such a replica can still continue without it.
    const ReplicaEntry* old_entry = old_config.FindReplica(entry.store);
    if (old_entry != nullptr && old_entry->IsCurrent()) entry = *old_entry;
    if (entry.join_epoch != kNewJoinEpoch) continue;
    entry.sealed_version = std::max(requirement.version, config.GetStartVersion());
    has_new_member |= facts.GetStore(entry.store).server != tail->server;
  }
  return has_new_member ? std::optional(config) : std::nullopt;
}

}  // namespace petal
