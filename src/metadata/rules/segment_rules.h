#pragma once

#include <optional>

#include "metadata/rules/segment_facts.h"

namespace petal {

// The pure rules by which a segment's config changes. A planned change only adds replicas that are
// not current, promotes synced ones, drops surplus ones or follows bypass_rules.h, so it is
// activated at once. Any other change first seals the replicas; see seal_rules.h.

// Only for a segment without a planned bypass.
bool NeedsSeal(const SegmentFacts& facts);

// Returns nothing if the config is to stay. Only for a segment that needs no seal.
std::optional<SegmentConfig> PlanChange(const SegmentFacts& facts, RuleActions& actions);

// Returns whether `entry` stays in the config as kOffline when it is bypassed. A spare does too,
// because it may hold the only intact copy of a write.
bool IsKeptOffline(const SegmentFacts& facts, const ReplicaEntry& entry);
// Returns that entry. A spare's has incarnation 0, because no delta sync could complete it.
ReplicaEntry MakeOfflineEntry(const ReplicaEntry& entry);

bool HasTwoCopiesOfNewWrites(const SegmentFacts& facts, const SegmentConfig& config);

// Returns whether `config` only shrinks the write set to one server, for an owner that is absent.
// If that server failed too, nothing could show that it took no writes.
bool DropsLastWitness(const SegmentFacts& facts, const SegmentConfig& config);

// Moves `config` towards the segment's homes, with the steps that a planned change allows.
void AdjustReplicas(const SegmentFacts& facts, SegmentConfig& config, RuleActions& actions);

}  // namespace petal
