#include "protocol/channel.h"

#include <google/protobuf/io/coded_stream.h>

#include "base/coverage.h"
#include "protocol/arena_message.h"
#include "protocol/conversions.h"
#include "protocol/credential_memory.h"

namespace petal {
namespace {

constexpr uint32_t kMaxHelloSize = 4 * kKiB;
constexpr Duration kHelloTimeout = 10s;
constexpr Duration kGoodbyeTimeout = 1s;
constexpr size_t kMaxRelayQueueBytes = 4 * kMiB;
// Throttling does not limit notifications, so a peer that reads nothing is closed at this size.
constexpr size_t kMaxUnsentBytes = Channel::kMaxServerFrameSize + Channel::kMaxUnsentResponseBytes;
// A peer with more unanswered requests is closed. Each counts with an estimate of its handler's
// state.
constexpr size_t kMaxUnansweredBytes = kMaxUnsentBytes;
constexpr size_t kRequestOverheadBytes = kKiB;

Status MakeMalformedError() { return absl::InvalidArgumentError("malformed frame"); }

}  // namespace

std::shared_ptr<Channel> Channel::Create(Node& node, std::unique_ptr<Stream> stream,
                                         bool is_acceptor) {
  auto channel = std::make_shared<Channel>(node, std::move(stream), is_acceptor);
  node.revocations.Watch(channel);
  return channel;
}

std::shared_ptr<Channel> Channel::Connect(Node& node, pb::Role peer_role,
                                          const std::string& address,
                                          const std::string& relay_address, Channel* tunnel_proxy) {
  const bool uses_relay = !relay_address.empty();
  const std::string& first_hop = uses_relay ? relay_address : address;
  auto channel =
      Create(node,
             tunnel_proxy != nullptr ? node.network.StartTls(tunnel_proxy->OpenTunnel(first_hop))
                                     : node.network.Connect(first_hop),
             /*is_acceptor=*/false);
  channel->expected_role_ = peer_role;
  channel->uses_relay_ = uses_relay;
  pb::Hello hello = channel->BuildHello();
  if (hello.feature_level() >= kFeatureLevelV07) hello.set_uses_tunnel(tunnel_proxy != nullptr);
  if (uses_relay) {
    hello.set_relay_target(address);
    hello.set_relay_target_role(peer_role);
  }
  channel->SendMessage(FrameType::kHello, hello);
  return channel;
}

std::shared_ptr<Channel> Channel::Accept(Node& node, std::unique_ptr<Stream> stream) {
  auto channel = Create(node, std::move(stream), /*is_acceptor=*/true);
  channel->close_timer_.Start(kHelloTimeout, [self = channel.get()] {
    self->OnClosed(absl::DeadlineExceededError("the peer sent no hello"));
  });
  return channel;
}

Channel::Channel(Node& node, std::unique_ptr<Stream> stream, bool is_acceptor)
    : node_(node),
      stream_(std::move(stream)),
      is_acceptor_(is_acceptor),
      last_receive_time_(node.loop.GetTime()),
      close_timer_(node.loop) {
  stream_->SetHandler(this);
}

Channel::~Channel() { Close(); }

void Channel::SendFrame(FrameType type, ByteSpan header, ByteSpan payload) {
  if (!IsOpen()) return;
  const FrameHeader frame{static_cast<uint32_t>(header.size() + payload.size()), type};
  sent_bytes_ += sizeof(frame) + frame.body_size;
  stream_->Write(GetStructBytes(frame));
  stream_->Write(header);
  if (!payload.empty()) stream_->Write(payload);
  if (memory_) memory_->RecordGrowth(sizeof(frame) + frame.body_size);
}

void Channel::SendMessage(FrameType type, const google::protobuf::MessageLite& message) {
  SendBytes(type, message.SerializeAsString());
}

void Channel::SendBytes(FrameType type, std::string_view bytes) {
  const bool is_caused_by_peer = type == FrameType::kResponse || type == FrameType::kTunnel;
  if (IsOpen() && (is_acceptor_ || is_caused_by_peer) && GetQueuedBytes() > kMaxUnsentBytes) {
    return Abort(absl::ResourceExhaustedError("the peer does not read its messages"));
  }
  SendFrame(type, AsBytes(bytes));
}

Future<CallResult> Channel::Call(const pb::Request& request, Duration timeout) {
  Future<CallResult> future(node_.loop);
  Call(request, timeout, future.GetSetter());
  return future;
}

void Channel::Call(const pb::Request& request, Duration timeout,
                   std::function<void(CallResult)> on_done) {
  StartCall(request.SerializeAsString(), timeout, std::move(on_done), nullptr);
}

Future<StatusOr<std::string>> Channel::CallSerialized(std::string request, Duration timeout) {
  Future<StatusOr<std::string>> future(node_.loop);
  const auto on_done = [set_result = future.GetSetter()](const CallResult& result) {
    result.ok() ? set_result(result->SerializeAsString()) : set_result(result.status());
  };
  StartCall(std::move(request), timeout, on_done, future.GetSetter());
  return future;
}

void Channel::StartCall(std::string request, Duration timeout,
                        std::function<void(CallResult)> on_done,
                        std::function<void(std::string)> on_bytes) {
  if (!IsOpen()) return on_done(absl::UnavailableError(close_reason_.message()));
  const uint64_t id = next_call_id_++;
  PendingCall& call = calls_.try_emplace(id, node_.loop).first->second;
  call.on_done = std::move(on_done);
  call.on_bytes = std::move(on_bytes);
  call.timer.Start(timeout, [this, id] {
    FinishCall(id, absl::DeadlineExceededError("no response within the timeout"));
  });
  // Concatenated messages are parsed as one, which saves a copy of `request`.
  pb::Request identifier;
  identifier.set_id(id);
  identifier.AppendToString(&request);
  SendBytes(FrameType::kRequest, request);
}

Status Channel::HandleResponse(ByteSpan body) {
  google::protobuf::io::CodedInputStream input(body.data(), static_cast<int>(body.size()));
  uint64_t id = 0;
  if (input.ExpectTag(pb::Response::kIdFieldNumber << 3) && input.ReadVarint64(&id) &&
      calls_.contains(id) && calls_.at(id).on_bytes) {
    calls_.extract(id).mapped().on_bytes(std::string(AsStringView(body)));
    return absl::OkStatus();
  }
  pb::Response response;
  if (!ParseMessage(body, response)) return MakeMalformedError();
  id = response.id();
  const Status status = Decode(response.error());
  FinishCall(id, status.ok() ? CallResult(std::move(response)) : status);
  return absl::OkStatus();
}

void Channel::FinishCall(uint64_t id, CallResult result) {
  if (auto call = calls_.extract(id)) call.mapped().on_done(std::move(result));
}

void Channel::Respond(uint64_t request_id, CallResult result) {
  if (request_id == 0) return;
  pb::Response response;
  if (result.ok()) {
    response = *std::move(result);
  } else {
    *response.mutable_error() = Encode(result.status());
  }
  response.set_id(request_id);
  SendMessage(FrameType::kResponse, response);
}

Status Channel::StartRelay() {
  if (peer_.has_relayed_credential()) return absl::UnauthenticatedError("relays cannot be chained");
  MarkCovered("channel.relay");
  relay_output_ = Create(node_, node_.network.Connect(peer_.relay_target()), /*is_acceptor=*/false);
  relay_output_->expected_role_ = peer_.relay_target_role();
  relay_output_->SendMessage(FrameType::kHello, BuildRelayedHello());
  relay_output_->relay_partner_ = this;
  relay_partner_ = relay_output_.get();
  return absl::OkStatus();
}

std::unique_ptr<Stream> Channel::ConnectForPeer(const std::string& address, size_t open_count) {
  const size_t max_count = IsPeerServer() ? kMaxServerTunnelCount : kMaxClientTunnelCount;
  return handlers_->on_tunnel && open_count < max_count ? handlers_->on_tunnel(address) : nullptr;
}

void Channel::Close(const Status& reason) {
  if (IsOpen()) close_reason_ = reason;
  stream_.reset();
  close_timer_.Cancel();
  if (memory_) std::exchange(memory_, nullptr)->RemoveChannel(*this);
  tunnels_.CloseTunnels();
  if (relay_output_) relay_output_->Close();
  relay_partner_ = nullptr;
  while (!calls_.empty()) {
    FinishCall(calls_.begin()->first, absl::UnavailableError(close_reason_.message()));
  }
}

void Channel::Refuse(const Status& reason) {
  if (!IsOpen()) return;
  SendMessage(FrameType::kGoodbye, Encode(reason));
  close_reason_ = reason;
  // The peer closes the connection when it reads the goodbye; until then its input is discarded.
  SetReadingPaused(false);
  UpdateThrottling();
  close_timer_.Start(kGoodbyeTimeout, [this] { OnClosed(close_reason_); });
}

void Channel::Abort(const Status& reason) {
  if (!stream_) return;
  if (IsOpen()) close_reason_ = reason;
  stream_.reset();
  close_timer_.Start(Duration::zero(), [this] { OnClosed(close_reason_); });
}

void Channel::ChargeTo(std::shared_ptr<CredentialMemory> memory) {
  memory_ = std::move(memory);
  memory_->AddChannel(*this);
}

size_t Channel::GetHeldBytes() const {
  if (!stream_) return 0;
  return input_bytes_ + GetQueuedBytes() + responder_bytes_ + handler_bytes_ +
         tunnels_.GetForwardedBytes() + (relay_output_ ? relay_output_->GetHeldBytes() : 0);
}

void Channel::SetReadingPaused(bool paused) {
  if (paused == is_paused_ || !stream_) return;
  is_paused_ = paused;
  stream_->SetReadingPaused(is_paused_ || is_throttled_);
}

bool Channel::IsPeerServer() const {
  return peer_.role() == pb::ROLE_METADATA || peer_.role() == pb::ROLE_STORAGE;
}

uint32_t Channel::GetMaxFrameSize(FrameType type) const {
  if (!is_established_) return kMaxHelloSize;
  if (IsPeerServer()) return kMaxServerFrameSize;
  return type == FrameType::kRequest ? kMaxClientRequestSize : kMaxClientFrameSize;
}

// A connecting channel always reads, so two channels never wait for each other.
void Channel::UpdateThrottling() {
  const size_t max_count = IsPeerServer() ? kMaxServerRequestCount : kMaxClientRequestCount;
  const bool is_throttled =
      is_acceptor_ && IsOpen() &&
      (responder_count_ >= max_count || GetQueuedBytes() > kMaxUnsentResponseBytes);
  if (std::exchange(is_throttled_, is_throttled) == is_throttled || !stream_) return;
  stream_->SetReadingPaused(is_paused_ || is_throttled_);
}

size_t Channel::OnData(ByteSpan data) {
  const auto self = shared_from_this();
  last_receive_time_ = node_.loop.GetTime();
  size_t consumed = 0;
  while (IsOpen() && !is_paused_ && !is_throttled_ &&
         data.size() - consumed >= sizeof(FrameHeader)) {
    const auto frame = LoadStruct<FrameHeader>(data.subspan(consumed));
    if (frame.body_size > GetMaxFrameSize(frame.type)) {
      Refuse(absl::InvalidArgumentError(is_established_
                                            ? "the message is too large"
                                            : "frame too large; the peer is not a petal node"));
      break;
    }
    if (data.size() - consumed - sizeof(frame) < frame.body_size) break;
    const Status status =
        HandleFrame(frame.type, data.subspan(consumed + sizeof(frame), frame.body_size));
    if (!status.ok()) Refuse(status);
    consumed += sizeof(frame) + frame.body_size;
  }
  input_bytes_ = consumed == data.size() ? 0 : std::max(input_bytes_, data.size());
  if (memory_) memory_->RecordGrowth(data.size());
  return IsOpen() ? consumed : data.size();
}

Status Channel::HandleFrame(FrameType type, ByteSpan body) {
  if (type == FrameType::kGoodbye) {
    pb::Error error;
    const bool is_valid = ParseMessage(body, error) && error.code() != 0;
    OnClosed(is_valid ? Decode(error) : MakeMalformedError());
    return absl::OkStatus();
  }
  if (!is_established_) return type == FrameType::kHello ? HandleHello(body) : MakeMalformedError();
  if (relay_partner_ != nullptr) {
    ForwardFrame(*relay_partner_, type, body);
    return absl::OkStatus();
  }
  // A handler may replace the handlers.
  const std::shared_ptr<Handlers> handlers = handlers_;
  if (type == FrameType::kRequest) {
    ArenaMessage<pb::Request> arena;
    pb::Request& request = *arena;
    if (!ParseMessage(body, request)) return MakeMalformedError();
    last_request_bytes_ = body.size() + kRequestOverheadBytes;
    if (responder_bytes_ + last_request_bytes_ > kMaxUnansweredBytes) {
      return absl::ResourceExhaustedError("too many requests are unanswered");
    }
    if (request.has_ping()) {
      pb::Response response;
      if (!request.ping().padding().empty()) *response.mutable_ping() = request.ping();
      Respond(request.id(), std::move(response));
    } else if (handlers->on_request) {
      handlers->on_request(*this, request);
    }
    UpdateThrottling();
  } else if (type == FrameType::kResponse) {
    return HandleResponse(body);
  } else if (type == FrameType::kTunnel) {
    return tunnels_.HandleFrame(body);
  } else if (handlers->on_frame) {
    handlers->on_frame(*this, type, body);
  }
  return absl::OkStatus();
}

void Channel::ForwardFrame(Channel& destination, FrameType type, ByteSpan body) {
  destination.SendFrame(type, body);
  if (destination.GetQueuedBytes() > kMaxRelayQueueBytes) SetReadingPaused(true);
}

void Channel::OnDrained() {
  const auto self = shared_from_this();
  if (relay_partner_ != nullptr) return relay_partner_->SetReadingPaused(false);
  UpdateThrottling();
  const std::shared_ptr<Handlers> handlers = handlers_;
  if (IsOpen() && handlers->on_drained) handlers->on_drained(*this);
}

void Channel::OnClosed(const Status& status) {
  const auto self = shared_from_this();
  if (relay_partner_ != nullptr && !is_acceptor_) {
    relay_partner_->Refuse(absl::UnavailableError("relay: " + GetMessage(status)));
  }
  Close(status);
  const std::shared_ptr<Handlers> handlers = handlers_;
  if (handlers->on_closed) handlers->on_closed(*this, close_reason_);
}

Task<> CloseWhenSilent(EventLoop& loop, std::shared_ptr<Channel> channel, Duration timeout) {
  return CloseWhenSilent(loop, std::move(channel), [timeout] { return timeout; });
}

Task<> CloseWhenSilent(EventLoop& loop, std::shared_ptr<Channel> channel,
                       std::function<Duration()> get_timeout) {
  while (channel->IsOpen()) {
    const Time start_time = loop.GetTime();
    co_await Sleep(loop, get_timeout());
    if (channel->GetLastReceiveTime() > start_time) continue;
    const CallResult result = co_await channel->Call(MakePing(), get_timeout());
    if (!result.ok() && channel->GetLastReceiveTime() <= start_time) {
      channel->Close(absl::UnavailableError("the server stopped answering; check `petal status`"));
    }
  }
}

}  // namespace petal
