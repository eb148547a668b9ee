#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "runtime/workers/movable_stream.h"

namespace petal {

// Runs the accepted streams of a loop with very many connections on workers, from the end of their
// handshake on. See journal/leader-profile.md.
class StreamOffloader {
 public:
  // A socket gets the lowest free descriptor, so a process with fewer open files starts no worker.
  static constexpr int kMinDescriptor = 256;

  StreamOffloader(std::shared_ptr<WorkerContext> context, size_t worker_count)
      : context_(std::move(context)), workers_(worker_count) {}

  // Returns `stream` itself if it is to stay on the loop.
  std::unique_ptr<Stream> AddStream(std::unique_ptr<Stream> stream);

 private:
  const std::shared_ptr<WorkerContext> context_;
  // Each is null until it is first needed.
  std::vector<std::shared_ptr<SocketWorker>> workers_;
  size_t stream_count_ = 0;
};

}  // namespace petal
