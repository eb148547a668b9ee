#pragma once

#include <memory>
#include <optional>

#include "blockstore/index/index_entry.h"
#include "blockstore/space/free_space_map.h"

namespace petal::blockstore {

// Derives the free space from the used locations, in any order.
//
// After random writes, each location of an index page lies in another cache line of the bitmap. So
// locations are first collected by region, and a region's bits are cleared while they are cached.
class FreeSpaceBuilder {
 public:
  // The data area is the nonempty range [begin, end).
  FreeSpaceBuilder(uint64_t begin, uint64_t end);

  // Marks the locations of the entries that have data as used.
  void AddUsed(std::span<const IndexEntry> entries);
  // The same for a bit mask of one group of the FreeSpaceMap.
  void AddUsedGroup(uint64_t group_index, uint64_t used_bits);

  // Adds the locations of `other`, which has the same data area.
  void Merge(FreeSpaceBuilder& other);

  // Returns nullopt if a location was added twice, or lies outside the data area.
  std::optional<FreeSpaceMap> Finish() &&;

 private:
  // 128 KiB of the bitmap.
  static constexpr uint64_t kRegionSize = 1 << 20;
  // Not a power of two, so that the ends of the queues fall into different cache sets.
  static constexpr size_t kQueueCapacity = 16 * 1024 + 16;

  void DrainQueue(size_t region_index);
  void DrainQueues();

  const uint64_t begin_;
  const uint64_t end_;
  std::vector<uint64_t> groups_;
  std::vector<uint16_t> queue_sizes_;
  std::unique_ptr<Location[]> locations_;  // A queue for each region.
  uint64_t used_count_ = 0;
  bool is_valid_ = true;
};

}  // namespace petal::blockstore
