#pragma once

#include "blockstore/block_reader.h"
#include "blockstore/log/log_reservation.h"
#include "blockstore/log/log_writer.h"
#include "blockstore/space/block_allocator.h"
#include "blockstore/space/free_queue.h"
#include "blockstore/store_state.h"

namespace petal::blockstore {

inline constexpr uint64_t kMinOverwriteReserve = 64;

// Returns how many of `data_block_count` blocks are kept for overwrites on a full device.
inline uint64_t CountOverwriteReserve(uint64_t data_block_count) {
  return std::clamp(data_block_count / 64, kMinOverwriteReserve,
                    4 * BlockStore::kMaxTransferBlocks);
}

// Decides whether a mutation fits on the device, and when freed locations can be reused.
// Block data and the LogReservation share the data area.
class SpaceManager {
 public:
  SpaceManager(EventLoop& loop, const Superblock& superblock, uint64_t data_block_count,
               StoreState& state, FreeSpaceMap& free_space, LogWriter& log,
               const BlockReader& reader, IndexPager& pager, uint64_t max_pending_bytes);

  // Appends the free `extent` to the data area.
  void AddLocations(Extent extent);

  StoreUsage GetUsage() const;
  bool IsAtPendingLimit() const { return log_.GetPendingBytes() >= max_pending_bytes_; }
  // The memory of the free space map and the allocator.
  uint64_t EstimateMemorySize() const { return free_space_.GetGroupCount() * 15; }
  // Lowers StoreUsage::change_log_budget_bytes.
  void LimitChangeLogs(uint64_t limit_bytes) { max_change_log_bytes_ = limit_bytes; }
  LogReservation& GetLogReservation() { return log_reservation_; }
  // Where the open batch puts the entries that it removes from the index.
  FreeQueue& GetFreeQueue();

  struct RecordCounts {
    uint64_t total = 0;
    uint64_t data = 0;
    uint64_t damaged = 0;  // Each may keep a block that the range would otherwise free.
    uint64_t whiteouts = 0;
    uint64_t released = 0;  // The kept blocks that are freed with these records.
  };

  // On success, counts.data locations can be allocated for records that replace those of `segment`
  // within `blocks` and `layers`. Fails as BlockStore's mutations do.
  Status AdmitRecords(SegmentId segment, BlockRange blocks, LayerRange layers, RecordCounts counts,
                      bool is_deferrable);
  Status AdmitZero(SegmentId segment, BlockRange blocks, Layer layer, bool is_deferrable);
  bool NeedsKeptBlocks() const;
  bool HasSpaceForReplica(SegmentId segment) const;
  // Returns whether the locations that are reserved for the log are free.
  bool HasSpaceForCheckpoint() {
    return ReleaseLocations(log_reservation_.GetBlockCount() - log_.GetOverflowBlockCount());
  }

  // Returns the locations for the data of an admitted mutation, valid until the next call.
  const Allocation& Allocate(SegmentId segment, uint64_t first_block, uint32_t block_count) {
    return allocator_.Allocate(segment, first_block, block_count,
                               log_.GetFirstUnsealedBatchNumber());
  }

  std::optional<Location> AllocateOverflowBlock();
  // See LeafWriter::Backend. They come alternately from both ends of the device, so that one defect
  // does not damage both copies of a leaf.
  std::vector<Location> AllocateLeafBlocks(uint64_t count, uint64_t replaced_count);
  // Returns whether the capacity allows any one leaf to be split.
  bool HasSpaceForLeaves() const;
  // Makes some freed locations reusable. Otherwise only writes do, and the others take memory.
  void DrainFreeQueue() { ReleaseLocations(kPageBlockCount); }

  // The free locations that optional work may take for a while. 0 if the store has failed.
  uint64_t CountSpareLocations() const;
  // Makes the locations that earlier mutations have freed reusable, except those under a read.
  Task<> ReleaseFreedLocations();

 private:
  // The image bytes that any mutation of `segment` adds by creating the replica.
  uint64_t GetCreationSize(SegmentId segment) const;
  bool FitsInCapacity(uint64_t added_block_count) const;
  // Returns whether so many locations are left that `added_count` more may be kept for any time.
  bool HasSpaceToKeep(uint64_t added_count) const;
  // Fails with Unavailable if `data_count` blocks must wait for the release of kept ones.
  Status CheckKeptBlocks(SegmentId segment, BlockRange blocks, LayerRange layers,
                         uint64_t data_count, bool is_deferrable);
  // Fails with Unavailable while too many mutations wait for their leaves or their watermark.
  Status CheckPendingMutations(SegmentId segment, bool is_deferrable) const;
  // Fails with Unavailable until the index of `blocks` is resident. It may count only a long
  // prefix.
  StatusOr<uint64_t> CountReplacedBlocks(SegmentId segment, BlockRange blocks, LayerRange layers);
  Status MakeDeviceFullError() const;
  // Fails with Unavailable unless `data_block_count` locations are free, besides those that the log
  // can still take of a reservation of `reserved_block_count`.
  Status EnsureFreeLocations(uint64_t data_block_count, uint64_t reserved_block_count);
  // Returns whether `block_count` locations are free afterwards.
  bool ReleaseLocations(uint64_t block_count);

  EventLoop& loop_;
  StoreState& state_;
  FreeSpaceMap& free_space_;
  LogWriter& log_;
  const BlockReader& reader_;
  IndexPager& pager_;
  const uint64_t max_pending_bytes_;
  uint64_t total_block_count_;
  // Leaves enough of the total for an overwrite on a full device.
  uint64_t capacity_block_count_;
  LogReservation log_reservation_;
  uint64_t max_change_log_bytes_ = UINT64_MAX;
  uint64_t next_overflow_location_ = 0;  // Location 0 is never free.
  FreeQueue free_queue_;
  BlockAllocator allocator_{free_space_, total_block_count_};
};

}  // namespace petal::blockstore
