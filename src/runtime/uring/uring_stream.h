#pragma once

#include <array>
#include <memory>
#include <string>

#include "runtime/network.h"
#include "runtime/uring/connector.h"
#include "runtime/uring/ring.h"
#include "runtime/uring/socket.h"
#include "runtime/uring/stream_buffers.h"

namespace petal {

// A socket with at most one send and one receive in flight. Each iteration therefore handles a
// bounded amount of every stream, and a paused stream receives nothing further.
//
// The end of the input is reported after the bytes before it, so not while reading is paused. A
// failed send is reported even then.
class UringStream final : public Stream, private SubmissionHook {
 public:
  // `input` is offered to the handler before the socket's own data. `output` is sent from the event
  // loop.
  UringStream(UringLoop& loop, FileDescriptor connected_socket, ByteSpan input = {},
              ByteSpan output = {});
  UringStream(UringLoop& loop, const std::string& address);
  ~UringStream() override;

  void SetHandler(StreamHandler* handler) override { handler_ = handler; }
  void Write(ByteSpan data) override;
  void WriteBuffer(BufferPool::Buffer buffer, size_t size) override;
  void WriteBeforeClose(ByteSpan data) override;
  size_t GetQueuedBytes() const override { return output_.GetSize(); }
  size_t GetUnacknowledgedBytes() const override;
  void SetReadingPaused(bool paused) override;
  bool IsPeerClosed() const override;
  bool IsDisconnected() const override { return is_closed_ || petal::IsDisconnected(socket_); }
  std::string GetPeerHost() const override { return petal::GetPeerHost(socket_); }
  const FileDescriptor* GetSocket() const override { return &socket_; }
  bool IsConnecting() const override { return connector_ != nullptr; }
  StatusOr<StreamState> SaveState() override;
  FileDescriptor ReleaseSocket() override;

 private:
  void OnConnected(StatusOr<FileDescriptor> socket);
  // If `output_` and `data` are long, sends them as far as the socket has space. Returns the rest
  // of `data`.
  ByteSpan SendIfLong(ByteSpan data);
  // Sends `send_message_` without blocking. Returns a count or a negated errno.
  int SendMessage() const;
  void StartOperations() override;
  void StartSend();
  void StartReceive();
  void OnSent(int result);
  void OnReceived(int result);
  // Offers `provided_data`, or else `input_`, to the handler, and then reports a pending error.
  void DeliverInput(ByteSpan provided_data);
  void Close(Status status);

  Ring& ring_;
  StreamHandler* handler_ = nullptr;
  // Set during OnData, to detect that the handler destroyed the stream.
  bool* is_destroyed_ = nullptr;
  bool is_paused_ = false;
  bool is_closed_ = false;
  // After a long receive, more data is probably ready.
  size_t last_receive_length_ = 0;
  // The socket was full, so the next send must wait in the ring.
  bool is_output_blocked_ = false;
  bool has_sent_immediately_ = false;
  Status send_error_;
  Status receive_error_;

  std::unique_ptr<Connector> connector_;
  FileDescriptor socket_;
  InputBuffer input_{ring_.GetBufferPool()};
  OutputQueue output_{ring_.GetBufferPool()};
  std::array<iovec, 16> send_vectors_{};
  msghdr send_message_{};
  Timer delivery_timer_;
  // Declared last, so that they are cancelled before their buffers are freed.
  Operation send_{ring_, [this](int result) { OnSent(result); }};
  Operation receive_{ring_, [this](int result) { OnReceived(result); }};
};

}  // namespace petal
