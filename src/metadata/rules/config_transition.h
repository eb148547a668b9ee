#pragma once

#include "base/status.h"
#include "metadata/global_state.h"

namespace petal {

// Checks the invariants of docs/replication.md that two successive configs show. The leader
// proposes `config` as the successor of segment.config only if it passes. The change is sealed if
// `segment` has a proposal.
Status ValidateConfigTransition(const SegmentRecord& segment, const SegmentConfig& config);

}  // namespace petal
