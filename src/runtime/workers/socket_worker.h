#pragma once

#include <memory>
#include <thread>

#include "runtime/uring/uring_loop.h"

namespace petal {

// A thread with an event loop, on which the streams of another loop run.
class SocketWorker {
 public:
  static StatusOr<std::unique_ptr<SocketWorker>> Start();
  // No stream may remain on it.
  ~SocketWorker();

  // Other threads may only call its PostFromAnyThread.
  UringLoop& GetLoop() const { return *loop_; }
  // Blocks until `callback` has run on the worker.
  void RunCallback(Callback callback) const;

 private:
  SocketWorker() = default;

  UringLoop* loop_ = nullptr;
  std::jthread thread_;
};

}  // namespace petal
