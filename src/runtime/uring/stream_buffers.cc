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
  size_ += data.size();
  while (!data.empty()) {
    // An appended buffer gets no further bytes, so that it is freed as soon as it is sent.
    if (chunks_.empty() || chunks_.back().end >= kChunkBytes) {
      chunks_.push_back({pool_.Allocate(kChunkBytes)});
    }
    Chunk& chunk = chunks_.back();
    const size_t length = std::min(data.size(), kChunkBytes - chunk.end);
    std::memcpy(chunk.buffer.get() + chunk.end, data.data(), length);
    chunk.end += length;
    data = data.subspan(length);
  }
}

void OutputQueue::AppendBuffer(BufferPool::Buffer buffer, size_t begin, size_t end) {
  // Otherwise the queue would hold much more memory than its size.
  if (end != GetCapacity(buffer) || end - begin < 4 * kChunkBytes)
    return Append({buffer.get() + begin, end - begin});
  size_ += end - begin;
  chunks_.push_back({std::move(buffer), begin, end});
}

size_t OutputQueue::FillVectors(std::span<iovec> vectors) const {
  const size_t count = std::min(vectors.size(), chunks_.size());
  for (size_t index = 0; index < count; ++index) {
    const Chunk& chunk = chunks_[index];
    vectors[index] = {chunk.buffer.get() + chunk.begin, chunk.end - chunk.begin};
  }
  return count;
}

std::string OutputQueue::CopyData() const {
  std::string data;
  data.reserve(size_);
  for (const Chunk& chunk : chunks_) {
    data += AsStringView({chunk.buffer.get() + chunk.begin, chunk.end - chunk.begin});
  }
  return data;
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
