#pragma once

#include <cstdint>

#include "protocol/identifiers.h"

namespace petal {

inline constexpr int kMaxSnapshotCount = 512;

// Returns the bytes of metadata that a replica takes on its device before it is written.
inline constexpr uint64_t GetEmptyReplicaSize(uint64_t snapshot_count) {
  constexpr uint64_t kFixedSize = 160;  // The progress, and a header for each type of image.
  return kFixedSize + snapshot_count * sizeof(Layer);
}

}  // namespace petal
