#pragma once

#include <optional>

#include "metadata/rules/seal_rules.h"

namespace petal {

// The pure rules that bound a sealed segment's acknowledged writes. A restarted store may be an old
// image unless StoreFacts::IsIntactSince holds, and one server of a write set may be such an image.

// Returns nothing if the evidence does not show that writes have stopped, and where.
std::optional<Requirement> FindRequirement(const SegmentFacts& facts, const SealEvidence& evidence);

// Returns whether FindRequirement would succeed if an operator trusted every store.
bool WouldTrustSuffice(const SegmentFacts& facts, const SealEvidence& evidence);

// Returns whether a write that may be unacknowledged is damaged wherever it has been reported.
bool HasDamagedTail(const SegmentFacts& facts, const SealEvidence& evidence);

// Such a write would replace its block's last intact version. Removes the reports that have it, if
// the other replicas can continue without it. Returns the requirement to continue with; nothing if
// there is none, or if a replica that has not reported may have that version.
std::optional<Requirement> ExcludeDamagedTails(const SegmentFacts& facts, SealEvidence& evidence);

}  // namespace petal
