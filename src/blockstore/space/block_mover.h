#pragma once

#include <vector>

#include "blockstore/device_io.h"
#include "blockstore/space/space_manager.h"

namespace petal::blockstore {

// A data record, as the index held it when the move was planned, and where its data is to go.
struct BlockMove {
  SegmentId segment;
  uint32_t block = 0;
  IndexEntry entry;
  Location destination = 0;
};

// Copies data to other locations of the device. No read, change log or peer can see a move.
// A request may wait for a whole transfer, so a slow device gets few moves in each.
class BlockMover {
 public:
  // Applies a kRelocate record and appends it to the log.
  using CommitFunction = absl::AnyInvocable<void(SegmentId, std::span<const IndexRecord>)>;

  BlockMover(DeviceIo io, IndexPager& pager, FreeSpaceMap& free_space, LogWriter& log,
             CommitFunction commit)
      : io_(io), pager_(pager), free_space_(free_space), log_(log), commit_(std::move(commit)) {}

  // The caller has taken the destinations from the free space. A block that has been replaced, is
  // damaged or cannot be read stays, and its destination is freed. Ends when the moves are durable.
  // One call at a time.
  Task<> MoveBlocks(std::span<const BlockMove> moves);

 private:
  static constexpr size_t kMinTransferSize = 2;
  static constexpr size_t kMaxTransferSize = BlockStore::kMaxTransferBlocks;

  // Reads and commits `moves`, and waits until they are durable.
  Task<> TransferBlocks(std::span<const BlockMove> moves);
  void AdaptTransferSize(size_t move_count, Duration duration);
  // Reads the data of moves[i] into block i of buffer_, and sets is_block_read_[i].
  Task<> ReadBlocks(std::span<const BlockMove> moves);
  // Loads the index of the moves, as far as that succeeds.
  Task<std::vector<IndexPin>> LoadIndex(std::span<const BlockMove> moves);
  void CommitMoves(std::span<const BlockMove> moves);

  const DeviceIo io_;
  IndexPager& pager_;
  FreeSpaceMap& free_space_;
  LogWriter& log_;
  CommitFunction commit_;
  size_t transfer_size_ = io_.device.HasBandwidthLimit() ? kMinTransferSize : kMaxTransferSize;
  BlockBuffer buffer_;
  // False for the blocks of a failed read, whose bytes in buffer_ are indeterminate.
  std::vector<bool> is_block_read_;
};

}  // namespace petal::blockstore
