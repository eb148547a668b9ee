#pragma once

#include <algorithm>

#include "protocol/feature_level.h"
#include "protocol/segment_config.h"

namespace petal {

// Returns whether a flatten may skip the blocks of which one replica shows a record. Without a
// second current replica, that record may be an unacknowledged write that no other replica has.
inline bool MaySkipFill(const SegmentConfig& config) {
  return std::ranges::count(config.replicas, ReplicaState::kCurrent, &ReplicaEntry::state) >= 2;
}

// Returns whether a fill may be sent now. On a replica with a gap, a server before 0.7.0 erases
// the tombstones that a merge needs.
inline bool MaySendFill(const SegmentConfig& config, FeatureLevel feature_level) {
  const auto has_gap = [](const ReplicaEntry& entry) {
    return entry.IsInWriteSet() && entry.state != ReplicaState::kCurrent;
  };
  return feature_level >= kFeatureLevelV07 ||
         (MaySkipFill(config) && std::ranges::none_of(config.replicas, has_gap));
}

}  // namespace petal
