#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "runtime/uring/stream_buffers.h"
#include "runtime/workers/remote_stream.h"

namespace petal {

// A stream whose socket calls and encryption can move to a worker and back. Its methods and events
// stay on the home loop. On a worker it receives up to RemoteStream::kMaxInputBytes while paused.
class MovableStream : public Stream, private StreamHandler {
 public:
  // `stream` must support SaveState.
  MovableStream(std::shared_ptr<WorkerContext> context, std::unique_ptr<Stream> stream);
  ~MovableStream() override;

  // Neither may be called from an event of this stream. Nothing changes if the stream is not at
  // home, is not established, has failed, or if no descriptor is free.
  void MoveToWorker(std::shared_ptr<SocketWorker> worker);
  // Blocks until the worker has finished its present iteration.
  void MoveHome();
  // Null at home.
  const SocketWorker* GetWorker() const { return worker_.get(); }
  // Returns the bytes written and consumed since the last call.
  uint64_t TakeTransferredBytes() { return std::exchange(transferred_bytes_, 0); }
  // Makes GetQueuedBytes show the progress of a worker soon.
  void RequestProgress();

  void SetHandler(StreamHandler* handler) override { handler_ = handler; }
  void Write(ByteSpan data) override;
  void WriteBuffer(BufferPool::Buffer buffer, size_t size) override;
  size_t GetQueuedBytes() const override;
  size_t GetUnacknowledgedBytes() const override;
  void SetReadingPaused(bool paused) override;
  bool IsPeerClosed() const override;
  bool IsDisconnected() const override;
  std::string GetPeerHost() const override;
  const FileDescriptor* GetSocket() const override {
    return local_ ? local_->GetSocket() : &socket_;
  }
  bool IsConnecting() const override { return local_ && local_->IsConnecting(); }
  bool IsHandshaking() const override { return local_ && local_->IsHandshaking(); }
  const Identity* GetPeerIdentity() const override;
  StatusOr<StreamState> SaveState() override;

 protected:
  virtual void RecordTransfer(size_t length) { transferred_bytes_ += length; }

 private:
  // The events of `local_`.
  size_t OnData(ByteSpan data) override;
  void OnClosed(const Status& status) override { handler_->OnClosed(status); }
  void OnConnected() override { handler_->OnConnected(); }
  void OnDrained() override;
  Status CheckPeer(const Identity& peer) const override { return handler_->CheckPeer(peer); }

  void ScheduleEvents();
  // Delivers the events that `local_` does not.
  void DeliverEvents();
  // Returns false if the handler has destroyed the stream.
  bool DeliverInput();
  bool OfferInput(ByteSpan data);

  const std::shared_ptr<WorkerContext> context_;
  StreamHandler* handler_ = nullptr;
  // At most one of `local_` and `remote_` is set; neither after a failure on a worker.
  std::unique_ptr<Stream> local_;
  std::shared_ptr<SocketWorker> worker_;
  std::shared_ptr<RemoteStream> remote_;
  // These four are used without `local_`. The socket is a duplicate of the worker's.
  FileDescriptor socket_;
  std::optional<Identity> peer_;
  InputBuffer input_;
  Status unreported_close_;

  // A weak pointer to it shows whether the handler has destroyed the stream.
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  bool is_paused_ = false;
  // The handler has not seen `input_` since it grew, or since reading was resumed.
  bool has_unoffered_input_ = false;
  bool has_unreported_drain_ = false;
  uint64_t transferred_bytes_ = 0;
  Timer flush_timer_;
  Timer event_timer_;
};

}  // namespace petal
