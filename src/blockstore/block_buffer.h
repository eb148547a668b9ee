#pragma once

#include <memory>

#include "base/bytes.h"
#include "base/units.h"

namespace petal::blockstore {

// Uninitialized memory that is aligned for device I/O. Moving it keeps its address.
class BlockBuffer {
 public:
  BlockBuffer() = default;
  explicit BlockBuffer(uint64_t block_count)
      : blocks_(std::make_unique_for_overwrite<Block[]>(block_count)), block_count_(block_count) {}

  uint64_t GetBlockCount() const { return block_count_; }

  MutableByteSpan GetBlocks(uint64_t first_index, uint64_t count = 1) const {
    PETAL_CHECK(first_index + count <= block_count_);
    return {reinterpret_cast<uint8_t*>(blocks_.get() + first_index), count * kBlockSize};
  }

 private:
  struct alignas(kBlockSize) Block {
    uint8_t bytes[kBlockSize];
  };

  std::unique_ptr<Block[]> blocks_;
  uint64_t block_count_ = 0;
};

}  // namespace petal::blockstore
