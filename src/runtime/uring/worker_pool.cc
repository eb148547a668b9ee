#include "runtime/uring/worker_pool.h"

#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "runtime/clock.h"

namespace petal {
namespace {

constexpr Duration kSampleInterval = 10ms;
constexpr int kSaturationPercent = 70;
constexpr int kBusyThreadPercent = 85;
// Below this rate of long transfers, most jobs would have to wake a worker.
constexpr double kMinBytesPerSecond = 400 * kMiB;
// Waking a thread costs the loop about as much as a job saves, so one idle worker polls this long.
constexpr Duration kWorkerPollingTime = 100us;

// Replaces `sample` with `value`, and returns the difference.
Duration TakeIncrease(Duration& sample, Duration value) {
  return value - std::exchange(sample, value);
}

}  // namespace

WorkerPool::WorkerPool(EventLoop& loop, Ring& ring, FileDescriptor wakeup_event,
                       uint32_t thread_count)
    : loop_(loop), wakeup_event_(std::move(wakeup_event)), wakeup_(ring, [this](int) {
        eventfd_t count = 0;
        eventfd_read(wakeup_event_.Get(), &count);
        wakeup_.StartPoll(wakeup_event_.Get(), POLLIN);
      }) {
  wakeup_.StartPoll(wakeup_event_.Get(), POLLIN);
  while (threads_.size() < thread_count) threads_.emplace_back([this] { RunWorker(); });
}

WorkerPool::~WorkerPool() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  job_queued_.notify_all();
}

bool WorkerPool::IsLoopSaturated() {
  const Time now = loop_.GetEventTime();
  if (now - sample_time_ >= kSampleInterval) {
    const Duration interval = now - std::exchange(sample_time_, now);
    const Duration cpu_time = TakeIncrease(sampled_cpu_time_, ReadClock(CLOCK_THREAD_CPUTIME_ID));
    const Duration job_time = TakeIncrease(sampled_job_time_, Duration(job_time_));
    const auto byte_count = static_cast<double>(std::exchange(transferred_bytes_, 0));
    is_saturated_ = cpu_time + job_time > interval / 100 * kSaturationPercent &&
                    byte_count > kMinBytesPerSecond * ToSeconds(interval);
    is_thread_busy_ = cpu_time > interval / 100 * kBusyThreadPercent;
  }
  return is_saturated_ && now >= polling_deadline_;
}

void WorkerPool::Cancel(Operation& operation) {
  if (std::erase(added_, &operation) != 0) return;
  std::unique_lock lock(mutex_);
  job_finished_.wait(lock, [&] {
    return std::erase(queued_, &operation) + std::erase(finished_, &operation) != 0;
  });
  has_queued_ = !queued_.empty();
  --pending_count_;
}

bool WorkerPool::Submit(bool may_sleep) {
  pending_count_ += added_.size();
  if (pending_count_ == 0) return may_sleep;
  std::unique_lock lock(mutex_);
  const bool needs_wakeup = !added_.empty() && !is_worker_polling_;
  queued_.insert(queued_.end(), added_.begin(), added_.end());
  added_.clear();
  has_queued_ = !queued_.empty();
  is_loop_sleeping_ = may_sleep = may_sleep && finished_.empty();
  lock.unlock();
  if (needs_wakeup) job_queued_.notify_one();
  return may_sleep;
}

void WorkerPool::Reap() {
  if (pending_count_ == 0) return;
  const std::lock_guard lock(mutex_);
  is_loop_sleeping_ = false;
  for (Operation* operation : finished_) {
    operation->is_on_worker_ = false;
    operation->CompleteWith(operation->result_);
  }
  pending_count_ -= finished_.size();
  finished_.clear();
}

void WorkerPool::RunWorker() {
  pthread_setname_np(pthread_self(), "socket-worker");
  std::unique_lock lock(mutex_);
  while (true) {
    if (queued_.empty()) WaitForJob(lock);
    if (is_stopping_) return;
    Operation& operation = *queued_.front();
    queued_.pop_front();
    has_queued_ = !queued_.empty();
    // Workers wake one another, so that the loop pays for at most one.
    const bool needs_wakeup = !queued_.empty() && !is_worker_polling_;
    lock.unlock();
    if (needs_wakeup) job_queued_.notify_one();
    const Duration start_time = ReadClock(CLOCK_MONOTONIC);
    operation.result_ = operation.job_();
    job_time_ += (ReadClock(CLOCK_MONOTONIC) - start_time).count();
    lock.lock();
    finished_.push_back(&operation);
    job_finished_.notify_one();
    if (std::exchange(is_loop_sleeping_, false)) {
      lock.unlock();
      eventfd_write(wakeup_event_.Get(), 1);
      lock.lock();
    }
  }
}

void WorkerPool::WaitForJob(std::unique_lock<std::mutex>& lock) {
  if (!std::exchange(is_worker_polling_, true)) {
    lock.unlock();
    const Duration deadline = ReadClock(CLOCK_MONOTONIC) + kWorkerPollingTime;
    while (!has_queued_ && ReadClock(CLOCK_MONOTONIC) < deadline) sched_yield();
    lock.lock();
    is_worker_polling_ = false;
  }
  job_queued_.wait(lock, [this] { return is_stopping_ || !queued_.empty(); });
}

}  // namespace petal
