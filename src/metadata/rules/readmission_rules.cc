#include "metadata/rules/readmission_rules.h"

#include <algorithm>

#include "metadata/rules/witness_rules.h"

namespace petal {

bool IsReadmissible(const SegmentFacts& facts) {
  return !facts.ChangesGeneration() &&
         std::ranges::all_of(facts.segment.config.replicas, [&](const ReplicaEntry& entry) {
           const StoreFacts& store = facts.GetStore(entry.store);
           return entry.state == ReplicaState::kCurrent && store.incarnation != entry.incarnation &&
                  store.MayJoin();
         });
}

std::optional<SegmentConfig> PlanReadmission(const SegmentFacts& facts,
                                             const SealEvidence& evidence) {
  if (!IsReadmissible(facts) || HasDamagedTail(facts, evidence)) return std::nullopt;
  const std::optional<Requirement> requirement = FindRequirement(facts, evidence);
  if (!requirement) return std::nullopt;
  RuleActions actions;
  std::optional<SegmentConfig> config = BuildSealedConfig(facts, evidence, *requirement, actions);
  // A replica that has not reported or is behind may stay current after a retry or a catch-up.
  if (!config || actions != RuleActions() ||
      !std::ranges::all_of(config->replicas, &ReplicaEntry::IsCurrent)) {
    return std::nullopt;
  }
  return config;
}

}  // namespace petal
