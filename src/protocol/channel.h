#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/status.h"
#include "protocol/messages.pb.h"
#include "protocol/node.h"
#include "protocol/tunnel_set.h"
#include "runtime/future.h"
#include "runtime/task.h"

namespace petal {

inline constexpr uint32_t kProtocolVersion = 1;

enum class FrameType : uint32_t {
  kHello = 1,        // pb::Hello
  kGoodbye = 2,      // pb::Error: why the sender closes the connection
  kRequest = 3,      // pb::Request
  kResponse = 4,     // pb::Response
  kIoRequest = 5,    // IoRequest
  kIoReply = 6,      // IoReply
  kSegmentView = 7,  // pb::SegmentView
  kPaxos = 8,
  kTunnel = 9,  // See TunnelSet.
};

// Precedes each frame's body.
struct FrameHeader {
  uint32_t body_size = 0;
  FrameType type = FrameType::kHello;
};

class CredentialMemory;

using CallResult = StatusOr<pb::Response>;

// A connection between two nodes of one cluster that carries frames, requests and responses. It is
// held by shared_ptr; handlers may close or release it. Its stream must authenticate the peer.
class Channel final : public std::enable_shared_from_this<Channel>,
                      private StreamHandler,
                      private TunnelSet::Delegate {
 public:
  // A server's largest frame is a complete map update. Clients are gateways and administrators.
  static constexpr uint32_t kMaxServerFrameSize = 256 * kMiB;
  static constexpr uint32_t kMaxClientFrameSize = 2 * kMiB + 64 * kKiB;
  static constexpr uint32_t kMaxClientRequestSize = 64 * kKiB;
  // An accepted channel stops reading at this many unanswered requests, or unsent bytes.
  static constexpr size_t kMaxServerRequestCount = 4096;
  static constexpr size_t kMaxClientRequestCount = 64;
  static constexpr size_t kMaxUnsentResponseBytes = 16 * kMiB;
  // The tunnels that a peer may have open on one channel.
  static constexpr size_t kMaxServerTunnelCount = 256;
  static constexpr size_t kMaxClientTunnelCount = 16;

  // Each is optional.
  struct Handlers {
    // The peer's hello is valid. An error refuses the peer.
    std::function<Status(Channel&)> on_hello;
    // A request other than a ping, which the channel answers itself.
    std::function<void(Channel&, const pb::Request&)> on_request;
    // A frame that is not part of the handshake or of a call.
    std::function<void(Channel&, FrameType, ByteSpan)> on_frame;
    // Returns the transport connection for a tunnel of the peer, or null to refuse `address`.
    std::function<std::unique_ptr<Stream>(const std::string& address)> on_tunnel;
    std::function<void(Channel&)> on_drained;
    // The last event. Close() does not cause it.
    std::function<void(Channel&, const Status&)> on_closed;
  };

  // Frames may be sent at once. The node at `address` must have `peer_role`. With a
  // `relay_address`, that node forwards the connection. With a `tunnel_proxy`, the connection is a
  // tunnel through that channel.
  static std::shared_ptr<Channel> Connect(Node& node, pb::Role peer_role,
                                          const std::string& address,
                                          const std::string& relay_address = "",
                                          Channel* tunnel_proxy = nullptr);
  static std::shared_ptr<Channel> Accept(Node& node, std::unique_ptr<Stream> stream);

  Channel(Node& node, std::unique_ptr<Stream> stream, bool is_acceptor);
  ~Channel() override;

  void SetHandlers(Handlers handlers) {
    handlers_ = std::make_shared<Handlers>(std::move(handlers));
  }

  // Sending on a closed channel does nothing.
  void SendFrame(FrameType type, ByteSpan header, ByteSpan payload = {});
  void SendMessage(FrameType type, const google::protobuf::MessageLite& message);

  // Sends a request that has no response.
  void Notify(const pb::Request& request) { SendMessage(FrameType::kRequest, request); }
  void NotifySerialized(std::string_view request) { SendBytes(FrameType::kRequest, request); }

  // Fails with the peer's error, with DeadlineExceeded after `timeout`, or with Unavailable if the
  // channel closes.
  Future<CallResult> Call(const pb::Request& request, Duration timeout);
  // As above. `on_done` may run inside this method or Close(), so it must only record the result.
  void Call(const pb::Request& request, Duration timeout, std::function<void(CallResult)> on_done);

  // As Call, for a serialized pb::Request and pb::Response, which other threads can then encode and
  // decode. The peer's error is part of the response.
  Future<StatusOr<std::string>> CallSerialized(std::string request, Duration timeout);

  void Respond(uint64_t request_id, CallResult result);

  // Forwards all further frames to the hello's relay target and back. Only for an on_hello handler.
  Status StartRelay();

  // Returns a transport connection to `address` that the peer opens.
  std::unique_ptr<Stream> OpenTunnel(const std::string& address) {
    return tunnels_.OpenTunnel(address);
  }

  // Drops queued output and fails pending calls.
  void Close(const Status& reason = absl::CancelledError("closed locally"));
  // Tells the peer `reason`, then closes and reports on_closed.
  void Refuse(const Status& reason);
  // Drops the connection now, and reports on_closed from the event loop.
  void Abort(const Status& reason);

  // Counts GetHeldBytes against `memory` until the channel closes.
  void ChargeTo(std::shared_ptr<CredentialMemory> memory);
  // `byte_count` is what the on_frame handler holds for the peer.
  void SetHandlerBytes(size_t byte_count) { handler_bytes_ = byte_count; }
  // Its input, output and unanswered requests, with those of its relay and tunnels.
  size_t GetHeldBytes() const;

  // While paused, no further frame is delivered.
  void SetReadingPaused(bool paused);

  bool IsOpen() const { return close_reason_.ok(); }
  const Status& GetCloseReason() const { return close_reason_; }
  // See Stream::IsHandshaking.
  bool IsHandshaking() const { return stream_ && stream_->IsHandshaking(); }
  // True once the peer's hello has arrived.
  bool IsEstablished() const { return is_established_; }
  // The peer's credential permits the role and the name in it.
  const pb::Hello& GetPeer() const { return peer_; }
  // Requires IsEstablished().
  const Identity& GetPeerCredential() const {
    PETAL_CHECK(credential_.has_value());
    return *credential_;
  }
  // The serial of the peer's credential; 0 before its hello.
  uint64_t GetPeerSerial() const { return credential_ ? credential_->serial : 0; }
  // Fails if the peer's credential or its relay's is revoked.
  Status CheckNotRevoked() const;
  size_t GetQueuedBytes() const { return stream_ ? stream_->GetQueuedBytes() : 0; }
  // See Stream::GetUnacknowledgedBytes.
  size_t GetUnacknowledgedBytes() const { return stream_ ? stream_->GetUnacknowledgedBytes() : 0; }
  // Of all frames so far, queued ones included.
  uint64_t GetSentBytes() const { return sent_bytes_; }
  // The time of the last received byte, or of the channel's creation.
  Time GetLastReceiveTime() const { return last_receive_time_; }

 private:
  friend class Responder;

  struct PendingCall {
    explicit PendingCall(EventLoop& loop) : timer(loop) {}
    Timer timer;
    std::function<void(CallResult)> on_done;
    // If set, it gets the response before that is parsed.
    std::function<void(std::string)> on_bytes;
  };

  size_t OnData(ByteSpan data) override;
  void OnClosed(const Status& status) override;
  void OnDrained() override;
  Status CheckPeer(const Identity& peer) const override;
  void SendTunnelFrame(std::string_view body) override { SendBytes(FrameType::kTunnel, body); }
  std::unique_ptr<Stream> ConnectForPeer(const std::string& address, size_t open_count) override;

  static std::shared_ptr<Channel> Create(Node& node, std::unique_ptr<Stream> stream,
                                         bool is_acceptor);
  pb::Hello BuildHello() const;
  // Returns the peer's hello, with the credential for which this node vouches.
  pb::Hello BuildRelayedHello() const;
  Status AuthenticateHello();
  Status HandleFrame(FrameType type, ByteSpan body);
  Status HandleHello(ByteSpan body);
  bool IsPeerServer() const;
  uint32_t GetMaxFrameSize(FrameType type) const;
  void UpdateThrottling();
  void SendBytes(FrameType type, std::string_view bytes);
  void StartCall(std::string request, Duration timeout, std::function<void(CallResult)> on_done,
                 std::function<void(std::string)> on_bytes);
  Status HandleResponse(ByteSpan body);
  void FinishCall(uint64_t id, CallResult result);
  void ForwardFrame(Channel& destination, FrameType type, ByteSpan body);

  Node& node_;
  std::unique_ptr<Stream> stream_;
  std::shared_ptr<Handlers> handlers_ = std::make_shared<Handlers>();
  const bool is_acceptor_;
  bool is_established_ = false;
  bool is_paused_ = false;
  bool is_throttled_ = false;
  size_t responder_count_ = 0;
  // What all Responders are charged, and what one for the latest request is.
  size_t responder_bytes_ = 0;
  size_t last_request_bytes_ = 0;
  // The most input that the stream has buffered since it last had none.
  size_t input_bytes_ = 0;
  size_t handler_bytes_ = 0;
  std::shared_ptr<CredentialMemory> memory_;
  // For a connecting channel.
  pb::Role expected_role_ = pb::ROLE_UNKNOWN;
  bool uses_relay_ = false;
  pb::Hello peer_;
  // The peer's, once its hello has arrived. With a relay, it differs from the stream's.
  std::optional<Identity> credential_;
  Status close_reason_;
  Time last_receive_time_;
  uint64_t sent_bytes_ = 0;
  uint64_t next_call_id_ = 1;
  std::map<uint64_t, PendingCall> calls_;
  // A relayed connection is two channels; the accepted one owns the other.
  std::shared_ptr<Channel> relay_output_;
  Channel* relay_partner_ = nullptr;
  // Limits the wait for the peer's hello, and for a goodbye to be sent.
  Timer close_timer_;
  TunnelSet tunnels_{node_.loop, *this, is_acceptor_};
};

// Answers one request, at any later time. If it is destroyed first, the caller gets Aborted.
class Responder {
 public:
  Responder(Channel& channel, const pb::Request& request)
      : channel_(channel.weak_from_this()),
        id_(request.id()),
        charged_bytes_(channel.last_request_bytes_) {
    ++channel.responder_count_;
    channel.responder_bytes_ += charged_bytes_;
  }
  Responder(Responder&&) = default;
  Responder& operator=(Responder&&) = delete;
  ~Responder() { Send(absl::AbortedError("the operation was cancelled")); }

