#pragma once

#include <vector>

#include "blockstore/block_mask.h"
#include "blockstore/device_format.h"

namespace petal::blockstore {

// Tracks the free data blocks. It allocates in ascending order within one 2 MiB region and then
// moves to the region with the most free blocks, where consecutive allocations are most often
// adjacent.
class BlockAllocator {
 public:
  // The locations [begin, end) are free.
  BlockAllocator(uint64_t begin, uint64_t end);

  // For recovery: marks `location` as used. Returns false if it is not a free location.
  bool Reserve(Location location) {
    if (location / kRegionSize >= regions_.size()) return false;
    BlockMask& region = regions_[location / kRegionSize];
    const bool is_free = region.Contains(location % kRegionSize);
    region.Remove(location % kRegionSize);
    return is_free;
  }
  // Must be called once, after the last Reserve and before any method below.
  void FinishReserving();

  uint64_t GetFreeCount() const { return free_count_; }
  // Requires a free block.
  Location Allocate();
  void Free(Location location);

 private:
  static constexpr uint64_t kRegionSize = BlockMask::kSize;

  void UpdateAncestors(size_t region_index);
  size_t FindEmptiestRegion() const;

  std::vector<BlockMask> regions_;  // The free blocks.
  // A binary heap layout: leaf leaf_count_ + i is the free count of region i, and each inner node
  // is the maximum of its children. Allocations reach the inner nodes when their region ends.
  std::vector<uint16_t> free_count_tree_;
  size_t leaf_count_ = 0;
  uint64_t free_count_ = 0;
  size_t region_index_ = 0;
  uint32_t next_offset_ = BlockMask::kSize;
};

}  // namespace petal::blockstore
