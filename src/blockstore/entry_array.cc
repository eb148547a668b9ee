#include "blockstore/entry_array.h"

#include <algorithm>
#include <cstring>

namespace petal::blockstore {

EntryArray::EntryArray(ByteSpan bytes) {
  SetCapacity(bytes.size() / sizeof(IndexEntry));
  size_ = capacity_;
  for (uint32_t i = 0; i < size_; i += kChunkSize) {
    std::memcpy(&(*this)[i], &bytes[i * sizeof(IndexEntry)],
                std::min(size_ - i, kChunkSize) * sizeof(IndexEntry));
  }
}

EntryArray& EntryArray::operator=(const EntryArray& other) {
  if (this == &other) return *this;
  size_ = other.size_;
  SetCapacity(size_);
  for (uint32_t i = 0; i < size_; ++i) (*this)[i] = other[i];
  return *this;
}

EntryArray& EntryArray::operator=(EntryArray&& other) noexcept {
  chunks_ = std::move(other.chunks_);
  size_ = std::exchange(other.size_, 0);
  capacity_ = std::exchange(other.capacity_, 0);
  return *this;
}

void EntryArray::Insert(uint32_t index, IndexEntry entry) {
  if (size_ == capacity_) {
    SetCapacity(size_ < kChunkSize ? std::min(size_ + size_ / 8 + 1, kChunkSize)
                                   : (size_ / kChunkSize + 1) * kChunkSize);
  }
  ++size_;
  // Each chunk passes its last entry on to the next.
  while (index < size_) {
    const uint32_t end = std::min(size_, (index / kChunkSize + 1) * kChunkSize);
    IndexEntry* const first = &(*this)[index];
    const IndexEntry carried = end < size_ ? (*this)[end - 1] : IndexEntry();
    std::memmove(first + 1, first, (end - index - 1) * sizeof(IndexEntry));
    *first = std::exchange(entry, carried);
    index = end;
  }
}

void EntryArray::Erase(uint32_t index) {
  for (; index + 1 < size_; ++index) (*this)[index] = (*this)[index + 1];
  Truncate(size_ - 1);
}

void EntryArray::Truncate(uint32_t size) {
  size_ = size;
  if (size_ < capacity_ * 3 / 4) SetCapacity(size_);
}

void EntryArray::SetCapacity(uint32_t capacity) {
  PETAL_CHECK(capacity <= kMaxSize);
  for (uint32_t i = std::min(capacity, capacity_) / kChunkSize; i < chunks_.size(); ++i) {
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
