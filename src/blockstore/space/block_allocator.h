#pragma once

#include "blockstore/space/free_space_map.h"
#include "blockstore/space/write_frequency.h"

namespace petal::blockstore {

// Where one write goes.
struct Allocation {
  std::vector<Location> locations;
  // The write lies apart from the others of its batch, which continue each other around it.
  bool is_cold = false;
};

// Chooses the locations of new data, to minimize the device requests of writes and later reads.
//
// The writes of a batch follow each other in the longest free run, or after the last batch, which
// merges them. But that splits the runs that large writes need. So a write takes the shortest run
// that holds it if it has nothing to merge with, or if long runs are scarce and large writes are
// common. Once all runs are short, so does a cold write: it fills an isolated free block for a long
// time, and the free space collects among the hot data. The numbers behind these rules are in
// journal/block-allocation.md.
class BlockAllocator {
 public:
  BlockAllocator(FreeSpaceMap& free_space, uint64_t total_block_count)
      : free_space_(free_space),
        total_block_count_(total_block_count),
        frequency_(total_block_count) {}

  // Returns the locations of one write of the batch `batch_number`, valid until the next call.
  // Requires `block_count` free blocks.
  const Allocation& Allocate(SegmentId segment, uint64_t first_block, uint32_t block_count,
                             uint64_t batch_number);

  void AddBlocks(uint64_t block_count) { total_block_count_ += block_count; }

 private:
  void RecordWrite(uint32_t block_count, uint64_t batch_number);
  bool IsHalfFull() const { return free_space_.GetFreeCount() <= total_block_count_ / 2; }
  // False on a device that is less than half full.
  bool AreRunsShorterThan(uint32_t length) const;
  // Returns a free extent of 1 to `block_count` blocks.
  Extent ChooseExtent(uint32_t block_count) const;

  FreeSpaceMap& free_space_;
  uint64_t total_block_count_;
  uint64_t batch_number_ = 0;
  uint64_t batch_write_count_ = 0;
  uint32_t batch_block_count_ = 0;
  uint64_t previous_batch_write_count_ = 0;
  double large_write_share_ = 0;  // A moving average. A large write has more than one block.
  uint64_t next_location_ = 0;    // After the batch's last hot extent. Location 0 is never free.
  WriteFrequency frequency_;
  Allocation allocation_;
};

}  // namespace petal::blockstore
