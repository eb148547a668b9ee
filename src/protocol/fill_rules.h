#pragma once

#include <algorithm>

#include "protocol/segment_config.h"

namespace petal {

// Returns whether a flatten may skip the blocks of which one replica shows a record. Without a
// second current replica, that record may be an unacknowledged write that no other replica has.
inline bool MaySkipFill(const SegmentConfig& config) {
  return std::ranges::count(config.replicas, ReplicaState::kCurrent, &ReplicaEntry::state) >= 2;
}

}  // namespace petal
