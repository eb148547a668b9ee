#pragma once

#include "metadata/rules/segment_rules.h"

namespace petal {

// AdjustReplicas for a three-copy segment, whose members are kCurrent or kSyncing.
//
// One failure leaves two current replicas, and adds none. After a second one, a substitute joins:
// a syncing replica that is no home. A spare of a converted segment becomes such a substitute.
// `config` must have no merging replica.
void AdjustThreeCopyReplicas(const SegmentFacts& facts, SegmentConfig& config,
                             RuleActions& actions);

}  // namespace petal
