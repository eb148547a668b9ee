#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/any_invocable.h>

#include <deque>

#include "protocol/channel.h"
#include "runtime/event_loop.h"

namespace petal {

// Runs jobs that each send one message, in order, for about 10 ms of a loop iteration at most.
// Thousands of nodes may need a message at once, and Paxos heartbeats must pass between them.
class WorkQueue {
 public:
  // Returns the bytes that it has sent.
  using Job = absl::AnyInvocable<size_t()>;

  explicit WorkQueue(EventLoop& loop) : timer_(loop) {}

  bool IsEmpty() const { return jobs_.empty(); }

  // An empty queue waits for this long before it runs a job, so that more changes share an update.
  void SetDelay(Duration delay) {
    if (delay < std::exchange(delay_, delay) && !IsEmpty())
      timer_.Start(delay, [this] { RunJobs(); });
  }

  // `job` runs from the event loop. The caller bounds the number of waiting jobs.
  void Submit(Job job) {
    jobs_.push_back(std::move(job));
    timer_.StartIfIdle(delay_, [this] { RunJobs(); });
  }

  // Submits a job that sends an update on `channel`, unless one is waiting: that one then includes
  // the further changes. `send_update` runs only if the channel is still open.
  void SubmitUpdate(const std::shared_ptr<Channel>& channel, Callback send_update) {
    if (!updated_channels_.insert(channel.get()).second) return;
    Submit([this, channel, send_update = std::move(send_update)]() mutable {
      updated_channels_.erase(channel.get());
      if (channel->IsOpen()) send_update();
      return channel->GetQueuedBytes();
    });
  }

 private:
  static constexpr size_t kBytesPerIteration = 256 * kKiB;
  static constexpr size_t kOverheadBytesPerJob = 4 * kKiB;

  void RunJobs() {
    // Unlike a zero delay, this lets the loop poll in between.
    timer_.Start(1ms, [this] { RunJobs(); });
    for (size_t bytes = 0; !jobs_.empty() && bytes < kBytesPerIteration; jobs_.pop_front()) {
      bytes += kOverheadBytesPerJob + jobs_.front()();
    }
    if (jobs_.empty()) timer_.Cancel();
  }

  Duration delay_ = Duration::zero();
  std::deque<Job> jobs_;
  // The channels with a waiting update.
  absl::flat_hash_set<const Channel*> updated_channels_;
  Timer timer_;
};

}  // namespace petal
