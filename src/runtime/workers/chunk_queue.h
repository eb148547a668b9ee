#pragma once

#include <atomic>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"

namespace petal {

using Chunk = std::vector<uint8_t>;

// Recycles chunks of kChunkBytes capacity. It is thread-safe.
class ChunkPool {
 public:
  static constexpr size_t kChunkBytes = 64 * kKiB;

  Chunk AllocateChunk();
  void RecycleChunk(Chunk chunk);

 private:
  std::atomic_flag is_locked_;
  std::vector<Chunk> free_chunks_;
};

// Bytes that one thread passes to another. It is not thread-safe.
class ChunkQueue {
 public:
  size_t GetSize() const { return size_; }
  void AppendBytes(ChunkPool& pool, ByteSpan data);
  // `data` must stay valid until it is consumed.
  void AppendReference(ByteSpan data);
  // Copies no bytes.
  void AppendQueue(ChunkQueue other);

  // Calls function(bytes) for each chunk of `queue`, and recycles it.
  template <typename Function>
  static void ConsumeChunks(ChunkQueue queue, ChunkPool& pool, Function function) {
    for (auto& [chunk, reference] : queue.parts_) {
      function(reference.empty() ? ByteSpan(chunk) : reference);
      if (reference.empty()) pool.RecycleChunk(std::move(chunk));
    }
  }

 private:
  // One of the two is empty.
  struct Part {
    Chunk chunk;
    ByteSpan reference;
  };

  std::vector<Part> parts_;
  size_t size_ = 0;
};

}  // namespace petal
