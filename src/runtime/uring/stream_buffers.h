#pragma once

#include <sys/uio.h>

#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "runtime/buffer_pool.h"

namespace petal {

// Contiguous received bytes. Only Reserve, Append and ReleaseIfEmpty move or free its memory.
class InputBuffer {
 public:
  explicit InputBuffer(BufferPool& pool) : pool_(&pool) {}

  bool IsEmpty() const { return begin_ == end_; }
  ByteSpan GetData() const { return {buffer_.get() + begin_, end_ - begin_}; }
  void Consume(size_t length) { begin_ += length; }

  // Returns at least `min_length` bytes after the data. Commit appends a prefix of them.
  MutableByteSpan Reserve(size_t min_length);
  void Commit(size_t length);
  void Append(ByteSpan data);

  void ReleaseIfEmpty();

 private:
  BufferPool* pool_;
  BufferPool::Buffer buffer_;
  size_t begin_ = 0;
  size_t end_ = 0;
  // The most bytes held since the last release, and in the use before that. The latter sizes the
  // next allocation, so that a series of large messages does not grow the buffer for each.
  size_t peak_size_ = 0;
  size_t previous_peak_size_ = 0;
};

// Bytes to send, in chunks that never move. Holds no chunk while it is empty.
class OutputQueue {
 public:
  explicit OutputQueue(BufferPool& pool) : pool_(pool) {}

  size_t GetSize() const { return size_; }
  void Append(ByteSpan data);
  // Appends the bytes [begin, end) of `buffer`, without a copy if they are many.
  void AppendBuffer(BufferPool::Buffer buffer, size_t begin, size_t end);

  // Describes a prefix of the queue in `vectors`, and returns how many of them it used.
  size_t FillVectors(std::span<iovec> vectors) const;
  void Consume(size_t length);
  std::string CopyData() const;

 private:
  struct Chunk {
    BufferPool::Buffer buffer;
    // The unsent part.
    size_t begin = 0;
    size_t end = 0;
  };

  BufferPool& pool_;
  std::vector<Chunk> chunks_;
  size_t size_ = 0;
};

}  // namespace petal
