#pragma once

#include <vector>

#include "metadata/rules/seal_rules.h"

// The last resort of a sealed change that finds no complete replica: one that left earlier is
// completed from the members that have taken the writes since.
namespace petal {

// Returns whether `source` holds every write that `progress` lacks, and no outdated record.
bool CoversGap(const ReplicaProgress& source, const ReplicaProgress& progress);

// Returns alternative steps, each of which may complete a replica from one that covers its gap.
// Empty if a complete replica exists.
std::vector<CatchUpStep> PlanMerges(const SegmentFacts& facts, const SealEvidence& evidence,
                                    const Requirement& requirement);

}  // namespace petal
