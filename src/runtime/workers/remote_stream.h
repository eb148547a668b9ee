#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>

#include "runtime/network.h"
#include "runtime/uring/file_descriptor.h"
#include "runtime/workers/chunk_queue.h"
#include "runtime/workers/socket_worker.h"

namespace petal {

// What the movable streams of one event loop, their home, share with its workers.
struct WorkerContext {
  // Continues a saved stream on any loop. It is thread-safe.
  using RestoreFunction =
      std::function<std::unique_ptr<Stream>(UringLoop&, FileDescriptor, const StreamState&)>;

  WorkerContext(UringLoop& loop, RestoreFunction restore)
      : home_loop(loop), restore_stream(std::move(restore)) {}

  UringLoop& home_loop;
  const RestoreFunction restore_stream;
  ChunkPool chunks;
};

// A stream that runs on a worker, and the queues through which its home loop uses it. The public
// methods are for the home loop's thread.
class RemoteStream final : public std::enable_shared_from_this<RemoteStream>,
                           private StreamHandler {
 public:
  // The worker stops receiving while this much input has not been taken.
  static constexpr size_t kMaxInputBytes = 512 * kKiB;

  // `on_event` runs from the home loop after new input, drained output or the end of the stream.
  RemoteStream(WorkerContext& context, SocketWorker& worker, std::function<void()> on_event)
      : context_(context), worker_(worker), on_event_(std::move(on_event)) {}

  void Start(FileDescriptor socket, StreamState state);
  // Blocks until the worker has given up the stream, and ends the events. Returns the stream's
  // state, whose input follows that of TakeInput, or the reason for which it has closed.
  StatusOr<StreamState> Stop();

  // The worker gets `data` at the next Flush or Stop.
  void Write(ByteSpan data);
  // As Stream::WriteBuffer.
  void WriteBuffer(BufferPool::Buffer buffer, size_t size);
  void Flush();
  // At least Stream::GetQueuedBytes. Progress short of a drained queue shows after a Flush.
  size_t GetQueuedBytes() const { return written_bytes_ - sent_bytes_.load(); }

  ChunkQueue TakeInput();
  // The input has ended, or the stream has closed. Call Stop then.
  bool HasEnded() const { return has_ended_; }
  bool IsClosed() const { return is_closed_; }

 private:
  void ReleaseForwardedBuffers();

  // These run on the worker.
  size_t OnData(ByteSpan data) override;
  void OnInputEnded() override;
  void OnClosed(const Status& status) override;
  void OnDrained() override;
  void ForwardOutput();
  void PublishSentBytes();
  void NotifyHome();

  WorkerContext& context_;
  SocketWorker& worker_;

  // Of the home loop.
  std::function<void()> on_event_;
  bool is_stopped_ = false;
  ChunkQueue unflushed_output_;
  int64_t written_bytes_ = 0;
  // The worker reads each until `forwarded_bytes_` reaches its number.
  std::deque<std::pair<int64_t, BufferPool::Buffer>> referenced_buffers_;

  // Of both threads. The lock guards the two queues.
  alignas(64) std::atomic_flag is_locked_;
  ChunkQueue input_;
  ChunkQueue output_;
  std::atomic<bool> has_ended_ = false;
  std::atomic<bool> is_closed_ = false;
  std::atomic<bool> is_home_notified_ = false;
  std::atomic<bool> is_worker_notified_ = false;
  // The overhead of queued TLS records is subtracted from it.
  alignas(64) std::atomic<int64_t> sent_bytes_ = 0;
  std::atomic<int64_t> forwarded_bytes_ = 0;

  // Of the worker.
  alignas(64) std::unique_ptr<Stream> stream_;
  Status close_status_;
};

}  // namespace petal
