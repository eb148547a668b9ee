#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <condition_variable>
#include <cstddef>
#include <mutex>
#include <thread>
#include <vector>

namespace petal {

// Divides a loop between the calling thread and workers. The caller waits for the end of the loop,
// so its body may read the caller's data without locks. Only one thread may use a pool.
class ThreadPool {
 public:
  // The workers start with the first loop that needs them. Without any, loops run in index order.
  explicit ThreadPool(size_t worker_count = 0) : worker_count_(worker_count) {}

  // Calls `body` for each index below `count`. A thread takes `chunk_size` indexes at a time.
  void ForEachIndex(size_t count, size_t chunk_size, absl::FunctionRef<void(size_t)> body);

 private:
  struct Loop {
    bool HasChunks() const { return next_index < count; }
    void RunChunks();

    const size_t count;
    const size_t chunk_size;
    absl::FunctionRef<void(size_t)> body;
    std::atomic<size_t> next_index = 0;
  };

  void RunWorker(const std::stop_token& stop);

  const size_t worker_count_;
  std::mutex mutex_;
  std::condition_variable_any loop_started_;
  std::condition_variable workers_finished_;
  // Guarded by mutex_.
  Loop* loop_ = nullptr;
  size_t busy_count_ = 0;
  std::vector<std::jthread> workers_;
};

}  // namespace petal
