#include "client/routing/server_link.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/conversions.h"

namespace petal {
namespace {

constexpr Duration kMinReconnectDelay = 10ms;
// Also longer than the pauses between the retries of a segment.
constexpr Duration kMaxReconnectDelay = 2s;
// On a congested link, a connection can lose several retransmissions in a row.
constexpr Duration kTransferProgressTimeout = 5s;
constexpr size_t kMaxNeighbourCount = 64;

}  // namespace

const std::string& ServerLink::GetServerName() const {
  return channel_ && channel_->IsEstablished() ? channel_->GetPeer().name() : last_server_name_;
}

void ServerLink::AddNeighbour(const std::string& address) {
  if (address == address_ || neighbours_.contains(address)) return;
  if (neighbours_.size() >= kMaxNeighbourCount) neighbours_.erase(neighbours_.begin());
  neighbours_.insert(address);
}

void ServerLink::EndReconnectDelay() {
  reconnect_time_ = std::min(reconnect_time_, node_.loop.GetTime());
  // A server that was only paused has answered by now. Otherwise its host has forgotten the
  // connection, or TCP is still backing off after a partition.
  if (IsAbandoned()) DropConnection();
}

bool ServerLink::Connect() {
  if (channel_) return true;
  if (node_.loop.GetTime() < reconnect_time_) return false;
  // Failures before a time without requests say nothing about the present.
  if (node_.loop.GetTime() - reconnect_time_ > kMaxReconnectDelay) failure_count_ = 0;
  UseChannel(Channel::Connect(node_, pb::ROLE_STORAGE, address_), /*is_relayed=*/false);
  return true;
}

void ServerLink::UseChannel(std::shared_ptr<Channel> channel, bool is_relayed) {
  is_relayed_ = is_relayed;
  channel_ = std::move(channel);
  channel_->SetHandlers(
      {.on_request = std::bind_front(&Delegate::HandleServerRequest, &delegate_),
       .on_frame = [this](Channel&, FrameType type, ByteSpan body) { HandleFrame(type, body); },
       .on_tunnel = std::bind_front(&Delegate::ConnectForServer, &delegate_),
       .on_closed = [this](Channel&, const Status& status) { HandleFailure(status); }});
}

void ServerLink::ReplaceChannel(std::shared_ptr<Channel> channel, bool is_relayed) {
  DropConnection();
  failure_count_ = 0;
  UseChannel(std::move(channel), is_relayed);
  delegate_.HandleLinkLoss(*this);
}

StoreLatency& ServerLink::GetLatency(const IoTag& tag) {
  const bool is_write = tag.operation != IoOperation::kRead;
  for (StoreLatency& latency : latencies_) {
    if (latency.GetStore() == tag.store && latency.IsWrite() == is_write) return latency;
  }
  return latencies_.emplace_back(tag.store, is_write);
}

void ServerLink::Send(const IoRequest& request, ByteSpan data) {
  channel_->SendFrame(FrameType::kIoRequest, GetStructBytes(request), data);
  const IoTag& tag = request.tag;
  if (UsesDevice(tag.operation)) GetLatency(tag).RecordRequest(tag.GetSendTime());
  if (tag.operation == IoOperation::kRenewLease) ++renewal_count_;
  if (outstanding_count_++ != 0 && abandon_time_ == Time::min()) return;
  abandon_time_ = Time::min();
  busy_time_ = node_.loop.GetTime();
  observer_.HandleBusyLink(*this);
}

void ServerLink::SendView(const SegmentView& view) {
  channel_->SendMessage(FrameType::kSegmentView, Encode(view));
}

void ServerLink::SendPing() {
  if (has_pending_ping_ || !Connect()) return;
  has_pending_ping_ = true;
  channel_->Call(MakePing(), kMaxReconnectDelay,
                 [this, send_time = node_.loop.GetTime()](const CallResult& result) {
                   has_pending_ping_ = false;
                   if (!result.ok()) return;
                   failure_count_ = 0;
                   observer_.RecordRoundTrip(node_.loop.GetTime() - send_time);
                 });
}

void ServerLink::HandleFrame(FrameType type, ByteSpan body) {
  if (type != FrameType::kIoReply || body.size() < sizeof(IoReply) || outstanding_count_ == 0) {
    return HandleFailure(absl::InvalidArgumentError("unexpected frame"));
  }
  --outstanding_count_;
  failure_count_ = 0;
  const auto reply = LoadStruct<IoReply>(body);
  if (reply.tag.operation == IoOperation::kRenewLease && renewal_count_ != 0) --renewal_count_;
  const Time now = channel_->GetLastReceiveTime();
  const Duration latency = now - std::clamp(reply.tag.GetSendTime(), now - 1h, now);
  observer_.RecordRoundTrip(latency);
  if (UsesDevice(reply.tag.operation)) {
    StoreLatency& store = GetLatency(reply.tag);
    reply.result == IoResult::kOk ? store.RecordCompletion(now, latency) : store.RecordRefusal();
  }
  delegate_.HandleReply(reply, body.subspan(sizeof(IoReply)));
}

Time ServerLink::GetAnswerTime() const {
  return channel_ && channel_->IsEstablished() ? channel_->GetLastReceiveTime() : Time::min();
}

Duration ServerLink::GetSilence() const {
  if (outstanding_count_ == 0) return Duration::zero();
  return node_.loop.GetEventTime() - std::max(busy_time_, channel_->GetLastReceiveTime());
}

bool ServerLink::CheckTransferProgress() {
  if (!channel_ || !channel_->IsEstablished()) return false;
  const Time now = node_.loop.GetTime();
  const auto sent_bytes = static_cast<int64_t>(channel_->GetSentBytes());
  const int64_t acknowledged_bytes =
      sent_bytes - static_cast<int64_t>(channel_->GetUnacknowledgedBytes());
  if (backlog_ && acknowledged_bytes > backlog_->acknowledged_bytes &&
      acknowledged_bytes < backlog_->sent_bytes) {
    progress_time_ = backlog_->time;
  }
  backlog_ = {now, acknowledged_bytes, sent_bytes};
  return progress_time_ > now - kTransferProgressTimeout;
}

std::string ServerLink::DescribeState() const {
  std::string state = "closed";
  if (channel_) {
    state = fmt::format("{}{}, silent for {:.1f} s", channel_->IsEstablished() ? "open" : "opening",
                        is_relayed_ ? " through a relay" : "", ToSeconds(GetSilence()));
  }
  if (failure_count_ != 0) state += fmt::format(" after {} failures", failure_count_);
  return fmt::format("connection to {} is {}", address_, state);
}

void ServerLink::DropConnection() {
  last_server_name_ = GetServerName();
  if (IsRelayed()) relay_end_time_ = node_.loop.GetTime();
  if (channel_) std::exchange(channel_, nullptr)->Close();
  ++connection_number_;
  outstanding_count_ = renewal_count_ = 0;
  latencies_.clear();
  backlog_.reset();
  progress_time_ = Time::min();
  abandon_time_ = Time::min();
}

void ServerLink::HandleFailure(const Status& status) {
  const Time now = node_.loop.GetTime();
  reconnect_time_ = now;
  is_last_failure_a_reset_ = absl::IsAborted(status);
  was_unreachable_ = absl::IsUnavailable(status) || absl::IsFailedPrecondition(status);
  if (failure_count_++ == 0) {
    failure_time_ = now;
    spdlog::warn("lost the connection to storage server {}: {}", address_, GetMessage(status));
  } else {
    // Attempts that fail at once would keep a gateway busy while many servers are down.
    const Duration delay =
        std::clamp((now - failure_time_) / 4, kMinReconnectDelay, kMaxReconnectDelay);
    reconnect_time_ += delay - Duration(node_.loop.GetRandom() % delay.count()) / 2;
  }
  DropConnection();
  observer_.HandleFailedConnection(*this);
  delegate_.HandleLinkLoss(*this);
}

}  // namespace petal
