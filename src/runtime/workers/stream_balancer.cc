#include "runtime/workers/stream_balancer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <thread>

#include "runtime/clock.h"

namespace petal {
namespace {

constexpr uint32_t kMaxWorkersPerLoop = 4;
constexpr uint32_t kCoresPerWorker = 4;
// A sample starts only after this much traffic, so that an idle loop has no timer.
constexpr uint64_t kBytesBetweenSamples = 4 * kMiB;
// Each move stops the loop for up to about 100 µs.
constexpr int kMaxMovesPerSample = 16;

}  // namespace

class StreamBalancer::BalancedStream final : public MovableStream {
 public:
  BalancedStream(std::shared_ptr<StreamBalancer> balancer, std::unique_ptr<Stream> stream)
      : MovableStream(balancer->context_, std::move(stream)),
        balancer_(std::move(balancer)),
        entry_(balancer_->streams_.insert(balancer_->streams_.end(), this)) {}
  ~BalancedStream() override { balancer_->streams_.erase(entry_); }

 private:
  void RecordTransfer(size_t length) override {
    MovableStream::RecordTransfer(length);
    balancer_->RecordTransfer(length);
  }

  const std::shared_ptr<StreamBalancer> balancer_;
  const std::list<MovableStream*>::iterator entry_;
};

uint32_t StreamBalancer::ChooseWorkerCount(uint32_t loop_count) {
  return std::min(std::thread::hardware_concurrency() / kCoresPerWorker / loop_count,
                  kMaxWorkersPerLoop);
}

std::unique_ptr<Stream> StreamBalancer::AddStream(std::unique_ptr<Stream> stream) {
  return std::make_unique<BalancedStream>(shared_from_this(), std::move(stream));
}

StreamBalancer::Counters StreamBalancer::ReadCounters() const {
  const UringLoop& loop = context_->home_loop;
  return {loop.GetTime(), ReadClock(CLOCK_THREAD_CPUTIME_ID), loop.GetBusyIterationCount()};
}

void StreamBalancer::RecordTransfer(size_t length) {
  transferred_bytes_ += length;
  if (transferred_bytes_ >= kBytesBetweenSamples && !sample_timer_.IsPending()) StartSample();
}

void StreamBalancer::StartSample() {
  transferred_bytes_ = 0;
  sample_timer_.Start(OffloadPolicy::kSampleInterval,
                      [this, start = ReadCounters()] { FinishSample(start); });
}

void StreamBalancer::FinishSample(const Counters& start) {
  const Counters end = ReadCounters();
  const double seconds = ToSeconds(end.time - start.time);
  const auto byte_count = static_cast<double>(transferred_bytes_);
  const auto iteration_count = static_cast<double>(end.iteration_count - start.iteration_count + 1);
  const bool uses_workers = policy_.UpdateDecision(
      end.time, {.bytes_per_second = byte_count / seconds,
                 .cpu_share = ToSeconds(end.cpu_time - start.cpu_time) / seconds,
                 .bytes_per_iteration = byte_count / iteration_count});
  if (uses_workers) StartWorkers();
  if (MoveStreams(uses_workers && !workers_.empty()) || uses_workers) StartSample();
}

void StreamBalancer::StartWorkers() {
  while (workers_.size() < worker_count_) {
    StatusOr<std::unique_ptr<SocketWorker>> worker = SocketWorker::Start();
    if (worker.ok()) {
      workers_.push_back(*std::move(worker));
    } else {
      spdlog::warn("cannot start a socket worker: {}", GetMessage(worker.status()));
      worker_count_ = workers_.size();
    }
  }
}

bool StreamBalancer::MoveStreams(bool uses_workers) {
  std::map<const SocketWorker*, uint64_t> worker_bytes;
  // The streams to move, busiest first.
  std::multimap<uint64_t, MovableStream*, std::greater<>> candidates;
  for (MovableStream* stream : streams_) {
    const uint64_t byte_count = stream->TakeTransferredBytes();
    const bool is_at_home = stream->GetWorker() == nullptr;
    if (!is_at_home) worker_bytes[stream->GetWorker()] += byte_count;
    if (!is_at_home && stream->GetQueuedBytes() != 0) stream->RequestProgress();
    if (uses_workers ? is_at_home && byte_count >= ChunkPool::kChunkBytes : !is_at_home)
      candidates.emplace(byte_count, stream);
  }
  int move_count = 0;
  for (const auto& [byte_count, stream] : candidates) {
    if (++move_count > kMaxMovesPerSample) break;
    if (!uses_workers) {
      stream->MoveHome();
      continue;
    }
    const auto worker =
        std::ranges::min(workers_, {}, [&](const auto& each) { return worker_bytes[each.get()]; });
    worker_bytes[worker.get()] += byte_count;
    stream->MoveToWorker(worker);
  }
  return std::ranges::any_of(streams_, &MovableStream::GetWorker);
}

}  // namespace petal
