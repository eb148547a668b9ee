#pragma once

#include <optional>

#include "metadata/rules/seal_rules.h"

// A change of generation adopts the source replica's tail: its writes above the watermark, which
// may be on no other server. Once a client has read one, no replica can return to the older block.
// These rules therefore give the tail a second server before that change.
namespace petal {

// Returns the step that copies such a tail to a sealed member which the old owner has not
// contacted. Nothing if two servers have the tail, or if there is no such member.
std::optional<CatchUpStep> PlanTailCopy(const SegmentFacts& facts, const SealEvidence& evidence,
                                        const Requirement& requirement);

// Returns a config of the old generation that adds a member for PlanTailCopy, in place of those
// that lack the tail. It has no owner, and demotes no current replica. Nothing if two servers have
// the tail, or if no other server can join.
std::optional<SegmentConfig> PlanTailMember(const SegmentFacts& facts, const SealEvidence& evidence,
                                            const Requirement& requirement, RuleActions& actions);

}  // namespace petal
