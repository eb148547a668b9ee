#include "runtime/workers/remote_stream.h"

#include <utility>

#include "runtime/spin_lock.h"

namespace petal {
namespace {

// Waking a thread costs its waker about as much as the work that it passes on.
constexpr Duration kHandoffPollingTime = 50us;

void ExtendPolling(UringLoop& loop) {
  loop.SetPollingDeadline(loop.GetEventTime() + kHandoffPollingTime);
}

}  // namespace

void RemoteStream::Start(FileDescriptor socket, StreamState state) {
  written_bytes_ = std::ssize(state.output) + (state.tls ? std::ssize(state.tls->output) : 0);
  forwarded_bytes_ = written_bytes_;
  worker_.GetLoop().PostFromAnyThread(
      [self = shared_from_this(), socket = std::move(socket), state = std::move(state)]() mutable {
        self->stream_ =
            self->context_.restore_stream(self->worker_.GetLoop(), std::move(socket), state);
        self->stream_->SetHandler(self.get());
      });
}

StatusOr<StreamState> RemoteStream::Stop() {
  Flush();
  is_stopped_ = true;
  StatusOr<StreamState> state;
  worker_.RunCallback([&] {
    state = close_status_.ok() ? stream_->SaveState() : close_status_;
    stream_->ReleaseSocket();
    stream_.reset();
  });
  referenced_buffers_.clear();
  return state;
}

void RemoteStream::Write(ByteSpan data) {
  written_bytes_ += std::ssize(data);
  unflushed_output_.AppendBytes(context_.chunks, data);
  if (unflushed_output_.GetSize() >= 2 * ChunkPool::kChunkBytes) Flush();
}

void RemoteStream::WriteBuffer(BufferPool::Buffer buffer, size_t size) {
  if (size < 2 * ChunkPool::kChunkBytes) return Write({buffer.get(), size});
  written_bytes_ += static_cast<int64_t>(size);
  unflushed_output_.AppendReference({buffer.get(), size});
  referenced_buffers_.emplace_back(written_bytes_, std::move(buffer));
  Flush();
}

void RemoteStream::ReleaseForwardedBuffers() {
  while (!referenced_buffers_.empty() && referenced_buffers_.front().first <= forwarded_bytes_)
    referenced_buffers_.pop_front();
}

void RemoteStream::Flush() {
  ReleaseForwardedBuffers();
  {
    const SpinLock lock(is_locked_);
    output_.AppendQueue(std::exchange(unflushed_output_, {}));
  }
  if (is_worker_notified_.exchange(true)) return;
  worker_.GetLoop().PostFromAnyThread([self = shared_from_this()] { self->ForwardOutput(); });
}

ChunkQueue RemoteStream::TakeInput() {
  ChunkQueue input;
  {
    const SpinLock lock(is_locked_);
    std::swap(input, input_);
  }
  if (input.GetSize() >= kMaxInputBytes && !is_stopped_) Flush();
  return input;
}

void RemoteStream::ForwardOutput() {
  is_worker_notified_ = false;
  ChunkQueue output;
  bool is_input_full = false;
  {
    const SpinLock lock(is_locked_);
    std::swap(output, output_);
    is_input_full = input_.GetSize() >= kMaxInputBytes;
  }
  stream_->SetReadingPaused(is_input_full || has_ended_);
  const auto output_size = static_cast<int64_t>(output.GetSize());
  ChunkQueue::ConsumeChunks(std::move(output), context_.chunks,
                            [this](ByteSpan data) { stream_->Write(data); });
  forwarded_bytes_ += output_size;
  PublishSentBytes();
  ExtendPolling(worker_.GetLoop());
}

void RemoteStream::PublishSentBytes() {
  sent_bytes_ = forwarded_bytes_ - static_cast<int64_t>(stream_->GetQueuedBytes());
}

size_t RemoteStream::OnData(ByteSpan data) {
  // It takes the queue back to fill its last chunk, and does not hold the lock during the copy.
  ChunkQueue input;
  {
    const SpinLock lock(is_locked_);
    std::swap(input, input_);
  }
  input.AppendBytes(context_.chunks, data);
  if (input.GetSize() >= kMaxInputBytes) stream_->SetReadingPaused(true);
  {
    const SpinLock lock(is_locked_);
    std::swap(input, input_);
  }
  NotifyHome();
  return data.size();
}

// The home loop may still have output for the input that it has not consumed.
void RemoteStream::OnInputEnded() {
  stream_->SetReadingPaused(true);
  has_ended_ = true;
  NotifyHome();
}

void RemoteStream::OnClosed(const Status& status) {
  close_status_ = status;
  is_closed_ = true;
  has_ended_ = true;
  NotifyHome();
}

void RemoteStream::OnDrained() {
  PublishSentBytes();
  NotifyHome();
}

void RemoteStream::NotifyHome() {
  ExtendPolling(worker_.GetLoop());
  if (is_home_notified_.exchange(true)) return;
  context_.home_loop.PostFromAnyThread([self = shared_from_this()] {
    if (self->is_stopped_) return;
    self->is_home_notified_ = false;
    ExtendPolling(self->context_.home_loop);
    self->ReleaseForwardedBuffers();
    self->on_event_();
  });
}

}  // namespace petal
