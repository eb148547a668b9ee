#include "blockstore/space/block_allocator.h"

#include <algorithm>

namespace petal::blockstore {
namespace {

// Long runs are scarce if none has this length, and at least half of the blocks are used.
constexpr uint32_t kLongRunLength = 32;
// Cold writes stay in their batch's run while a run has this length.
constexpr uint32_t kShortRunLength = 6;
// Large writes are common above this share of about the last kShareWindow writes.
constexpr double kCommonShare = 0.1;
constexpr double kShareWindow = 256;

}  // namespace

const Allocation& BlockAllocator::Allocate(SegmentId segment, uint64_t first_block,
                                           uint32_t block_count, uint64_t batch_number) {
  std::vector<Location>& locations = allocation_.locations;
  locations.clear();
  if (block_count == 0) return allocation_;
  RecordWrite(block_count, batch_number);
  allocation_.is_cold = IsHalfFull() && frequency_.RecordWrite(segment, first_block, block_count) &&
                        AreRunsShorterThan(kShortRunLength);
  while (locations.size() < block_count) {
    const Extent extent = ChooseExtent(block_count - locations.size());
    free_space_.Take(extent);
    if (!allocation_.is_cold) next_location_ = extent.GetEnd();
    for (uint32_t i = 0; i < extent.count; ++i) locations.push_back(extent.location + i);
  }
  return allocation_;
}

void BlockAllocator::RecordWrite(uint32_t block_count, uint64_t batch_number) {
  if (std::exchange(batch_number_, batch_number) != batch_number) {
    previous_batch_write_count_ = std::exchange(batch_write_count_, 0);
    // A new run for each batch would soon split every long run of the device.
    const uint32_t expected_count =
        std::min(std::exchange(batch_block_count_, 0), FreeSpaceMap::kMaxRunLength);
    if (previous_batch_write_count_ < 2 ||
        free_space_.CountFreeBlocksAt(next_location_, expected_count) < expected_count) {
      next_location_ = 0;
    }
  }
  batch_block_count_ += block_count;
  ++batch_write_count_;
  // The floor keeps the average out of the slow subnormal range.
  large_write_share_ = std::max(
      1e-9, large_write_share_ + ((block_count > 1 ? 1 : 0) - large_write_share_) / kShareWindow);
}

bool BlockAllocator::AreRunsShorterThan(uint32_t length) const {
  return IsHalfFull() && free_space_.FindLongestRun().count < length;
}

Extent BlockAllocator::ChooseExtent(uint32_t block_count) const {
  if (!allocation_.is_cold &&
      free_space_.CountFreeBlocksAt(next_location_, block_count) == block_count) {
    return {static_cast<Location>(next_location_), block_count};
  }
  const bool may_merge =
      !allocation_.is_cold && (batch_write_count_ > 1 || previous_batch_write_count_ > 1);
  const Extent run =
      !may_merge || (large_write_share_ > kCommonShare && AreRunsShorterThan(kLongRunLength))
          ? free_space_.FindBestRun(block_count)
          : free_space_.FindLongestRun();
  return {run.location, free_space_.CountFreeBlocksAt(run.location, block_count)};
}

}  // namespace petal::blockstore
