#pragma once

#include <absl/functional/any_invocable.h>

#include <cstddef>
#include <memory>
#include <string>

#include "base/bytes.h"
#include "base/status.h"
#include "runtime/buffer_pool.h"
#include "runtime/identity.h"
#include "runtime/stream_state.h"
#include "runtime/uring/file_descriptor.h"

namespace petal {

// Receives the events of one Stream. They come from the event loop, never from inside a Stream or
// Network method, and each may destroy the stream.
class StreamHandler {
 public:
  virtual ~StreamHandler() = default;

  // `data` holds every received byte that is not yet consumed, and is valid during the call.
  // Returns how many leading bytes it consumed; the rest is offered again with later bytes.
  virtual size_t OnData(ByteSpan data) = 0;

  // The peer has ended its output, and OnClosed is about to follow. Pausing the stream postpones
  // that. This event must not destroy the stream.
  virtual void OnInputEnded() {}

  // The last event. FailedPrecondition means that the peer's host refused the connection, Aborted
  // that the peer closed or reset it, and any other code that the cause is unknown or local.
  virtual void OnClosed(const Status& status) = 0;

  // Stream::IsConnecting() has become false.
  virtual void OnConnected() {}

  // GetQueuedBytes() has fallen to 0.
  virtual void OnDrained() {}

  // Runs before an authenticating stream sends or delivers any byte. An error closes the stream.
  virtual Status CheckPeer(const Identity& /*peer*/) const { return absl::OkStatus(); }
};

// An ordered, reliable byte stream. Destruction closes it, drops queued output and ends its events.
// It has no timeout: a silent peer produces no event.
class Stream {
 public:
  virtual ~Stream() = default;

  // Must be called before control returns to the event loop. May be called again at any time.
  virtual void SetHandler(StreamHandler* handler) = 0;

  // Copies `data` to the output queue, which is sent before the thread sleeps, or at once if it is
  // long. Allowed while connecting, and ignored after OnClosed. The caller bounds the queue with
  // GetQueuedBytes().
  virtual void Write(ByteSpan data) = 0;

  // As Write, for the first `size` bytes of `buffer`. It may keep `buffer` instead of copying it,
  // so the buffer's pool must outlive the stream.
  virtual void WriteBuffer(BufferPool::Buffer buffer, size_t size) { Write({buffer.get(), size}); }

  // Sends `data` now, if no output is queued and that does not block; otherwise drops it. The
  // stream must be destroyed next.
  virtual void WriteBeforeClose(ByteSpan /*data*/) {}

  // Bytes written that the operating system has not yet accepted.
  virtual size_t GetQueuedBytes() const = 0;

  // Bytes written that the peer's host has not yet acknowledged, if the stream can tell. Costs a
  // system call.
  virtual size_t GetUnacknowledgedBytes() const { return GetQueuedBytes(); }

  // While paused, OnData is not called and the peer sees backpressure. Resuming offers the
  // unconsumed bytes again.
  virtual void SetReadingPaused(bool paused) = 0;

  // True if the peer is known to have closed the stream, even if OnClosed is still behind bytes
  // that have not been consumed. Costs a system call.
  virtual bool IsPeerClosed() const { return false; }

  // As IsPeerClosed, but false if the peer may have closed only its sending side.
  virtual bool IsDisconnected() const { return IsPeerClosed(); }

  // The numeric address of the peer's host; empty if it has none or the stream is not connected.
  virtual std::string GetPeerHost() const { return ""; }

  // Null in a simulation.
  virtual const FileDescriptor* GetSocket() const { return nullptr; }

  // True while the transport's connection is not yet established, if the stream can tell.
  virtual bool IsConnecting() const { return false; }

  // True if the peer's host has accepted the connection, and authentication is not yet complete.
  virtual bool IsHandshaking() const { return false; }

  // Null unless the peer has been authenticated.
  virtual const Identity* GetPeerIdentity() const { return nullptr; }

  // The stream stays usable. It does not use its socket again before the event loop next polls.
  // Fails with Unavailable during a TLS handshake, and with another code if the stream has failed.
  virtual StatusOr<StreamState> SaveState() {
    return absl::UnimplementedError("the stream has no socket");
  }

  // Gives up the socket with whatever is queued or being received. The stream must be destroyed
  // next.
  virtual FileDescriptor ReleaseSocket() { return FileDescriptor(); }
};

// Accepts connections until destroyed.
class Listener {
 public:
  virtual ~Listener() = default;
};

// Creates streams on one event loop. An address is "HOST:PORT" or "unix:PATH".
class Network {
 public:
  using AcceptCallback = absl::AnyInvocable<void(std::unique_ptr<Stream>)>;

  virtual ~Network() = default;

  // A unix socket is created with mode 0600. The error message names the address and the remedy.
  virtual StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address,
                                                     AcceptCallback on_accept) = 0;

  // Returns at once. Failure is reported through StreamHandler::OnClosed.
  virtual std::unique_ptr<Stream> Connect(const std::string& address) = 0;

  // The two halves of Connect, which different hosts may run: one opens the connection, and the
  // other authenticates over a `transport` that carries its bytes. The listener sees no difference.
  virtual std::unique_ptr<Stream> ConnectTransport(const std::string& address) {
    return Connect(address);
  }
  virtual std::unique_ptr<Stream> StartTls(std::unique_ptr<Stream> transport) { return transport; }
};

}  // namespace petal
