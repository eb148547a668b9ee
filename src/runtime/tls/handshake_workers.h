#pragma once

#include <memory>
#include <vector>

#include "base/thread_pool.h"
#include "runtime/tls/handshake_limiter.h"

namespace petal {

// Runs the handshake steps of one loop iteration together, on several threads.
class HandshakeWorkers {
 public:
  struct Step {
    // Runs on any thread.
    Callback compute;
    Callback on_done;
  };

  HandshakeWorkers(EventLoop& loop, std::shared_ptr<HandshakeLimiter> limiter, size_t worker_count)
      : limiter_(std::move(limiter)), workers_(worker_count), timer_(loop) {}

  // A step that is destroyed first does not run.
  void SubmitStep(std::weak_ptr<Step> step) {
    waiting_.push_back(std::move(step));
    timer_.StartIfIdle(Duration::zero(), [this] { RunSteps(); });
  }

 private:
  void RunSteps() {
    std::vector<std::shared_ptr<Step>> steps;
    for (const std::weak_ptr<Step>& step : std::exchange(waiting_, {})) {
      if (!step.expired()) steps.push_back(step.lock());
    }
    limiter_->RunSteps(std::ssize(steps), [&] {
      workers_.ForEachIndex(steps.size(), /*chunk_size=*/1,
                            [&](size_t index) { steps[index]->compute(); });
    });
    for (const std::shared_ptr<Step>& step : steps) step->on_done();
  }

  std::shared_ptr<HandshakeLimiter> limiter_;
  ThreadPool workers_;
  std::vector<std::weak_ptr<Step>> waiting_;
  Timer timer_;
};

}  // namespace petal
