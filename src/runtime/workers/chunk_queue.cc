#include "runtime/workers/chunk_queue.h"

#include <algorithm>
#include <iterator>

#include "runtime/spin_lock.h"

namespace petal {
namespace {

constexpr size_t kMaxFreeChunkCount = 256;

}  // namespace

Chunk ChunkPool::AllocateChunk() {
  Chunk chunk;
  if (const SpinLock lock(is_locked_); !free_chunks_.empty()) {
    chunk = std::move(free_chunks_.back());
    free_chunks_.pop_back();
  }
  chunk.clear();
  chunk.reserve(kChunkBytes);
  return chunk;
}

void ChunkPool::RecycleChunk(Chunk chunk) {
  const SpinLock lock(is_locked_);
  if (free_chunks_.size() < kMaxFreeChunkCount) free_chunks_.push_back(std::move(chunk));
}

void ChunkQueue::AppendBytes(ChunkPool& pool, ByteSpan data) {
  size_ += data.size();
  while (!data.empty()) {
    if (parts_.empty() || parts_.back().chunk.size() % ChunkPool::kChunkBytes == 0)
      parts_.push_back({pool.AllocateChunk()});
    Chunk& chunk = parts_.back().chunk;
    const ByteSpan part = data.first(std::min(data.size(), ChunkPool::kChunkBytes - chunk.size()));
    chunk.insert(chunk.end(), part.begin(), part.end());
    data = data.subspan(part.size());
  }
}

void ChunkQueue::AppendReference(ByteSpan data) {
  size_ += data.size();
  if (!data.empty()) parts_.push_back({.reference = data});
}

void ChunkQueue::AppendQueue(ChunkQueue other) {
  size_ += other.size_;
  if (parts_.empty()) return parts_.swap(other.parts_);
  std::ranges::move(other.parts_, std::back_inserter(parts_));
}

}  // namespace petal
