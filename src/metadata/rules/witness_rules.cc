#include "metadata/rules/witness_rules.h"

#include <algorithm>
#include <tuple>
#include <vector>

#include "base/coverage.h"
#include "metadata/rules/merge_rules.h"

namespace petal {
namespace {

// One or two sealed replicas without which no write can have been acknowledged.
struct Witness {
  // It holds if the replicas have lost nothing.
  Requirement bound;
  // The servers whose replicas may be old images.
  std::vector<ServerId> unproven_servers;
  // It is known to be rolled back or damaged, so it shows only that another witness is intact.
  bool is_faulty = false;
};

Version FindHighestWatermark(const SegmentFacts& facts, const SealEvidence& evidence) {
  Version watermark =
      std::max(facts.segment.GetWatermark(), evidence.former_owner_watermark.value_or(Version()));
  for (const ReplicaReport& report : evidence.reports)
    watermark = std::max(watermark, report.highest_watermark);
  return watermark;
}

void AddToWitness(const SegmentFacts& facts, const ReplicaReport& report, Witness& witness) {
  const Epoch incarnation = facts.segment.config.FindReplica(report.store)->incarnation;
  const StoreFacts& store = facts.GetStore(report.store);
  witness.bound.version = std::max(witness.bound.version, report.progress.last);
  witness.bound.lease_end = std::max(witness.bound.lease_end, report.lease_end);
  witness.is_faulty = witness.is_faulty || incarnation < store.trusted_since;
  if (witness.is_faulty || (report.incarnation != incarnation && !store.IsIntactSince(incarnation)))
    witness.unproven_servers.push_back(store.server);
}

Witness MakeWitness(const SegmentFacts& facts, const ReplicaReport& report,
                    bool is_faulty = false) {
  Witness witness{.bound = {.lease_end = Time()}, .is_faulty = is_faulty};
  AddToWitness(facts, report, witness);
  return witness;
}

// The survivor of a planned bypass may have been dead already, and the owner too. Every write set
// has held the bypassed replica or the member that joined then, so together they are a witness.
void AddJointWitnesses(const SegmentFacts& facts, const SealEvidence& evidence, Version watermark,
                       std::vector<Witness>& witnesses) {
  const SegmentConfig& config = facts.segment.config;
  for (const ReplicaReport& bypassed : evidence.reports) {
    const ReplicaEntry& old_member = *config.FindReplica(bypassed.store);
    if (!old_member.IsReplaced() || bypassed.progress.last < watermark) {
      continue;
    }
    for (const ReplicaReport& joined : evidence.reports) {
      const ReplicaEntry& new_member = *config.FindReplica(joined.store);
      if (old_member.IsReplacedBy(new_member))
        AddToWitness(facts, joined, witnesses.emplace_back(MakeWitness(facts, bypassed)));
    }
  }
}

// A member that joined in a sealed change has every write above its sealed_version that can have
// been acknowledged, so it is a witness before the owner has contacted it.
void AddSealedWitnesses(const SegmentFacts& facts, const SealEvidence& evidence, Version watermark,
                        std::vector<Witness>& witnesses) {
  for (const ReplicaReport& report : evidence.reports) {
    const Version sealed_version = facts.segment.config.FindReplica(report.store)->sealed_version;
    const Version version = std::max(sealed_version, report.progress.last);
    const bool has_forgotten_history = report.progress.gap && report.progress.last == Version();
    if (sealed_version == Version() || has_forgotten_history) continue;
    witnesses.emplace_back(MakeWitness(facts, report, version < watermark)).bound.version = version;
  }
}

// Of two such witnesses, one at most rests on an old image, and the other's bound holds.
bool AreIndependent(const Witness& first, const Witness& second) {
  return !(first.is_faulty && second.is_faulty) &&
         std::ranges::find_first_of(first.unproven_servers, second.unproven_servers) ==
             first.unproven_servers.end();
}

// Returns the best bound of a proven witness, or with `allows_pairs` of two independent ones.
std::optional<Requirement> CombineWitnesses(const std::vector<Witness>& witnesses,
                                            bool allows_pairs) {
  std::vector<Requirement> bounds;
  for (auto first = witnesses.begin(); first != witnesses.end(); ++first) {
    if (first->unproven_servers.empty()) bounds.push_back(first->bound);
    if (!allows_pairs) continue;
    for (auto second = witnesses.begin(); second != first; ++second) {
      if (!AreIndependent(*first, *second)) continue;
      bounds.push_back({.version = std::max(first->bound.version, second->bound.version),
                        .lease_end = std::max(first->bound.lease_end, second->bound.lease_end)});
    }
  }
  if (bounds.empty()) return std::nullopt;
  Requirement best = std::ranges::min(bounds, {}, [](const Requirement& bound) {
    return std::tuple(!bound.is_continuous, bound.version);
  });
  best.lease_end = std::ranges::min(bounds, {}, &Requirement::lease_end).lease_end;
  return best;
}

// Returns whether a recovery of the global state has found that missing stores may have continued
// the segment. An owner's watermark proves where its generation ended, but not that none followed.
// After a rollback the difference is larger, because a config lies between the two registrations.
bool MayLackGeneration(const SegmentFacts& facts) {
  return std::ranges::any_of(facts.segment.config.replicas, [&](const ReplicaEntry& entry) {
    return entry.IsCurrent() && entry.incarnation + 1 == facts.GetStore(entry.store).trusted_since;
  });
}

// `witnesses` has those that `evidence` omits.
std::optional<Requirement> FindRequirementAbove(const SegmentFacts& facts,
                                                const SealEvidence& evidence, Version watermark,
                                                std::vector<Witness> witnesses) {
  const SegmentConfig& config = facts.segment.config;
  if (!config.has_owner) return Requirement{config.GetStartVersion(), true, Time()};
  if (evidence.owner_watermark) return Requirement{*evidence.owner_watermark, true};
  for (const ReplicaReport& report : evidence.reports) {
    const ReplicaEntry& entry = *config.FindReplica(report.store);
    if (!IsInEveryWriteSet(entry, report)) continue;
    witnesses.emplace_back(MakeWitness(facts, report, report.progress.last < watermark))
        .bound.is_continuous = report.incarnation == entry.incarnation;
  }
  // A recorded watermark does not replace the owner's answer: it may have continued after it.
  const bool allows_pairs = !facts.awaits_owner_witness || evidence.former_owner_watermark;
  std::optional<Requirement> requirement = CombineWitnesses(witnesses, allows_pairs);
  if (requirement) return requirement;
  if (facts.segment.is_watermark_final && !MayLackGeneration(facts))
    return Requirement{watermark, false, Time()};
  AddJointWitnesses(facts, evidence, watermark, witnesses);
  requirement = CombineWitnesses(witnesses, allows_pairs);
  if (requirement) {
    MarkCovered("metadata.joint_witnesses");
    return requirement;
  }
  AddSealedWitnesses(facts, evidence, watermark, witnesses);
  requirement = CombineWitnesses(witnesses, allows_pairs);
  if (requirement) MarkCovered("metadata.sealed_version_witness");
  return requirement;
}

bool HasOnlyDamagedCopy(const SealEvidence& evidence, Version watermark,
                        const ReplicaReport& report) {
  const Version version = report.damaged_version;
  // A sealed owner sends the write again.
  return version > watermark && !evidence.owner_watermark &&
         std::ranges::none_of(evidence.reports, [&](const ReplicaReport& other) {
           return other.damaged_version <= watermark && other.progress.run_start < version &&
                  other.progress.last >= version;
         });
}

}  // namespace

std::optional<Requirement> FindRequirement(const SegmentFacts& facts,
                                           const SealEvidence& evidence) {
  return FindRequirementAbove(facts, evidence, FindHighestWatermark(facts, evidence), {});
}

bool WouldTrustSuffice(const SegmentFacts& facts, const SealEvidence& evidence) {
  SegmentFacts trusting = facts;
  for (auto& [id, store] : trusting.stores) {
    store.intact_since = kFirstIncarnation;
  }
  return FindRequirement(trusting, evidence).has_value();
}

bool HasDamagedTail(const SegmentFacts& facts, const SealEvidence& evidence) {
  const Version watermark = FindHighestWatermark(facts, evidence);
  return std::ranges::any_of(evidence.reports, [&](const ReplicaReport& report) {
    return HasOnlyDamagedCopy(evidence, watermark, report);
  });
}

std::optional<Requirement> ExcludeDamagedTails(const SegmentFacts& facts, SealEvidence& evidence) {
  const SegmentConfig& config = facts.segment.config;
  const Version watermark = FindHighestWatermark(facts, evidence);
  SealEvidence intact{.former_owner_watermark = evidence.former_owner_watermark};
  std::vector<Witness> damaged;
  for (const ReplicaReport& report : evidence.reports) {
    if (!HasOnlyDamagedCopy(evidence, watermark, report)) {
      intact.reports.push_back(report);
      continue;
    }
    intact.excluded_reports.push_back(report);
    if (IsInEveryWriteSet(*config.FindReplica(report.store), report)) {
      damaged.emplace_back(MakeWitness(facts, report, /*is_faulty=*/true)).bound.version =
          watermark;
    }
  }
  const auto requirement = FindRequirementAbove(facts, intact, watermark, std::move(damaged));
  if (requirement && (HasSourceReplica(intact, *requirement) ||
                      !PlanMerges(facts, intact, *requirement).empty())) {
    MarkCovered("metadata.damaged_tail");
    evidence = std::move(intact);
    return requirement;
  }
  if (evidence.reports.size() == config.replicas.size() || facts.accepts_data_loss)
    return FindRequirement(facts, evidence);
  MarkCovered("metadata.damaged_tail_waits");
  return std::nullopt;
}

}  // namespace petal
