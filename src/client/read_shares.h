#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <vector>

#include "protocol/segment_config.h"

namespace petal {

// The fraction of a segment's reads that one replica serves.
struct ReadShare {
  StoreId store = 0;
  double fraction = 0;
};
using ReadShares = absl::InlinedVector<ReadShare, kMaxCopyCount>;

// Returns, for each segment of a two-copy ring, the share of its reads that its left slot serves so
// that all readable slots carry the same load. Segment i lies on slots i (left) and i + 1 (right).
std::vector<double> ComputeChainShares(const std::vector<bool>& is_slot_readable);

// Divides the reads of each segment of a disk among its current replicas, so that the load of a
// failed slot spreads along the ring.
std::vector<ReadShares> ComputeReadShares(std::span<const SegmentView* const> views);

}  // namespace petal
