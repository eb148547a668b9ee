#pragma once

#include <algorithm>
#include <array>
#include <cstdlib>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "blockstore/byte_codec.h"
#include "blockstore/index/index_entry.h"

namespace petal::blockstore {

// A sequence of up to kMaxSize entries. These arrays are most of a store's memory.
//
// Random first writes make all arrays grow at once. As single allocations they would leave gaps in
// the heap that none of them fits any more. So an array consists of chunks of one size, and only
// the first grows gradually. See journal/index-memory.md.
//
// A *uniform* array has only kLost entries with one version bound, and no chunks. A lost leaf has
// one for each page and snapshot. Changing an entry gives it chunks.
class EntryArray {
 public:
  static constexpr uint32_t kMaxSize = 512;

  EntryArray() = default;
  // `bytes` holds up to kMaxSize entries.
  explicit EntryArray(ByteSpan bytes);
  static EntryArray MakeUniform(uint32_t size, uint32_t version_bound);
  EntryArray(const EntryArray& other) { *this = other; }
  EntryArray(EntryArray&& other) noexcept { *this = std::move(other); }
  EntryArray& operator=(const EntryArray& other);
  EntryArray& operator=(EntryArray&& other) noexcept;

  uint32_t GetSize() const { return size_; }
  bool IsEmpty() const { return size_ == 0; }
  bool IsUniform() const { return size_ > capacity_; }
  IndexEntry operator[](uint32_t index) const {
    return IsUniform() ? GetUniformEntry() : *GetAddress(index);
  }
  // Returns the former entry.
  IndexEntry Replace(uint32_t index, IndexEntry entry) {
    if (IsUniform()) AllocateUniformEntries();
    return std::exchange(*GetAddress(index), entry);
  }
  void Prefetch(uint32_t index) const {
    if (index < std::min(size_, capacity_)) __builtin_prefetch(GetAddress(index));
  }

  // Calls `function(std::span<const IndexEntry>)` for consecutive parts of the array.
  template <typename Function>
  void ForEachChunk(Function function) const {
    const std::vector<IndexEntry> uniform(IsUniform() ? kChunkSize : 0, GetUniformEntry());
    for (uint32_t i = 0; i < size_; i += kChunkSize) {
      function(
          std::span(IsUniform() ? uniform.data() : GetAddress(i), std::min(size_ - i, kChunkSize)));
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

  IndexEntry GetUniformEntry() const { return {IndexEntry::kLostLocation, version_bound_}; }
  // Requires index < capacity_.
  IndexEntry* GetAddress(uint32_t index) const {
    return &chunks_[index / kChunkSize][index % kChunkSize];
  }
  void AllocateUniformEntries();
  // Requires capacity >= size_.
  void SetCapacity(uint32_t capacity);

  std::array<std::unique_ptr<IndexEntry[], ChunkDeleter>, kMaxSize / kChunkSize> chunks_;
  uint16_t size_ = 0;
  uint16_t capacity_ = 0;
  uint32_t version_bound_ = 0;  // Of a uniform array.
};

}  // namespace petal::blockstore
