#include "runtime/uring/stream_buffers.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/units.h"

namespace petal {
namespace {

constexpr size_t kMinInputCapacity = 256 * kKiB;
constexpr size_t kChunkBytes = 64 * kKiB;

}  // namespace

MutableByteSpan InputBuffer::Reserve(size_t min_length) {
  const ByteSpan data = GetData();
  if (data.size() + min_length > GetCapacity(buffer_)) {
    const size_t expected_size = std::max(data.size(), previous_peak_size_);
    BufferPool::Buffer larger =
        pool_->Allocate(std::max(expected_size + min_length, kMinInputCapacity));
    std::copy(data.begin(), data.end(), larger.get());
    buffer_ = std::move(larger);
  } else if (begin_ != 0) {
    std::memmove(buffer_.get(), data.data(), data.size());
  }
  begin_ = 0;
  end_ = data.size();
  return {buffer_.get() + end_, GetCapacity(buffer_) - end_};
}

void InputBuffer::Commit(size_t length) {
  end_ += length;
  peak_size_ = std::max(peak_size_, end_ - begin_);
}

void InputBuffer::Append(ByteSpan data) {
  if (data.empty()) return;
  std::memcpy(Reserve(data.size()).data(), data.data(), data.size());
  Commit(data.size());
}

void InputBuffer::ReleaseIfEmpty() {
  if (!buffer_ || !IsEmpty()) return;
  buffer_.reset();
  begin_ = end_ = 0;
  previous_peak_size_ = std::exchange(peak_size_, 0);
}

void OutputQueue::Append(ByteSpan data) {
  while (!data.empty()) {
    const size_t offset = (first_chunk_offset_ + size_) % kChunkBytes;
    if (offset == 0) chunks_.push_back(pool_.Allocate(kChunkBytes));
    const size_t length = std::min(data.size(), kChunkBytes - offset);
    std::memcpy(chunks_.back().get() + offset, data.data(), length);
    size_ += length;
    data = data.subspan(length);
  }
}

size_t OutputQueue::FillVectors(std::span<iovec> vectors) const {
  const size_t count = std::min(vectors.size(), chunks_.size());
  size_t offset = first_chunk_offset_;
  size_t remaining = size_;
  for (size_t index = 0; index < count; ++index) {
    vectors[index] = {chunks_[index].get() + offset, std::min(remaining, kChunkBytes - offset)};
    remaining -= vectors[index].iov_len;
    offset = 0;
  }
  return count;
}

void OutputQueue::Consume(size_t length) {
  size_ -= length;
  if (size_ == 0) {
    chunks_.clear();
    first_chunk_offset_ = 0;
    return;
  }
  first_chunk_offset_ += length;
  const auto sent_chunk_count = static_cast<ptrdiff_t>(first_chunk_offset_ / kChunkBytes);
  chunks_.erase(chunks_.begin(), chunks_.begin() + sent_chunk_count);
  first_chunk_offset_ %= kChunkBytes;
}

}  // namespace petal
