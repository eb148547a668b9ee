#pragma once

#include <array>
#include <cstdlib>
#include <memory>
#include <span>
#include <utility>

#include "blockstore/byte_codec.h"
#include "blockstore/index/index_entry.h"

namespace petal::blockstore {

// A sequence of up to kMaxSize entries. These arrays are most of a store's memory.
//
// Random first writes make all arrays grow at once. As single allocations they would leave gaps in
// the heap that none of them fits any more. So an array consists of chunks of one size, and only
// the first grows gradually. See journal/index-memory.md.
class EntryArray {
 public:
  static constexpr uint32_t kMaxSize = 512;

  EntryArray() = default;
  // `bytes` holds up to kMaxSize entries.
  explicit EntryArray(ByteSpan bytes);
  EntryArray(const EntryArray& other) { *this = other; }
  EntryArray(EntryArray&& other) noexcept { *this = std::move(other); }
  EntryArray& operator=(const EntryArray& other);
  EntryArray& operator=(EntryArray&& other) noexcept;

  uint32_t GetSize() const { return size_; }
  bool IsEmpty() const { return size_ == 0; }
  IndexEntry& operator[](uint32_t index) { return chunks_[index / kChunkSize][index % kChunkSize]; }
  const IndexEntry& operator[](uint32_t index) const {
    return chunks_[index / kChunkSize][index % kChunkSize];
  }

  // Calls `function(std::span<const IndexEntry>)` for consecutive parts of the array.
  template <typename Function>
  void ForEachChunk(Function function) const {
    for (uint32_t i = 0; i < size_; i += kChunkSize) {
      function(std::span(&(*this)[i], std::min(size_ - i, kChunkSize)));
    }
  }

  void Insert(uint32_t index, IndexEntry entry);
  void Erase(uint32_t index);
  // Keeps the first `size` entries, and releases memory if a quarter is then unused.
  void Truncate(uint32_t size);
  // Keeps the memory.
  void Clear() { size_ = 0; }

 private:
  static constexpr uint32_t kChunkSize = 64;

  struct ChunkDeleter {
    void operator()(IndexEntry* chunk) const { std::free(chunk); }
  };

  // Requires capacity >= size_.
  void SetCapacity(uint32_t capacity);

  std::array<std::unique_ptr<IndexEntry[], ChunkDeleter>, kMaxSize / kChunkSize> chunks_;
  uint32_t size_ = 0;
  uint32_t capacity_ = 0;
};

}  // namespace petal::blockstore
