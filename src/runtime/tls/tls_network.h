#pragma once

#include <memory>
#include <string>

#include "runtime/network.h"
#include "runtime/tls/handshake_workers.h"
#include "runtime/tls/tls_context.h"
#include "runtime/uring/file_descriptor.h"
#include "runtime/uring/uring_network.h"

namespace petal {

class StreamBalancer;
class StreamOffloader;

// A UringNetwork whose streams are TlsStreams. Streams may outlive it, but listeners may not, and
// an accept callback must not destroy its listener.
class TlsNetwork final : public Network {
 public:
  // While `loop` is saturated, up to `worker_count` threads run the streams of Connect and
  // MakeMovable.
  TlsNetwork(UringLoop& loop, std::shared_ptr<const TlsContext> context, uint32_t worker_count = 0);

  // Later bursts of accepted connections have their handshakes on `worker_count` further threads.
  // It must precede Listen.
  void AddHandshakeWorkers(size_t worker_count);
  // Beyond the first few hundred, accepted connections run on `worker_count` further threads. It
  // must precede Listen.
  void AddListenerWorkers(size_t worker_count);

  // In a burst of connections, handshakes advance a few at a time, so that they do not delay the
  // loop's other work, and connections that the peer has abandoned meanwhile are dropped.
  // Remote hosts take turns.
  StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address,
                                             AcceptCallback on_accept) override;
  std::unique_ptr<Stream> Connect(const std::string& address) override;
  std::unique_ptr<Stream> ConnectTransport(const std::string& address) override {
    return transport_.Connect(address);
  }
  std::unique_ptr<Stream> StartTls(std::unique_ptr<Stream> transport) override;

  // The network without TLS, for protocols that negotiate it or do not use it.
  Network& GetTransport() { return transport_; }

  const Credential& GetCredential() const { return context_->GetCredential(); }

  // Starts the server's side of a handshake on a stream of the transport.
  std::unique_ptr<Stream> AcceptTls(std::unique_ptr<Stream> stream);

  // Continues a stream that another process has saved, with or without TLS. It does not use
  // `socket` before the event loop next runs.
  std::unique_ptr<Stream> RestoreStream(FileDescriptor socket, const StreamState& state);

  // `stream` is from this network or its transport.
  std::unique_ptr<Stream> MakeMovable(std::unique_ptr<Stream> stream);

 private:
  UringLoop& loop_;
  UringNetwork transport_;
  std::shared_ptr<const TlsContext> context_;
  std::shared_ptr<HandshakeLimiter> limiter_;
  // Null without workers.
  std::shared_ptr<HandshakeWorkers> handshake_workers_;
  // Null without workers.
  std::shared_ptr<StreamBalancer> balancer_;
  std::shared_ptr<StreamOffloader> offloader_;
};

}  // namespace petal
