#pragma once

#include <memory>

#include "base/bytes.h"
#include "base/units.h"

namespace petal::blockstore {

// Uninitialized memory that is aligned for device I/O. Moving it keeps its address.
class BlockBuffer {
 public:
  BlockBuffer() = default;
  explicit BlockBuffer(uint64_t block_count);

  uint64_t GetBlockCount() const { return block_count_; }

  MutableByteSpan GetBlocks(uint64_t first_index, uint64_t count = 1) const {
    PETAL_CHECK(first_index + count <= block_count_);
    return {bytes_.get() + first_index * kBlockSize, count * kBlockSize};
  }

 private:
  struct Deleter {
    void operator()(uint8_t* bytes) const;

    bool is_pooled;
  };

  std::unique_ptr<uint8_t, Deleter> bytes_;
  uint64_t block_count_ = 0;
};

}  // namespace petal::blockstore
