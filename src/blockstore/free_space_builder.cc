#include "blockstore/free_space_builder.h"

#include <algorithm>

namespace petal::blockstore {

constexpr uint64_t kGroupSize = FreeSpaceMap::kMaxRunLength;
constexpr uint64_t kFreeGroup = ~uint64_t{0};

FreeSpaceBuilder::FreeSpaceBuilder(uint64_t begin, uint64_t end)
    : groups_(DivideRoundingUp(end, kGroupSize), kFreeGroup),
      queue_sizes_(DivideRoundingUp(end, kRegionSize)),
      locations_(std::make_unique_for_overwrite<Location[]>(queue_sizes_.size() * kQueueCapacity)),
      expected_free_count_(end - begin) {
  std::fill_n(groups_.begin(), begin / kGroupSize, 0);
  groups_[begin / kGroupSize] &= kFreeGroup << begin % kGroupSize;
  groups_.back() &= kFreeGroup >> (groups_.size() * kGroupSize - end);
}

void FreeSpaceBuilder::DrainQueue(size_t region_index) {
  constexpr size_t kGroupsPerCacheLine = 8;
  const size_t first_group_index = region_index * kRegionSize / kGroupSize;
  const size_t end_group_index =
      std::min(first_group_index + kRegionSize / kGroupSize, groups_.size());
  for (size_t i = first_group_index; i < end_group_index; i += kGroupsPerCacheLine) {
    __builtin_prefetch(&groups_[i]);
  }
  const size_t size = std::exchange(queue_sizes_[region_index], 0);
  expected_free_count_ -= size;
  for (const Location location : std::span(&locations_[region_index * kQueueCapacity], size)) {
    groups_[location / kGroupSize] &= ~(uint64_t{1} << location % kGroupSize);
  }
}

std::optional<FreeSpaceMap> FreeSpaceBuilder::Finish() && {
  for (size_t i = 0; i < queue_sizes_.size(); ++i) {
    if (queue_sizes_[i] > 0) DrainQueue(i);
  }
  FreeSpaceMap map(std::move(groups_));
  if (map.GetFreeCount() != expected_free_count_) return std::nullopt;
  return map;
}

}  // namespace petal::blockstore
