#include "daemon/handover/paused_threads.h"

#include <barrier>
#include <vector>

namespace petal {

struct PausedThreads::State {
  explicit State(ptrdiff_t thread_count) : barrier(thread_count + 1), results(thread_count) {}

  // All threads and the owner pass it before and after each job.
  std::barrier<> barrier;
  // Null ends the pause.
  Job job;
  std::vector<Status> results;
};

PausedThreads::PausedThreads(std::span<const GatewayThread> threads)
    : state_(std::make_shared<State>(std::ssize(threads))) {
  for (int index = 0; index < std::ssize(threads); ++index) {
    threads[index].loop->PostFromAnyThread(
        [state = state_, index, gateway = threads[index].gateway] {
          while (true) {
            state->barrier.arrive_and_wait();
            if (!state->job) return;
            state->results[index] = state->job(index, *gateway);
            state->barrier.arrive_and_wait();
          }
        });
  }
}

PausedThreads::~PausedThreads() { state_->barrier.arrive_and_wait(); }

Status PausedThreads::RunJob(Job job) {
  state_->job = std::move(job);
  state_->barrier.arrive_and_wait();
  state_->barrier.arrive_and_wait();
  state_->job = nullptr;
  Status status;
  for (const Status& result : state_->results) {
    if (!result.ok() && (status.ok() || absl::IsUnavailable(status))) status = result;
  }
  return status;
}

}  // namespace petal
