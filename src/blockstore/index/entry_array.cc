#include "blockstore/index/entry_array.h"

#include <algorithm>
#include <cstring>

namespace petal::blockstore {
namespace {

// A restart takes its chunks from consecutive addresses, none of which is cached. So this loads the
// `size` bytes that a later chunk will get.
void PrefetchLaterChunk(const void* chunk, size_t size) {
  constexpr uintptr_t kDistance = 8 * kKiB;
  constexpr size_t kCacheLineSize = 64;
  for (size_t offset = 0; offset < size; offset += kCacheLineSize) {
    const uintptr_t address = reinterpret_cast<uintptr_t>(chunk) + kDistance + offset;
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the address belongs to no object yet.
    __builtin_prefetch(reinterpret_cast<const void*>(address), /*rw=*/1);
  }
}

}  // namespace

EntryArray::EntryArray(ByteSpan bytes) {
  SetCapacity(bytes.size() / sizeof(IndexEntry));
  size_ = capacity_;
  for (uint32_t i = 0; i < size_; i += kChunkSize) {
    const size_t size = std::min(size_ - i, kChunkSize) * sizeof(IndexEntry);
    PrefetchLaterChunk(GetAddress(i), size);
    std::memcpy(GetAddress(i), &bytes[i * sizeof(IndexEntry)], size);
  }
}

EntryArray EntryArray::MakeUniform(uint32_t size, uint32_t version_bound) {
  PETAL_CHECK(size <= kMaxSize);
  EntryArray array;
  array.size_ = size;
  array.version_bound_ = version_bound;
  return array;
}

EntryArray& EntryArray::operator=(const EntryArray& other) {
  if (this == &other) return *this;
  if (other.IsUniform()) return *this = MakeUniform(other.size_, other.version_bound_);
  size_ = other.size_;
  SetCapacity(size_);
  for (uint32_t i = 0; i < size_; ++i) *GetAddress(i) = other[i];
  return *this;
}

EntryArray& EntryArray::operator=(EntryArray&& other) noexcept {
  chunks_ = std::move(other.chunks_);
  size_ = std::exchange(other.size_, 0);
  capacity_ = std::exchange(other.capacity_, 0);
  version_bound_ = other.version_bound_;
  return *this;
}

void EntryArray::Insert(uint32_t index, IndexEntry entry) {
  if (IsUniform()) AllocateUniformEntries();
  if (size_ == capacity_) {
    SetCapacity(size_ < kChunkSize ? std::min<uint32_t>(size_ + size_ / 8 + 1, kChunkSize)
                                   : (size_ / kChunkSize + 1) * kChunkSize);
  }
  ++size_;
  // Each chunk passes its last entry on to the next.
  while (index < size_) {
    const uint32_t end = std::min<uint32_t>(size_, (index / kChunkSize + 1) * kChunkSize);
    IndexEntry* const first = GetAddress(index);
    const IndexEntry carried = end < size_ ? (*this)[end - 1] : IndexEntry();
    std::memmove(first + 1, first, (end - index - 1) * sizeof(IndexEntry));
    *first = std::exchange(entry, carried);
    index = end;
  }
}

void EntryArray::Erase(uint32_t index) {
  for (; !IsUniform() && index + 1 < size_; ++index) *GetAddress(index) = *GetAddress(index + 1);
  Truncate(size_ - 1);
}

void EntryArray::Truncate(uint32_t size) {
  size_ = size;
  if (size_ < capacity_ * 3 / 4) SetCapacity(size_);
}

void EntryArray::AllocateUniformEntries() {
  SetCapacity(size_);
  for (uint32_t i = 0; i < size_; ++i) *GetAddress(i) = GetUniformEntry();
}

void EntryArray::SetCapacity(uint32_t capacity) {
  PETAL_CHECK(capacity <= kMaxSize);
  for (uint32_t i = std::min<uint32_t>(capacity, capacity_) / kChunkSize; i < chunks_.size(); ++i) {
    if (capacity <= i * kChunkSize) {
      chunks_[i].reset();
      continue;
    }
    const size_t size = std::min(capacity - i * kChunkSize, kChunkSize) * sizeof(IndexEntry);
    chunks_[i].reset(static_cast<IndexEntry*>(std::realloc(chunks_[i].release(), size)));
    PETAL_CHECK(chunks_[i] != nullptr);
  }
  capacity_ = capacity;
}

}  // namespace petal::blockstore
