#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "runtime/event_loop.h"
#include "runtime/network.h"

namespace petal {

// The tunnels of one channel. A tunnel is a transport connection that the peer opens for this node.
// The peer forwards its bytes unchanged, so TLS runs from end to end and the peer needs no trust.
// Each tunnel has its own window, and never pauses the channel's other frames.
class TunnelSet {
 public:
  // The bytes of one tunnel that the receiving handler has not yet been offered.
  static constexpr size_t kWindowBytes = 256 * kKiB;

  class Delegate {
   public:
    virtual ~Delegate() = default;

    virtual void SendTunnelFrame(std::string_view body) = 0;
    // The peer, which has `open_count` tunnels, asks for one to `address`. Null refuses it.
    virtual std::unique_ptr<Stream> ConnectForPeer(const std::string& address,
                                                   size_t open_count) = 0;
  };

  // The two ends of a channel must differ in `is_acceptor`.
  TunnelSet(EventLoop& loop, Delegate& delegate, bool is_acceptor);
  TunnelSet(const TunnelSet&) = delete;
  TunnelSet& operator=(const TunnelSet&) = delete;
  ~TunnelSet();

  // The stream may outlive this object. It closes only with Unavailable, because the peer's report
  // proves nothing about the node at `address`.
  std::unique_ptr<Stream> OpenTunnel(const std::string& address);

  // Fails if `body` is malformed or exceeds the window.
  Status HandleFrame(ByteSpan body);

  // The size of the buffers of the tunnels that the peer has opened.
  size_t GetForwardedBytes() const;

  // For a channel that has closed. Later tunnels close at once.
  void CloseTunnels();

 private:
  enum class Operation : uint32_t;
  struct Header;
  class Endpoint;
  class Forwarder;

  void SendFrame(uint32_t id, Operation operation, ByteSpan payload = {});
  Status AcceptTunnel(uint32_t id, const std::string& address);

  EventLoop& loop_;
  Delegate& delegate_;
  // The identifiers of the two ends differ in parity.
  uint32_t next_id_;
  bool is_closed_ = false;
  std::map<uint32_t, Endpoint*> endpoints_;
  // The tunnels that the peer has opened.
  std::map<uint32_t, std::unique_ptr<Forwarder>> forwarders_;
};

}  // namespace petal
