#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "base/units.h"
#include "runtime/uring/file_descriptor.h"
#include "runtime/uring/ring.h"

namespace petal {

// Threads that run the large socket transfers of one event loop while that loop is saturated.
// All methods are for the loop's thread. See journal/worker-pool.md.
class WorkerPool {
 public:
  // `wakeup_event` is a non-blocking eventfd.
  WorkerPool(EventLoop& loop, Ring& ring, FileDescriptor wakeup_event, uint32_t thread_count);
  // No job may be pending.
  ~WorkerPool();

  // Counts a transfer that a worker ran or could have run.
  void RecordLongTransfer(size_t length) { transferred_bytes_ += length; }
  // Whether the loop and its jobs have recently needed most of a core, much of it for long
  // transfers.
  bool IsLoopSaturated();
  // Whether the loop has needed nearly a whole core even without its jobs, as of the last
  // IsLoopSaturated.
  bool IsLoopThreadBusy() const { return is_thread_busy_; }
  // Polling saturates the loop, but only to avoid the latency that a worker would add.
  void SetPollingDeadline(Time deadline) { polling_deadline_ = deadline; }

  // Queues operation.job_. The next Submit passes it to the threads.
  void Add(Operation& operation) { added_.push_back(&operation); }
  // Blocks until no thread uses `operation`.
  void Cancel(Operation& operation);

  // Returns `may_sleep`, unless a job has finished. If it returns true, the next job to finish ends
  // the ring's wait.
  bool Submit(bool may_sleep);
  // Schedules the callbacks of the finished jobs.
  void Reap();

 private:
  void RunWorker();
  void WaitForJob(std::unique_lock<std::mutex>& lock);

  EventLoop& loop_;
  std::vector<Operation*> added_;
  // Submitted and not yet reaped.
  size_t pending_count_ = 0;
  Time polling_deadline_;
  Time sample_time_;
  Duration sampled_cpu_time_{};
  Duration sampled_job_time_{};
  uint64_t transferred_bytes_ = 0;
  bool is_saturated_ = false;
  bool is_thread_busy_ = false;

  // Guards the members from here to `is_stopping_`.
  std::mutex mutex_;
  std::condition_variable job_queued_;
  std::condition_variable job_finished_;
  std::deque<Operation*> queued_;
  std::vector<Operation*> finished_;
  // !queued_.empty(), for the thread that polls without `mutex_`.
  std::atomic<bool> has_queued_ = false;
  bool is_worker_polling_ = false;
  bool is_loop_sleeping_ = false;
  bool is_stopping_ = false;
  // The total duration of all jobs.
  std::atomic<Duration::rep> job_time_ = 0;

  FileDescriptor wakeup_event_;
  Operation wakeup_;
  std::vector<std::jthread> threads_;
};

}  // namespace petal
