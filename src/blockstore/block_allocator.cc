#include "blockstore/block_allocator.h"

#include <algorithm>

namespace petal::blockstore {
namespace {

// Long runs are scarce if none has this length, and at least half of the blocks are used.
constexpr uint32_t kLongRunLength = 32;
// Large writes are common above this share of about the last kShareWindow writes.
constexpr double kCommonShare = 0.1;
constexpr double kShareWindow = 256;

}  // namespace

const std::vector<Location>& BlockAllocator::Allocate(uint32_t block_count, uint64_t batch_number) {
  locations_.clear();
  if (block_count > 0) RecordWrite(block_count, batch_number);
  while (locations_.size() < block_count) {
    const Extent extent = ChooseExtent(block_count - locations_.size());
    free_space_.Take(extent);
    next_location_ = extent.GetEnd();
    for (uint32_t i = 0; i < extent.count; ++i) locations_.push_back(extent.location + i);
  }
  return locations_;
}

void BlockAllocator::RecordWrite(uint32_t block_count, uint64_t batch_number) {
  if (std::exchange(batch_number_, batch_number) != batch_number) {
    previous_batch_write_count_ = std::exchange(batch_write_count_, 0);
    next_location_ = 0;
  }
  ++batch_write_count_;
  // The floor keeps the average out of the slow subnormal range.
  large_write_share_ = std::max(
      1e-9, large_write_share_ + ((block_count > 1 ? 1 : 0) - large_write_share_) / kShareWindow);
}

Extent BlockAllocator::ChooseExtent(uint32_t block_count) const {
  if (free_space_.CountFreeBlocksAt(next_location_, block_count) == block_count) {
    return {static_cast<Location>(next_location_), block_count};
  }
  Extent run = free_space_.FindLongestRun();
  const bool may_merge = batch_write_count_ > 1 || previous_batch_write_count_ > 1;
  const bool are_runs_scarce =
      run.count < kLongRunLength && free_space_.GetFreeCount() <= total_block_count_ / 2;
  if (!may_merge || (are_runs_scarce && large_write_share_ > kCommonShare)) {
    run = free_space_.FindBestRun(block_count);
  }
  return {run.location, free_space_.CountFreeBlocksAt(run.location, block_count)};
}

}  // namespace petal::blockstore
