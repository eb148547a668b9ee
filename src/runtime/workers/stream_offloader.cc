#include "runtime/workers/stream_offloader.h"

namespace petal {
namespace {

class OffloadedStream final : public MovableStream {
 public:
  OffloadedStream(const std::shared_ptr<WorkerContext>& context, std::unique_ptr<Stream> stream,
                  std::shared_ptr<SocketWorker> worker)
      : MovableStream(context, std::move(stream)),
        target_worker_(std::move(worker)),
        move_timer_(context->home_loop) {}

 private:
  void RecordTransfer(size_t /*length*/) override {
    if (!target_worker_ || IsHandshaking()) return;
    move_timer_.StartIfIdle(Duration::zero(),
                            [this] { MoveToWorker(std::exchange(target_worker_, nullptr)); });
  }

  // Null after the move.
  std::shared_ptr<SocketWorker> target_worker_;
  Timer move_timer_;
};

}  // namespace

std::unique_ptr<Stream> StreamOffloader::AddStream(std::unique_ptr<Stream> stream) {
  if (workers_.empty() || stream->GetSocket()->Get() < kMinDescriptor) return stream;
  std::shared_ptr<SocketWorker>& worker = workers_[stream_count_++ % workers_.size()];
  if (!worker) worker = SocketWorker::Start().value_or(nullptr);
  if (!worker) return stream;
  return std::make_unique<OffloadedStream>(context_, std::move(stream), worker);
}

}  // namespace petal
