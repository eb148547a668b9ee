#pragma once

#include <span>

#include "metadata/recovery/config_rebuilder.h"

namespace petal {

// Replaces the entries of segment `id` in state.absent_replicas by those of the `replicas` that
// hold acknowledged writes which a later generation has omitted, and makes these offline in
// `config`, the result of RebuildConfig. Fails if there is one, and the feature level has no such
// entries.
Status RebuildConflicts(GlobalState& state, const pb::DiskRecord& disk, SegmentId id,
                        std::span<const StoredReplica> replicas, const SegmentConfig& stale_config,
                        SegmentConfig& config);

}  // namespace petal
