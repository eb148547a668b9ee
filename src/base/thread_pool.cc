#include "base/thread_pool.h"

#include <algorithm>

namespace petal {

void ThreadPool::Loop::RunChunks() {
  for (size_t start = 0; (start = next_index.fetch_add(chunk_size)) < count;) {
    const size_t end = std::min(count, start + chunk_size);
    for (size_t index = start; index < end; ++index) body(index);
  }
}

void ThreadPool::ForEachIndex(size_t count, size_t chunk_size,
                              absl::FunctionRef<void(size_t)> body) {
  Loop loop{count, chunk_size, body};
  if (worker_count_ == 0 || count <= chunk_size) return loop.RunChunks();
  while (workers_.size() < worker_count_) {
    workers_.emplace_back([this](const std::stop_token& stop) { RunWorker(stop); });
  }
  std::unique_lock lock(mutex_);
  loop_ = &loop;
  lock.unlock();
  loop_started_.notify_one();
  loop.RunChunks();
  lock.lock();
  // A worker that wakes late finds no loop, so the caller never waits for one to be scheduled.
  loop_ = nullptr;
  workers_finished_.wait(lock, [this] { return busy_count_ == 0; });
}

void ThreadPool::RunWorker(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (
      loop_started_.wait(lock, stop, [this] { return loop_ != nullptr && loop_->HasChunks(); })) {
    Loop& loop = *loop_;
    ++busy_count_;
    lock.unlock();
    // Each worker wakes two more, which takes those system calls off the caller.
    loop_started_.notify_one();
    loop_started_.notify_one();
    loop.RunChunks();
    lock.lock();
    if (--busy_count_ == 0) workers_finished_.notify_one();
  }
}

}  // namespace petal
