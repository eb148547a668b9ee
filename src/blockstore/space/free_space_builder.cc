#include "blockstore/space/free_space_builder.h"

#include <algorithm>
#include <bit>

namespace petal::blockstore {

constexpr uint64_t kGroupSize = FreeSpaceMap::kMaxRunLength;
constexpr uint64_t kFreeGroup = ~uint64_t{0};
constexpr size_t kCacheLineSize = 64;
// In locations. Hardware prefetchers do not follow hundreds of queues.
constexpr size_t kPrefetchDistance = kCacheLineSize / sizeof(Location);

FreeSpaceBuilder::FreeSpaceBuilder(uint64_t begin, uint64_t end)
    : begin_(begin),
      end_(end),
      groups_(DivideRoundingUp(end, kGroupSize), kFreeGroup),
      queue_sizes_(DivideRoundingUp(end, kRegionSize)),
      locations_(std::make_unique_for_overwrite<Location[]>(queue_sizes_.size() * kQueueCapacity +
                                                            kPrefetchDistance)) {
  std::fill_n(groups_.begin(), begin / kGroupSize, 0);
  groups_[begin / kGroupSize] &= kFreeGroup << begin % kGroupSize;
  groups_.back() &= kFreeGroup >> (groups_.size() * kGroupSize - end);
}

void FreeSpaceBuilder::AddUsed(std::span<const IndexEntry> entries) {
  for (size_t i = 0; i < entries.size(); i += kCacheLineSize / sizeof(IndexEntry)) {
    __builtin_prefetch(&entries[i]);
  }
  // The copies stay in registers across the stores.
  const uint64_t end = end_;
  uint16_t* const sizes = queue_sizes_.data();
  Location* const locations = locations_.get();
  for (const IndexEntry entry : entries) {
    if (entry.location >= end || !entry.HasData()) [[unlikely]] {
      is_valid_ &= !entry.HasData();
      continue;
    }
    const size_t region_index = entry.location / kRegionSize;
    const size_t size = sizes[region_index]++;
    Location* const tail = &locations[region_index * kQueueCapacity + size];
    *tail = entry.location;
    __builtin_prefetch(tail + kPrefetchDistance, /*rw=*/1);
    if (size + 1 == kQueueCapacity) [[unlikely]]
      DrainQueue(region_index);
  }
}

void FreeSpaceBuilder::AddUsedGroup(uint64_t group_index, uint64_t used_bits) {
  used_count_ += std::popcount(used_bits);
  if (group_index < groups_.size()) groups_[group_index] &= ~used_bits;
}

void FreeSpaceBuilder::DrainQueue(size_t region_index) {
  const size_t first_group_index = region_index * kRegionSize / kGroupSize;
  const size_t end_group_index =
      std::min(first_group_index + kRegionSize / kGroupSize, groups_.size());
  for (size_t i = first_group_index; i < end_group_index; i += kCacheLineSize / sizeof(uint64_t)) {
    __builtin_prefetch(&groups_[i]);
  }
  const size_t size = std::exchange(queue_sizes_[region_index], 0);
  used_count_ += size;
  for (const Location location : std::span(&locations_[region_index * kQueueCapacity], size)) {
    groups_[location / kGroupSize] &= ~(uint64_t{1} << location % kGroupSize);
  }
}

void FreeSpaceBuilder::DrainQueues() {
  for (size_t i = 0; i < queue_sizes_.size(); ++i) {
    if (queue_sizes_[i] > 0) DrainQueue(i);
  }
}

void FreeSpaceBuilder::Merge(FreeSpaceBuilder& other) {
  other.DrainQueues();
  for (size_t i = 0; i < groups_.size(); ++i) groups_[i] &= other.groups_[i];
  used_count_ += other.used_count_;
  is_valid_ &= other.is_valid_;
}

std::optional<FreeSpaceMap> FreeSpaceBuilder::Finish() && {
  DrainQueues();
  FreeSpaceMap map(std::move(groups_));
  if (!is_valid_ || map.GetFreeCount() + used_count_ != end_ - begin_) return std::nullopt;
  return map;
}

}  // namespace petal::blockstore
