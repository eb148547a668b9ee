#pragma once

#include <list>
#include <memory>
#include <vector>

#include "runtime/workers/movable_stream.h"
#include "runtime/workers/offload_policy.h"

namespace petal {

// Moves the busy streams of one event loop to workers while the loop is saturated, and back
// afterwards. It starts the workers when it first needs them. See journal/worker-pool.md.
class StreamBalancer : public std::enable_shared_from_this<StreamBalancer> {
 public:
  // Returns the `worker_count` for each of `loop_count` loops that leaves most cores to others.
  static uint32_t ChooseWorkerCount(uint32_t loop_count);

  StreamBalancer(std::shared_ptr<WorkerContext> context, uint32_t worker_count)
      : context_(std::move(context)), worker_count_(worker_count) {}

  // The result shares the ownership of the balancer.
  std::unique_ptr<Stream> AddStream(std::unique_ptr<Stream> stream);

 private:
  class BalancedStream;
  struct Counters {
    Time time;
    Duration cpu_time{};
    uint64_t iteration_count = 0;
  };

  Counters ReadCounters() const;
  void RecordTransfer(size_t length);
  void StartSample();
  void FinishSample(const Counters& start);
  void StartWorkers();
  // Returns whether a stream is on a worker afterwards.
  bool MoveStreams(bool uses_workers);

  const std::shared_ptr<WorkerContext> context_;
  uint32_t worker_count_;
  std::vector<std::shared_ptr<SocketWorker>> workers_;
  std::list<MovableStream*> streams_;
  OffloadPolicy policy_;
  // Since the last sample started.
  uint64_t transferred_bytes_ = 0;
  Timer sample_timer_{context_->home_loop};
};

}  // namespace petal
