#pragma once

#include "blockstore/block_allocator.h"
#include "blockstore/block_reader.h"
#include "blockstore/free_queue.h"
#include "blockstore/log_writer.h"
#include "blockstore/store_state.h"

namespace petal::blockstore {

// Decides whether a mutation fits on the device, and when freed locations can be reused.
//
// With a checkpoint image of S bytes, the log holds up to two checkpoints of 9/8 S, each after an
// interval of at most 1/16 of the log. So S must stay below 0.38 of the log. Write and Install stop
// at 1/4 and Zero at 1/3, which leaves room for the mutations that cannot fail.
class SpaceManager {
 public:
  SpaceManager(const Superblock& superblock, const StoreState& state, FreeSpaceMap& free_space,
               LogWriter& log, const BlockReader& reader, uint64_t max_pending_bytes);

  StoreUsage GetUsage() const;
  bool IsAtPendingLimit() const { return log_.GetPendingBytes() >= max_pending_bytes_; }
  // Where the open batch puts the entries that it removes from the index.
  FreeQueue& GetFreeQueue();

  struct RecordCounts {
    uint64_t total = 0;
    uint64_t data = 0;
    uint64_t damaged = 0;  // Each may keep a block that the range would otherwise free.
  };

  // On success, counts.data locations can be allocated for records that replace those of `index`
  // within `blocks` and `layers`. Fails as BlockStore's mutations do.
  Status AdmitRecords(const BlockIndex& index, BlockRange blocks, LayerRange layers,
                      RecordCounts counts);
  Status AdmitZero(const Replica& replica, BlockRange blocks, Layer layer) const;

  // Returns the locations for the data of an admitted mutation, valid until the next call.
  const Allocation& Allocate(SegmentId segment, uint64_t first_block, uint32_t block_count) {
    return allocator_.Allocate(segment, first_block, block_count, log_.GetOpenBatchNumber());
  }

 private:
  Status CheckImageSize(uint64_t added_size, uint64_t limit) const;
  // Returns whether `block_count` locations are free afterwards.
  bool ReleaseLocations(uint64_t block_count);

  const StoreState& state_;
  FreeSpaceMap& free_space_;
  LogWriter& log_;
  const BlockReader& reader_;
  const uint64_t max_pending_bytes_;
  const uint64_t log_capacity_;
  const uint64_t total_block_count_;
  // Leaves enough of the total for an overwrite on a full device.
  const uint64_t capacity_block_count_;
  FreeQueue free_queue_;
  BlockAllocator allocator_{free_space_, total_block_count_};
};

}  // namespace petal::blockstore
