#include "runtime/workers/movable_stream.h"

#include <fcntl.h>

#include "runtime/uring/ring.h"
#include "runtime/uring/socket.h"

namespace petal {

MovableStream::MovableStream(std::shared_ptr<WorkerContext> context, std::unique_ptr<Stream> stream)
    : context_(std::move(context)),
      local_(std::move(stream)),
      input_(context_->home_loop.GetRing().GetBufferPool()),
      has_unreported_drain_(local_->GetQueuedBytes() != 0),
      flush_timer_(context_->home_loop),
      event_timer_(context_->home_loop) {
  local_->SetHandler(this);
}

MovableStream::~MovableStream() { MoveHome(); }

void MovableStream::MoveToWorker(std::shared_ptr<SocketWorker> worker) {
  if (!local_ || local_->IsPeerClosed()) return;
  StatusOr<StreamState> state = local_->SaveState();
  if (!state.ok()) return;
  FileDescriptor duplicate(fcntl(state->socket, F_DUPFD_CLOEXEC, 0));
  if (!duplicate.IsOpen()) return;
  socket_ = std::exchange(local_, nullptr)->ReleaseSocket();
  if (state->tls) peer_ = state->tls->peer;
  worker_ = std::move(worker);
  remote_ = std::make_shared<RemoteStream>(*context_, *worker_, [this] { DeliverEvents(); });
  remote_->Start(std::move(duplicate), *std::move(state));
  ScheduleEvents();
}

void MovableStream::MoveHome() {
  if (!remote_) return;
  flush_timer_.Cancel();
  StatusOr<StreamState> state = remote_->Stop();
  ChunkQueue::ConsumeChunks(std::exchange(remote_, nullptr)->TakeInput(), context_->chunks,
                            [this](ByteSpan data) { input_.Append(data); });
  worker_.reset();
  ScheduleEvents();
  has_unoffered_input_ = !state.ok();
  unreported_close_ = state.status();
  if (!state.ok()) return;
  state->GetHandlerInput().insert(0, AsStringView(input_.GetData()));
  input_ = InputBuffer(context_->home_loop.GetRing().GetBufferPool());
  local_ = context_->restore_stream(context_->home_loop, std::move(socket_), *state);
  local_->SetHandler(this);
  local_->SetReadingPaused(is_paused_);
}

StatusOr<StreamState> MovableStream::SaveState() {
  MoveHome();
  return local_ ? local_->SaveState() : absl::AbortedError("the stream has failed");
}

void MovableStream::RequestProgress() {
  if (remote_) flush_timer_.StartIfIdle(Duration::zero(), [this] { remote_->Flush(); });
}

void MovableStream::Write(ByteSpan data) {
  RecordTransfer(data.size());
  has_unreported_drain_ = true;
  if (local_) return local_->Write(data);
  if (remote_) remote_->Write(data);
  RequestProgress();
}

void MovableStream::WriteBuffer(BufferPool::Buffer buffer, size_t size) {
  RecordTransfer(size);
  has_unreported_drain_ = true;
  if (local_) return local_->WriteBuffer(std::move(buffer), size);
  if (remote_) remote_->WriteBuffer(std::move(buffer), size);
  RequestProgress();
}

size_t MovableStream::GetQueuedBytes() const {
  if (local_) return local_->GetQueuedBytes();
  return remote_ ? remote_->GetQueuedBytes() : 0;
}

size_t MovableStream::GetUnacknowledgedBytes() const {
  if (local_) return local_->GetUnacknowledgedBytes();
  // In this order, bytes that the worker sends meanwhile count twice instead of not at all.
  const size_t queued_bytes = GetQueuedBytes();
  return queued_bytes + petal::GetUnacknowledgedBytes(socket_);
}

void MovableStream::SetReadingPaused(bool paused) {
  const bool was_paused = std::exchange(is_paused_, paused);
  if (local_) return local_->SetReadingPaused(paused);
  if (paused || !was_paused) return;
  has_unoffered_input_ = true;
  ScheduleEvents();
}

bool MovableStream::IsPeerClosed() const {
  if (local_) return local_->IsPeerClosed();
  return !remote_ || remote_->HasEnded() || petal::IsPeerClosed(socket_);
}

bool MovableStream::IsDisconnected() const {
  if (local_) return local_->IsDisconnected();
  return !remote_ || remote_->IsClosed() || petal::IsDisconnected(socket_);
}

std::string MovableStream::GetPeerHost() const { return petal::GetPeerHost(*GetSocket()); }

const Identity* MovableStream::GetPeerIdentity() const {
  if (local_) return local_->GetPeerIdentity();
  return peer_ ? &*peer_ : nullptr;
}

size_t MovableStream::OnData(ByteSpan data) {
  const std::weak_ptr<bool> lifetime = lifetime_;
  const size_t consumed_length = handler_->OnData(data);
  if (!lifetime.expired()) RecordTransfer(consumed_length);
  return consumed_length;
}

void MovableStream::OnDrained() {
  if (std::exchange(has_unreported_drain_, false)) handler_->OnDrained();
}

void MovableStream::ScheduleEvents() {
  event_timer_.StartIfIdle(Duration::zero(), [this] { DeliverEvents(); });
}

void MovableStream::DeliverEvents() {
  if (remote_ && remote_->HasEnded()) MoveHome();
  if (!local_ && !is_paused_ && !DeliverInput()) return;
  if (!unreported_close_.ok()) {
    socket_ = FileDescriptor();
    input_ = InputBuffer(context_->home_loop.GetRing().GetBufferPool());
    return handler_->OnClosed(std::exchange(unreported_close_, absl::OkStatus()));
  }
  if ((local_ || remote_) && GetQueuedBytes() == 0) OnDrained();
}

bool MovableStream::DeliverInput() {
  bool exists = true;
  if (remote_) {
    const std::shared_ptr<WorkerContext> context = context_;
    ChunkQueue::ConsumeChunks(remote_->TakeInput(), context->chunks,
                              [&](ByteSpan data) { exists = exists && OfferInput(data); });
  }
  return exists && (!has_unoffered_input_ || OfferInput({}));
}

bool MovableStream::OfferInput(ByteSpan data) {
  const bool is_buffered = is_paused_ || !input_.IsEmpty();
  if (is_buffered) input_.Append(data);
  has_unoffered_input_ = false;
  if (is_paused_ || (!is_buffered && data.empty())) return true;
  // On the stack, the data stays valid if the handler destroys the stream.
  InputBuffer input =
      std::exchange(input_, InputBuffer(context_->home_loop.GetRing().GetBufferPool()));
  const std::weak_ptr<bool> lifetime = lifetime_;
  const size_t consumed_length = OnData(is_buffered ? input.GetData() : data);
  if (lifetime.expired()) return false;
  input_ = std::move(input);
  is_buffered ? input_.Consume(consumed_length) : input_.Append(data.subspan(consumed_length));
  input_.ReleaseIfEmpty();
  return true;
}

}  // namespace petal
