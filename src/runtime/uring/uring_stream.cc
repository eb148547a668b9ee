#include "runtime/uring/uring_stream.h"

#include <algorithm>
#include <cerrno>
#include <utility>

#include "runtime/uring/socket.h"

namespace petal {
namespace {

// Bounds the work that one stream adds to an iteration.
constexpr size_t kMaxReceiveBytes = 256 * kKiB;

// This much output is sent at once, while it is still in the core's cache.
constexpr size_t kImmediateSendBytes = 128 * kKiB;

int GetResult(ssize_t length) { return length < 0 ? -errno : static_cast<int>(length); }

bool IsRetryable(int result) {
  return result == -EAGAIN || result == -EINTR || result == -ECANCELED;
}

}  // namespace

UringStream::UringStream(UringLoop& loop, FileDescriptor connected_socket, ByteSpan input,
                         ByteSpan output)
    : ring_(loop.GetRing()), socket_(std::move(connected_socket)), delivery_timer_(loop) {
  ring_.ScheduleHook(*this);
  input_.Append(input);
  output_.Append(output);
  if (!input.empty()) delivery_timer_.Start(Duration::zero(), [this] { DeliverInput({}); });
}

UringStream::UringStream(UringLoop& loop, const std::string& address)
    : UringStream(loop, FileDescriptor()) {
  connector_ = std::make_unique<Connector>(
      loop, address, [this](StatusOr<FileDescriptor> socket) { OnConnected(std::move(socket)); });
}

UringStream::~UringStream() {
  if (is_destroyed_ != nullptr) *is_destroyed_ = true;
}

void UringStream::Write(ByteSpan data) {
  if (is_closed_ || !send_error_.ok()) return;
  output_.Append(SendIfLong(data));
  ring_.ScheduleHook(*this);
}

void UringStream::WriteBuffer(BufferPool::Buffer buffer, size_t size) {
  if (is_closed_ || !send_error_.ok()) return;
  const size_t sent_length = size - SendIfLong({buffer.get(), size}).size();
  output_.AppendBuffer(std::move(buffer), sent_length, size);
  ring_.ScheduleHook(*this);
}

void UringStream::WriteBeforeClose(ByteSpan data) {
  if (!socket_.IsOpen() || output_.GetSize() != 0) return;
  send(socket_.Get(), data.data(), data.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
}

ByteSpan UringStream::SendIfLong(ByteSpan data) {
  if (output_.GetSize() + data.size() < kImmediateSendBytes || !socket_.IsOpen() ||
      send_.IsPending() || is_output_blocked_) {
    return data;
  }
  const size_t vector_count = output_.FillVectors(send_vectors_);
  if (vector_count == send_vectors_.size()) return data;
  send_vectors_[vector_count] = {const_cast<uint8_t*>(data.data()), data.size()};
  send_message_ = {.msg_iov = send_vectors_.data(), .msg_iovlen = vector_count + 1};
  const int result = SendMessage();
  if (result < 0) {
    send_.CompleteWith(result);
    return data;
  }
  const size_t dequeued_length = std::min<size_t>(result, output_.GetSize());
  output_.Consume(dequeued_length);
  data = data.subspan(result - dequeued_length);
  is_output_blocked_ = !data.empty();
  has_sent_immediately_ = true;
  return data;
}

int UringStream::SendMessage() const {
  return GetResult(sendmsg(socket_.Get(), &send_message_, MSG_NOSIGNAL | MSG_DONTWAIT));
}

void UringStream::SetReadingPaused(bool paused) {
  if (std::exchange(is_paused_, paused) == paused || is_closed_) return;
  if (!paused || !send_error_.ok()) {
    delivery_timer_.StartIfIdle(Duration::zero(), [this] { DeliverInput({}); });
  }
}

size_t UringStream::GetUnacknowledgedBytes() const {
  return GetQueuedBytes() + petal::GetUnacknowledgedBytes(socket_);
}

bool UringStream::IsPeerClosed() const { return is_closed_ || petal::IsPeerClosed(socket_); }

StatusOr<StreamState> UringStream::SaveState() {
  PETAL_RETURN_IF_ERROR(send_error_);
  if (!socket_.IsOpen()) return absl::AbortedError("the stream is not connected");
  StreamState state{socket_.Get(), std::string(AsStringView(input_.GetData())), output_.CopyData()};
  state.output.erase(0, std::max(send_.Interrupt().result, 0));
  // The socket reports the end of its input again to the next reader.
  if (const auto [length, buffer] = receive_.Interrupt(); length > 0) {
    const uint8_t* data = buffer != nullptr ? buffer : std::to_address(input_.GetData().end());
    state.input += AsStringView({data, static_cast<size_t>(length)});
  }
  return state;
}

FileDescriptor UringStream::ReleaseSocket() {
  send_.Cancel();
  receive_.Cancel();
  return std::move(socket_);
}

void UringStream::OnConnected(StatusOr<FileDescriptor> socket) {
  connector_.reset();
  if (!socket.ok()) return Close(socket.status());
  socket_ = *std::move(socket);
  ring_.ScheduleHook(*this);
  handler_->OnConnected();
}

void UringStream::StartOperations() {
  if (!socket_.IsOpen()) return;
  const bool has_sent = std::exchange(has_sent_immediately_, false);
  if (!send_.IsPending()) {
    if (output_.GetSize() != 0) {
      StartSend();
    } else if (has_sent) {
      send_.CompleteWith(0);  // Reports OnDrained.
    }
  }
  // Bytes that are about to be offered again come first, or the input could grow without bound.
  if (!is_paused_ && !delivery_timer_.IsPending() && !receive_.IsPending()) StartReceive();
}

void UringStream::StartSend() {
  const size_t vector_count = output_.FillVectors(send_vectors_);
  send_message_ = {.msg_iov = send_vectors_.data(), .msg_iovlen = vector_count};
  if (vector_count == 1) {
    io_uring_prep_send(send_.Start(), socket_.Get(), send_vectors_[0].iov_base,
                       send_vectors_[0].iov_len, MSG_NOSIGNAL);
  } else {
    io_uring_prep_sendmsg(send_.Start(), socket_.Get(), &send_message_, MSG_NOSIGNAL);
  }
}

void UringStream::StartReceive() {
  if (input_.IsEmpty() && last_receive_length_ < Ring::kProvidedBufferBytes) {
    // An idle stream waits without a buffer.
    input_.ReleaseIfEmpty();
    io_uring_sqe* entry = receive_.Start();
    io_uring_prep_recv(entry, socket_.Get(), nullptr, Ring::kProvidedBufferBytes, 0);
    entry->flags |= IOSQE_BUFFER_SELECT;
    entry->buf_group = Ring::kProvidedBufferGroup;
    entry->ioprio |= IORING_RECVSEND_POLL_FIRST;
    return;
  }
  // The rest of a message is received in place.
  const MutableByteSpan space = input_.Reserve(Ring::kProvidedBufferBytes);
  io_uring_prep_recv(receive_.Start(), socket_.Get(), space.data(),
                     std::min(space.size(), kMaxReceiveBytes), input_.IsEmpty() ? MSG_DONTWAIT : 0);
}

void UringStream::OnSent(int result) {
  is_output_blocked_ = result == -EAGAIN;
  if (result < 0 && !IsRetryable(result)) {
    // Unless reading is paused, what the peer sent before it closed is still delivered.
    send_error_ = MakeConnectionError(-result);
    output_.Consume(output_.GetSize());
    if (is_paused_) return Close(send_error_);
    shutdown(socket_.Get(), SHUT_RDWR);
    return;
  }
  output_.Consume(std::max(result, 0));
  if (output_.GetSize() != 0) return ring_.ScheduleHook(*this);
  handler_->OnDrained();
}

void UringStream::OnReceived(int result) {
  if (result == -ENOBUFS) {
    // More streams are ready than there are provided buffers. Waiting for the next iteration would
    // let expired timers run before this data.
    const MutableByteSpan space = input_.Reserve(Ring::kProvidedBufferBytes);
    result = GetResult(recv(socket_.Get(), space.data(), Ring::kProvidedBufferBytes, MSG_DONTWAIT));
  }
  last_receive_length_ = std::max(result, 0);
  if (IsRetryable(result)) return ring_.ScheduleHook(*this);

  if (result <= 0) {
    receive_error_ = result == 0 ? absl::AbortedError("the peer closed the connection")
                                 : MakeConnectionError(-result);
    if (result == 0 && send_error_.ok()) handler_->OnInputEnded();
    // A pending timer reports the error after it has offered the unconsumed bytes.
    if (!is_paused_ && !delivery_timer_.IsPending()) {
      Close(send_error_.ok() ? receive_error_ : send_error_);
    }
  } else if (const uint8_t* provided_buffer = ring_.GetSelectedBuffer()) {
    DeliverInput({provided_buffer, static_cast<size_t>(result)});
  } else {
    input_.Commit(result);
    DeliverInput({});
  }
}

void UringStream::DeliverInput(ByteSpan provided_data) {
  delivery_timer_.Cancel();
  if (!is_paused_ && (!provided_data.empty() || !input_.IsEmpty())) {
    // On the stack, the data stays valid if the handler destroys the stream.
    InputBuffer input = std::exchange(input_, InputBuffer(ring_.GetBufferPool()));
    const ByteSpan data = provided_data.empty() ? input.GetData() : provided_data;
    bool is_destroyed = false;
    is_destroyed_ = &is_destroyed;
    const size_t consumed_length = handler_->OnData(data);
    if (is_destroyed) return;
    is_destroyed_ = nullptr;
    PETAL_CHECK(consumed_length <= data.size());
    input_ = std::move(input);
    if (provided_data.empty()) {
      input_.Consume(consumed_length);
    } else {
      provided_data = provided_data.subspan(consumed_length);
    }
  }
  input_.Append(provided_data);
  if (!receive_.IsPending()) input_.ReleaseIfEmpty();

  if (is_paused_) {
    if (!send_error_.ok()) Close(send_error_);
  } else if (receive_error_.ok()) {
    ring_.ScheduleHook(*this);
  } else if (!delivery_timer_.IsPending()) {
    Close(receive_error_);
  }
}

// `status` is a copy, because the handler may destroy the stream while it uses it.
void UringStream::Close(Status status) {  // NOLINT(performance-unnecessary-value-param)
  is_closed_ = true;
  delivery_timer_.Cancel();
  send_.Cancel();
  receive_.Cancel();
  socket_ = FileDescriptor();
  output_.Consume(output_.GetSize());
  input_ = InputBuffer(ring_.GetBufferPool());
  handler_->OnClosed(status);
}

}  // namespace petal
