#pragma once

#include <optional>

#include "metadata/rules/seal_rules.h"

// The sealed change of a cold start, which needs no catch-up and no lease wait.
namespace petal {

// Returns whether the owner stays, and every replica was current, has restarted and may join. Such
// a segment serves nothing, so its seal delays no request.
bool IsReadmissible(const SegmentFacts& facts);

// Returns the config in which every replica is current again. Without one, the segment needs the
// other stages of a sealed change.
std::optional<SegmentConfig> PlanReadmission(const SegmentFacts& facts,
                                             const SealEvidence& evidence);

}  // namespace petal
