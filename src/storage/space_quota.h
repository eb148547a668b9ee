#pragma once

#include <absl/container/flat_hash_set.h>

#include <limits>

#include "blockstore/block_store.h"

namespace petal {

// Tells how much new data one device accepts. The leader's limit keeps space free for the failure
// of a server, so the extra replicas that use that space do not count against it.
class SpaceQuota {
 public:
  explicit SpaceQuota(const BlockStore& blocks) : blocks_(blocks) {}

  // The last limit stays in force while no leader is reachable.
  void SetLimit(uint64_t limit_bytes) { limit_bytes_ = limit_bytes; }
  // See SegmentConfig::GetExtraReplicas.
  void SetExtra(SegmentId segment, bool is_extra);

  // Takes O(extra replicas).
  uint64_t CountExtraBytes();
  uint64_t GetWritableBytes();

  // Returns true, once, after each change of the used space that the leader's estimates of the
  // disks' sizes must follow at once.
  bool TakeUsageChange();

 private:
  const BlockStore& blocks_;
  uint64_t limit_bytes_ = std::numeric_limits<uint64_t>::max();
  absl::flat_hash_set<SegmentId> extra_segments_;
  // The last result of CountExtraBytes, and the device's used bytes at that time.
  uint64_t extra_bytes_ = 0;
  uint64_t counted_used_bytes_ = 0;
  bool have_extra_segments_changed_ = false;
  uint64_t reported_used_bytes_ = 0;
};

}  // namespace petal
