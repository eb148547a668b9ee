#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"
#include "protocol/identifiers.h"

namespace petal {

inline constexpr uint64_t kStripeBlocks = 64;
inline constexpr uint64_t kStripeSize = kStripeBlocks * kBlockSize;

// Maps a disk's blocks to its segments: stripe s belongs to segment s % segment_count, and each
// segment numbers the blocks of its stripes consecutively.
class Geometry {
 public:
  explicit Geometry(uint32_t segment_count) : segment_count_(segment_count) {}

  uint32_t GetSegmentIndex(uint64_t disk_block) const {
    return static_cast<uint32_t>(disk_block / kStripeBlocks % segment_count_);
  }

  // Returns the number of blocks of `segment` that lie below `disk_block`. For a block of that
  // segment, this is its index within the segment.
  uint64_t CountSegmentBlocks(uint32_t segment, uint64_t disk_block) const {
    const uint64_t row_blocks = kStripeBlocks * segment_count_;
    const uint64_t stripe_begin = segment * kStripeBlocks;
    const uint64_t in_row =
        std::clamp(disk_block % row_blocks, stripe_begin, stripe_begin + kStripeBlocks);
    return disk_block / row_blocks * kStripeBlocks + in_row - stripe_begin;
  }

  uint64_t GetDiskBlock(uint32_t segment, uint64_t segment_block) const {
    const uint64_t stripe = segment_block / kStripeBlocks * segment_count_ + segment;
    return stripe * kStripeBlocks + segment_block % kStripeBlocks;
  }

  // Calls function(segment, segment_blocks, first_disk_block) for each stripe's part of `blocks`.
  template <typename Function>
  void ForEachStripe(BlockRange blocks, Function function) const {
    for (uint64_t begin = blocks.begin; begin < blocks.end;) {
      const uint64_t end = std::min(blocks.end, (begin / kStripeBlocks + 1) * kStripeBlocks);
      const uint32_t segment = GetSegmentIndex(begin);
      const uint64_t first = CountSegmentBlocks(segment, begin);
      function(segment, BlockRange{first, first + end - begin}, begin);
      begin = end;
    }
  }

  // Calls function(segment, segment_blocks) for each segment's part of `blocks`.
  template <typename Function>
  void ForEachSegment(BlockRange blocks, Function function) const {
    if (blocks.begin >= blocks.end) return;
    const uint64_t first_stripe = blocks.begin / kStripeBlocks;
    const uint64_t last_stripe =
        std::min((blocks.end - 1) / kStripeBlocks, first_stripe + segment_count_ - 1);
    for (uint64_t stripe = first_stripe; stripe <= last_stripe; ++stripe) {
      const auto segment = static_cast<uint32_t>(stripe % segment_count_);
      function(segment, BlockRange{CountSegmentBlocks(segment, blocks.begin),
                                   CountSegmentBlocks(segment, blocks.end)});
    }
  }

 private:
  uint32_t segment_count_;
};

}  // namespace petal
