#include "blockstore/block_allocator.h"

namespace petal::blockstore {

BlockAllocator::BlockAllocator(uint64_t begin, uint64_t end)
    : regions_(DivideRoundingUp(end, kRegionSize)) {
  for (size_t i = begin / kRegionSize; i < regions_.size(); ++i) {
    const uint64_t base = i * kRegionSize;
    regions_[i] =
        BlockMask::MakeRange(std::max(begin, base) - base, std::min(end - base, kRegionSize));
  }
}

void BlockAllocator::FinishReserving() {
  leaf_count_ = std::bit_ceil(regions_.size());
  free_count_tree_.resize(2 * leaf_count_);
  for (size_t i = 0; i < regions_.size(); ++i) {
    free_count_ += free_count_tree_[leaf_count_ + i] = regions_[i].GetCount();
    UpdateAncestors(i);
  }
}

Location BlockAllocator::Allocate() {
  PETAL_CHECK(free_count_ > 0);
  uint32_t offset = regions_[region_index_].FindNext(next_offset_);
  if (offset == kRegionSize) {
    UpdateAncestors(region_index_);
    region_index_ = FindEmptiestRegion();
    offset = regions_[region_index_].FindNext(0);
    PETAL_CHECK(offset < kRegionSize);
  }
  regions_[region_index_].Remove(offset);
  --free_count_tree_[leaf_count_ + region_index_];
  --free_count_;
  next_offset_ = offset + 1;
  return region_index_ * kRegionSize + offset;
}

void BlockAllocator::Free(Location location) {
  const size_t region_index = location / kRegionSize;
  PETAL_CHECK(!regions_[region_index].Contains(location % kRegionSize));
  regions_[region_index].Add(location % kRegionSize);
  ++free_count_tree_[leaf_count_ + region_index];
  ++free_count_;
  UpdateAncestors(region_index);
}

void BlockAllocator::UpdateAncestors(size_t region_index) {
  for (size_t node = (leaf_count_ + region_index) / 2; node > 0; node /= 2) {
    const uint16_t maximum = std::max(free_count_tree_[2 * node], free_count_tree_[2 * node + 1]);
    if (free_count_tree_[node] == maximum) return;
    free_count_tree_[node] = maximum;
  }
}

size_t BlockAllocator::FindEmptiestRegion() const {
  size_t node = 1;
  while (node < leaf_count_) {
    node = 2 * node + (free_count_tree_[2 * node] >= free_count_tree_[2 * node + 1] ? 0 : 1);
  }
  return node - leaf_count_;
}

}  // namespace petal::blockstore