  // `filter` replaces a successful response before it is sent.
  void SetResponseFilter(std::function<pb::Response(const pb::Response&)> filter) {
    filter_ = std::move(filter);
  }

  // Only the first call has an effect.
  void Send(CallResult result) {
    if (const auto channel = std::exchange(channel_, {}).lock()) {
      --channel->responder_count_;
      channel->responder_bytes_ -= charged_bytes_;
      if (filter_ && result.ok()) result = filter_(*result);
      channel->Respond(id_, std::move(result));
      channel->UpdateThrottling();
    }
  }

  void SendStatus(const Status& status) { Send(status.ok() ? CallResult(pb::Response()) : status); }

  bool IsCallerConnected() const {
    const auto channel = channel_.lock();
    return channel != nullptr && channel->IsOpen();
  }

 private:
  std::weak_ptr<Channel> channel_;
  uint64_t id_;
  size_t charged_bytes_;
  std::function<pb::Response(const pb::Response&)> filter_;
};

// Pings the peer whenever it has been silent for `timeout`, and closes `channel` if it stays silent
// for as long again. Run it beside a call whose duration has no useful bound.
Task<> CloseWhenSilent(EventLoop& loop, std::shared_ptr<Channel> channel, Duration timeout);
// The same with a timeout that may change.
Task<> CloseWhenSilent(EventLoop& loop, std::shared_ptr<Channel> channel,
                       std::function<Duration()> get_timeout);

inline pb::Request MakePing(size_t padding_bytes = 0) {
  pb::Request request;
  request.mutable_ping()->set_padding(std::string(padding_bytes, '\0'));
  return request;
}

inline bool ParseMessage(ByteSpan bytes, google::protobuf::MessageLite& message) {
  return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

}  // namespace petal
