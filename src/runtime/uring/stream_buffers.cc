#include "runtime/uring/stream_buffers.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/units.h"
#include "runtime/network.h"

namespace petal {
namespace {

constexpr size_t kMinInputCapacity = 256 * kKiB;
constexpr size_t kChunkBytes = Stream::kMaxInPlaceBytes;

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

size_t OutputQueue::GetLastChunkSpace() const {
  return chunks_.empty() ? 0 : kChunkBytes - chunks_.back().end;
}

void OutputQueue::Append(ByteSpan data) {
  while (!data.empty()) {
    const size_t space = GetLastChunkSpace();
    const size_t length = std::min(data.size(), space == 0 ? kChunkBytes : space);
    std::memcpy(Extend(length).data(), data.data(), length);
    data = data.subspan(length);
  }
}

MutableByteSpan OutputQueue::Extend(size_t length) {
  PETAL_CHECK(length != 0 && length <= kChunkBytes);
  if (length > GetLastChunkSpace()) chunks_.push_back({pool_.Allocate(kChunkBytes)});
  Chunk& chunk = chunks_.back();
  size_ += length;
  chunk.end += length;
  return {chunk.buffer.get() + chunk.end - length, length};
}

size_t OutputQueue::FillVectors(std::span<iovec> vectors) const {
  const size_t count = std::min(vectors.size(), chunks_.size());
  for (size_t index = 0; index < count; ++index) {
    const Chunk& chunk = chunks_[index];
    vectors[index] = {chunk.buffer.get() + chunk.begin, chunk.end - chunk.begin};
  }
  return count;
}

void OutputQueue::Consume(size_t length) {
  size_ -= length;
  auto chunk = chunks_.begin();
  for (; chunk != chunks_.end() && length >= chunk->end - chunk->begin; ++chunk) {
    length -= chunk->end - chunk->begin;
  }
  if (length != 0) chunk->begin += length;
  chunks_.erase(chunks_.begin(), chunk);
}

}  // namespace petal
