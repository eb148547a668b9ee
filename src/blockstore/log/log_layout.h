#pragma once

#include <deque>
#include <utility>
#include <vector>

#include "blockstore/device_format.h"
#include "blockstore/device_io.h"
#include "blockstore/space/free_space_map.h"

namespace petal::blockstore {

// The location of each log block that recovery can need. A log block lies in the ring, unless its
// slot there may still be needed. It is then an overflow block, which lies in the data area.
class LogLayout {
 public:
  struct OverflowBlock {
    uint64_t log_block_index = 0;
    Location location = 0;
  };

  explicit LogLayout(const Superblock& superblock = {}) : superblock_(superblock) {}

  // Finds the overflow blocks of `commit` from `begin` on. Unless `links` are those of its last
  // one, the result is unverified until ReadLog has checked that block. Fails as ReadLog does.
  static Task<StatusOr<LogLayout>> Load(DeviceIo io, Superblock superblock, Commit commit,
                                        OverflowLinks links, LogCursor begin);

  // Returns nothing if the block lies in the ring.
  std::optional<Location> FindOverflowLocation(uint64_t log_block_index) const;
  Location GetLocation(uint64_t log_block_index) const {
    return FindOverflowLocation(log_block_index)
        .value_or(superblock_.GetLogLocation(log_block_index));
  }
  // Of the block's parity group. Returns nothing if the store has no parity blocks.
  std::optional<Location> GetParityLocation(uint64_t log_block_index) const;
  // Of that group's spare block. Returns nothing if the store has none.
  std::optional<Location> GetSpareParityLocation(uint64_t log_block_index) const;
  void SetSpareParityLocations(const std::array<Location, kMaxParityStride>& locations) {
    superblock_.spare_parity_locations = locations;
  }
  // Returns whether the group of a block up to `end_index` may have reused the parity block of the
  // earlier `log_block_index`.
  bool IsParityReused(uint64_t log_block_index, uint64_t end_index) const;
  uint64_t GetParityStride() const {
    return std::clamp<uint64_t>(superblock_.parity_stride, 1, kMaxParityStride);
  }
  void SetParityStride(uint64_t stride) { superblock_.parity_stride = stride; }
  // Returns the index of the first log block in the parity stripe of `log_block_index`.
  uint64_t GetStripeStart(uint64_t log_block_index) const {
    return log_block_index - log_block_index % (kParityGroupSize * GetParityStride());
  }
  // For a store whose parity blocks lie in the data area.
  void SetParityLocations(std::vector<Location> locations) {
    parity_locations_ = std::move(locations);
  }
  // Returns the longest extent, of 1 to `max_count` blocks, that holds consecutive log blocks.
  Extent GetExtent(uint64_t log_block_index, uint64_t max_count) const;
  // Ascending by log_block_index.
  const std::deque<OverflowBlock>& GetOverflowBlocks() const { return overflow_blocks_; }
  // The blocks of the ring and the overflow blocks.
  uint64_t GetBlockCount() const { return superblock_.log_block_count + overflow_blocks_.size(); }

  bool FitsInRing(uint64_t log_block_index) const {
    return log_block_index - first_needed_index_ < superblock_.log_block_count;
  }
  void AddOverflowBlock(uint64_t log_block_index, Location location) {
    overflow_blocks_.push_back({log_block_index, location});
  }
  // For the header of the last overflow block, and for commit blocks.
  OverflowLinks GetLastOverflowLinks() const;
  // Frees the ring slots and overflow blocks that lie wholly before the log position `position`.
  void ReleaseBefore(uint64_t position, FreeSpaceMap& free_space);
  // The value for CheckpointState::last_overflow_location.
  Location GetLastOverflowLocation() const {
    return overflow_blocks_.empty() ? 0 : overflow_blocks_.back().location;
  }

 private:
  // Returns the links in the header of `block` if its checksum matches. Fails as ReadLog does.
  Task<StatusOr<OverflowLinks>> ReadVerifiedLinks(DeviceIo io, OverflowBlock block,
                                                  LogCursor begin) const;

  Superblock superblock_;
  uint64_t first_needed_index_ = 0;
  std::vector<Location> parity_locations_;
  std::deque<OverflowBlock> overflow_blocks_;
};

}  // namespace petal::blockstore
