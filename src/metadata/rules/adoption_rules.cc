#include "metadata/rules/adoption_rules.h"

#include <algorithm>

#include "metadata/rules/replica_set.h"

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
    return facts.GetStore(report.store).server != tail.server && progress.last >= last &&
           (progress.IsComplete() ||
            progress.run_start <= std::max(tail.start, report.highest_watermark));
  };
  // ExcludeDamagedTails accepts a damaged tail only if no replica can replace it.
  if (last.generation != config.generation || last <= tail.start ||
      source->damaged_version > tail.start ||
      std::ranges::any_of(evidence.reports, has_second_copy) ||
      std::ranges::any_of(evidence.excluded_reports, has_second_copy)) {
    return std::nullopt;
  }
  return tail;
}

bool MayReceiveTail(const SegmentFacts& facts, const Tail& tail, const ReplicaReport& report) {
  const StoreFacts& store = facts.GetStore(report.store);
  return store.server != tail.server && !store.MustLeave() && !store.has_conflict;
}

// Returns `config` without its members on other servers than that of `tail`.
SegmentConfig BypassOtherServers(const SegmentFacts& facts, const Tail& tail,
                                 SegmentConfig config) {
  for (ReplicaEntry& entry : config.replicas) {
    if (entry.IsInWriteSet() && facts.GetStore(entry.store).server != tail.server)
      entry = MakeOfflineEntry(entry);
  }
  return config;
}

}  // namespace

std::optional<ServerId> FindSoleTailServer(const SegmentFacts& facts, const SealEvidence& evidence,
                                           const Requirement& requirement) {
  const std::optional<Tail> tail = FindSoleTail(facts, evidence, requirement);
  return tail ? std::optional(tail->server) : std::nullopt;
}

std::vector<CatchUpStep> PlanTailCopies(const SegmentFacts& facts, const SealEvidence& evidence,
                                        const Requirement& requirement,
                                        FeatureLevel feature_level) {
  std::vector<CatchUpStep> steps;
  const std::optional<Tail> tail = FindSoleTail(facts, evidence, requirement);
  if (!tail) return steps;
  for (const ReplicaReport& report : evidence.reports) {
    const ReplicaEntry& entry = *facts.segment.config.FindReplica(report.store);
    // A witness is behind the tail only after a rollback, so it proves nothing alone. An offline
    // replica rejoins first, if it can.
    const bool may_skip =
        entry.IsInWriteSet() || (feature_level < kFeatureLevelV07 && !entry.IsReplaced());
    if (may_skip && MayReceiveTail(facts, *tail, report) && report.progress.last < tail->start) {
      steps.push_back({.store = report.store,
                       .source = tail->source->store,
                       .target = tail->source->progress.last,
                       .run_start = tail->start});
    }
  }
  return steps;
}

std::optional<CatchUpStep> PlanTailSync(const SegmentFacts& facts, const SealEvidence& evidence,
                                        const Requirement& requirement) {
  const std::optional<Tail> tail = FindSoleTail(facts, evidence, requirement);
  if (!tail) return std::nullopt;
  const Version last = tail->source->progress.last;
  for (const ReplicaReport& report : evidence.reports) {
    if (MayReceiveTail(facts, *tail, report) && report.progress.last == last)
      return CatchUpStep{report.store, tail->source->store, last, CatchUpStep::Kind::kSync};
  }
  return std::nullopt;
}

std::optional<SegmentConfig> PlanTailMember(const SegmentFacts& facts, const SealEvidence& evidence,
                                            const Requirement& requirement, RuleActions& actions) {
  const std::optional<Tail> tail = FindSoleTail(facts, evidence, requirement);
  if (!tail) return std::nullopt;
  SegmentConfig old_config = facts.segment.config;
  // The source replica is complete, so its merge has ended.
  ReplicaEntry& source =
      *std::ranges::find(old_config.replicas, tail->source->store, &ReplicaEntry::store);
  if (source.IsMerging())
    source = {source.store, ReplicaState::kCurrent, tail->source->incarnation};
  if (old_config.HasMergingReplica()) return std::nullopt;

  // AdjustReplicas chooses the members that a bypass of all other servers would add.
  SegmentFacts bypass_facts = facts;
  SegmentConfig config = BypassOtherServers(facts, *tail, old_config);
  for (auto& [id, store] : bypass_facts.stores) {
    const ReplicaEntry* entry = old_config.FindReplica(id);
    if (entry == nullptr || !entry->IsInWriteSet() || store.server == tail->server) continue;
    store.is_avoided = true;
    if (!IsKeptOffline(facts, *entry)) config.replicas.erase(config.FindReplica(id));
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

std::optional<SegmentConfig> PlanTailListing(const SegmentFacts& facts,
                                             const SealEvidence& evidence,
                                             const Requirement& requirement, RuleActions& actions) {
  const std::optional<Tail> tail = FindSoleTail(facts, evidence, requirement);
  if (!tail) return std::nullopt;
  SegmentConfig config = facts.segment.config;
  SegmentConfig bypass = BypassOtherServers(facts, *tail, config);
  JoinWriteSet(facts, tail->source->store, ReplicaState::kCurrent, bypass);
  const StoreId store = ChooseAdditionalStore(facts, bypass, actions);
  if (store == 0 || config.FindReplica(store) != nullptr) return std::nullopt;
  config.replicas.push_back({store, ReplicaState::kReturned});
  return config;
}

}  // namespace petal
