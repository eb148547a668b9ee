#pragma once

#include <optional>

#include "metadata/rules/seal_rules.h"

// The rules of spares and of merging replicas, which only a two-copy segment has. While one of its
// replicas is absent, a spare takes the second copy of new writes. If the other replica then fails
// too, the absent one can return and serve while it merges the spare's records.
namespace petal {

// AdjustReplicas for a two-copy segment. `config` must have no merging replica.
void AdjustTwoCopyReplicas(const SegmentFacts& facts, SegmentConfig& config, RuleActions& actions);

// An owner that ended before it completed a write with the spare may have left writes only on the
// absent replica or only on the survivor. The survivor then has the only copy of those blocks, so
// the spare stops covering and copies.
void StartCopyAfterTakeover(const SegmentFacts& facts, const SealEvidence& evidence,
                            SegmentConfig& config);

// Returns the config in which the spare copies everything, because the owner has
// long been unable to reach a home, or reaches no current replica. Such a store is up and keeps its
// slots. Returns nothing if the config is to stay. Only for a segment without another change.
std::optional<SegmentConfig> PlanRemirroringForOwner(const SegmentFacts& facts);

// Returns a merge during which the segment could serve, provided that its owner can be sealed.
// Nothing if a complete replica exists.
std::optional<CatchUpStep> PlanDeferredMerge(const SegmentFacts& facts,
                                             const SealEvidence& evidence,
                                             const Requirement& requirement);

}  // namespace petal
