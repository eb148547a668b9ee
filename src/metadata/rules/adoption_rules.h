#pragma once

#include <optional>
#include <vector>

#include "metadata/rules/seal_rules.h"
#include "protocol/feature_level.h"

// A change of generation adopts the source replica's tail: its writes above the watermark, which
// may be on no other server. Once a client has read one, no replica can return to the older block.
// These rules therefore give the tail a second server before that change. They return nothing if
// two servers have the tail.
namespace petal {

// Returns the only server that has the tail.
std::optional<ServerId> FindSoleTailServer(const SegmentFacts& facts, const SealEvidence& evidence,
                                           const Requirement& requirement);

// Returns alternative steps, each of which copies the tail to a sealed replica that is behind it.
std::vector<CatchUpStep> PlanTailCopies(const SegmentFacts& facts, const SealEvidence& evidence,
                                        const Requirement& requirement, FeatureLevel feature_level);

// Returns the step that completes a replica which has skipped a part of the tail, as in an
// interrupted merge. It may copy the whole segment.
std::optional<CatchUpStep> PlanTailSync(const SegmentFacts& facts, const SealEvidence& evidence,
                                        const Requirement& requirement);

// Returns a config of the old generation that adds a member for PlanTailCopies, in place of those
// that lack the tail. It has no owner, and demotes no current replica.
// Nothing if no other server can join. It needs kFeatureLevelV07.
std::optional<SegmentConfig> PlanTailMember(const SegmentFacts& facts, const SealEvidence& evidence,
                                            const Requirement& requirement, RuleActions& actions);

// The same for the lower levels, at which such a config can only append a kReturned replica.
std::optional<SegmentConfig> PlanTailListing(const SegmentFacts& facts,
                                             const SealEvidence& evidence,
                                             const Requirement& requirement, RuleActions& actions);

}  // namespace petal
