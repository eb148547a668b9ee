#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <memory>

#include "base/thread_pool.h"
#include "protocol/channel.h"
#include "runtime/event_loop.h"

namespace petal {

// For ThreadPool::ForEachIndex.
inline constexpr size_t kNodesPerChunk = 4;

// Runs jobs that each send one message, in order, for about 10 ms of a loop iteration at most.
// Thousands of nodes may need a message at once, and Paxos heartbeats must pass between them.
class WorkQueue {
 public:
  // Its steps run only while `channel` is open.
  struct Job {
    std::shared_ptr<Channel> channel;
    // Runs on any thread, beside those of other channels. The global state does not change between
    // it and `send`.
    Callback encode;
    Callback send;
  };

  WorkQueue(EventLoop& loop, ThreadPool& workers) : workers_(workers), timer_(loop) {}

  bool IsEmpty() const { return jobs_.empty(); }

  // An empty queue waits for this long before it runs a job, so that more changes share an update.
  void SetDelay(Duration delay);

  // The caller bounds the number of waiting jobs.
  void SubmitJob(Job job);
  // Does nothing if an update of `channel` is waiting: that one then includes the further changes.
  void SubmitUpdate(const std::shared_ptr<Channel>& channel, Callback encode, Callback send) {
    if (updated_channels_.insert(channel.get()).second)
      SubmitJob({channel, std::move(encode), std::move(send)});
  }

 private:
  void RunJobs();
  // Runs the next jobs that have distinct channels, and returns their cost in bytes.
  size_t RunJobGroup();

  ThreadPool& workers_;
  Duration delay_ = Duration::zero();
  std::deque<Job> jobs_;
  // The channels with a waiting update.
  absl::flat_hash_set<const Channel*> updated_channels_;
  Timer timer_;
};

}  // namespace petal
