#pragma once

#include <vector>

#include "blockstore/block_buffer.h"
#include "blockstore/device_format.h"

namespace petal::blockstore {

// Blocks that wait to be written. Those added at consecutive locations become one device write.
class WriteBuffer {
 public:
  struct Transfer {
    Location location = 0;
    MutableByteSpan bytes;
  };

  explicit WriteBuffer(uint64_t chunk_block_count) : chunk_block_count_(chunk_block_count) {}

  const std::vector<Transfer>& GetTransfers() const { return transfers_; }

  // Returns the memory for the block at `location`, which is valid until Clear.
  MutableByteSpan AddBlock(Location location) {
    const uint64_t chunk_index = block_count_ / chunk_block_count_;
    const uint64_t block_index = block_count_++ % chunk_block_count_;
    if (chunk_index == chunks_.size()) chunks_.emplace_back(chunk_block_count_);
    const MutableByteSpan block = chunks_[chunk_index].GetBlocks(block_index);
    if (block_index > 0 &&
        transfers_.back().location + transfers_.back().bytes.size() / kBlockSize == location) {
      transfers_.back().bytes = {transfers_.back().bytes.data(), block.data() + kBlockSize};
    } else {
      transfers_.push_back({location, block});
    }
    return block;
  }

  void Clear() {
    if (chunks_.size() > kRetainedChunkCount) chunks_.resize(kRetainedChunkCount);
    transfers_.clear();
    block_count_ = 0;
  }

 private:
  static constexpr size_t kRetainedChunkCount = 8;

  const uint64_t chunk_block_count_;
  std::vector<BlockBuffer> chunks_;
  std::vector<Transfer> transfers_;
  uint64_t block_count_ = 0;
};

}  // namespace petal::blockstore
