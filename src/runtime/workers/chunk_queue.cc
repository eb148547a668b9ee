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
    if (chunks_.empty() || chunks_.back().size() == ChunkPool::kChunkBytes)
      chunks_.push_back(pool.AllocateChunk());
    Chunk& chunk = chunks_.back();
    const ByteSpan part = data.first(std::min(data.size(), ChunkPool::kChunkBytes - chunk.size()));
    chunk.insert(chunk.end(), part.begin(), part.end());
    data = data.subspan(part.size());
  }
}

void ChunkQueue::AppendQueue(ChunkQueue other) {
  size_ += other.size_;
  if (chunks_.empty()) return chunks_.swap(other.chunks_);
  std::ranges::move(other.chunks_, std::back_inserter(chunks_));
}

}  // namespace petal
