#pragma once

#include <map>

#include "blockstore/block_buffer.h"
#include "blockstore/device_format.h"
#include "runtime/device.h"

namespace petal::blockstore {

// Holds journaled blocks, and writes them to their chunks in the background in ascending order.
class InPlaceWriter {
 public:
  explicit InPlaceWriter(Device& device) : device_(device) {}

  void AddBlock(Location location, ByteSpan data) {
    Block& block = blocks_[location];
    block.data.assign(data.begin(), data.end());
    block.is_dirty = true;
    StartWrites();
  }

  void DiscardBlock(Location location) {
    const auto block = blocks_.find(location);
    if (block != blocks_.end() && !block->second.is_writing) blocks_.erase(block);
  }

  bool IsWriting(Location location) const {
    const auto block = blocks_.find(location);
    return block != blocks_.end() && block->second.is_writing;
  }

  ByteSpan FindBlock(Location location) const {
    const auto block = blocks_.find(location);
    return block == blocks_.end() ? ByteSpan() : ByteSpan(block->second.data);
  }

 private:
  static constexpr size_t kRetainedBlockCount = 1024;

  struct Block {
    std::vector<uint8_t> data;
    bool is_dirty = false;
    bool is_writing = false;
  };

  void StartWrites() {
    while (blocks_.size() > kRetainedBlockCount + 16 * write_count_) {
      auto block = blocks_.lower_bound(cursor_);
      if (block == blocks_.end()) block = blocks_.begin();
      const Location first = block->first;
      cursor_ = first + 1;
      uint32_t count = 0;
      for (; block != blocks_.end() && block->first == first + count && count < 16 &&
             !block->second.is_writing;
           ++block) {
        ++count;
      }
      if (count == 0) continue;
      cursor_ = first + count;
      BlockBuffer buffer(count);
      for (uint32_t i = 0; i < count; ++i) {
        Block& source = blocks_[first + i];
        std::memcpy(buffer.GetBlocks(i).data(), source.data.data(), kBlockSize);
        source.is_dirty = false;
        source.is_writing = true;
      }
      ++write_count_;
      const ByteSpan data = buffer.GetBlocks(0, count);
      device_.Write(first * kBlockSize, data,
                    [this, first, count, buffer = std::move(buffer)](const Status&) {
                      for (uint32_t i = 0; i < count; ++i) {
                        blocks_[first + i].is_writing = false;
                        if (!blocks_[first + i].is_dirty) blocks_.erase(first + i);
                      }
                      --write_count_;
                      StartWrites();
                    });
    }
  }

  Device& device_;
  std::map<Location, Block> blocks_;
  Location cursor_ = 0;
  size_t write_count_ = 0;
};

}  // namespace petal::blockstore
