#pragma once

#include "base/status.h"
#include "metadata/rules/segment_facts.h"

namespace petal {

// Checks the invariants of docs/replication.md that two successive configs show. The leader
// proposes `config` as the successor of facts.segment.config only if it passes. The change is
// sealed if the segment has a proposal. Only the drop of a copy needs more facts than `segment`.
Status ValidateConfigTransition(const SegmentFacts& facts, const SegmentConfig& config);

}  // namespace petal
