#include "client/server_link.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/coverage.h"
#include "protocol/conversions.h"

namespace petal {
namespace {

constexpr Duration kToleratedTimerLag = 10ms;
constexpr Duration kReconnectDelay = 10ms;
constexpr Duration kMaxReconnectDelay = 2s;
// A refusal almost always means that the process has exited, but a firewall may cause it too.
constexpr uint32_t kRefusalsPerRelay = 8;
// Longer than the pauses between the retries of a segment.
constexpr Duration kFailureMemory = 1500ms;
constexpr Duration kDirectRetryInterval = 5s;
constexpr Duration kMaxSuspension = 30s;
constexpr uint32_t kMaxBackoffFactor = 8;
constexpr int kLatencyMargin = 4;
constexpr Duration kMaxCongestedTimeout = 10s;
constexpr size_t kMaxNeighbourCount = 64;

}  // namespace

ServerLink::ServerLink(Node& node, Delegate& delegate, ReconnectBudget& budget, std::string address)
    : node_(node),
      delegate_(delegate),
      budget_(budget),
      address_(std::move(address)),
      suspension_timer_(node.loop),
      silence_timer_(node.loop) {}

void ServerLink::AddNeighbour(const std::string& address) {
  if (address == address_ || neighbours_.contains(address)) return;
  if (neighbours_.size() >= kMaxNeighbourCount) neighbours_.erase(neighbours_.begin());
  neighbours_.insert(address);
}

std::string ServerLink::ChooseRelay() {
  if (!prefers_relay_ || neighbours_.empty()) return "";
  return *std::next(neighbours_.begin(),
                    static_cast<ptrdiff_t>(relay_count_++ % neighbours_.size()));
}

void ServerLink::EndReconnectDelay() {
  reconnect_time_ = std::min(reconnect_time_, node_.loop.GetTime());
}

bool ServerLink::Connect() {
  if (channel_) return true;
  if (node_.loop.GetTime() < reconnect_time_) return false;
  // Failures before a time without requests say nothing about the present.
  if (node_.loop.GetTime() - reconnect_time_ > kFailureMemory) {
    failure_count_ = 0;
    prefers_relay_ = false;
  }
  const std::string relay = ChooseRelay();
  UseChannel(Channel::Connect(node_, pb::ROLE_STORAGE, address_, relay), !relay.empty());
  tasks_.CancelAll();
  if (!relay.empty()) tasks_.Spawn(RestoreDirectPath());
  return true;
}

void ServerLink::UseChannel(std::shared_ptr<Channel> channel, bool is_relayed) {
  is_relayed_ = is_relayed;
  channel_ = std::move(channel);
  const auto on_frame = [this](Channel& source, FrameType type, ByteSpan body) {
    if (&source == suspended_channel_.get()) {
      ResumeConnection();
    } else if (suspended_channel_) {
      budget_.ReturnToken();
      CloseSuspendedConnection();
    }
    HandleFrame(type, body);
  };
  const auto on_closed = [this](Channel& source, const Status& status) {
    &source == suspended_channel_.get() ? CloseSuspendedConnection() : HandleFailure(status);
  };
  channel_->SetHandlers({.on_frame = on_frame, .on_closed = on_closed});
}

Task<> ServerLink::RestoreDirectPath() {
  while (true) {
    co_await Sleep(node_.loop, kDirectRetryInterval);
    const auto direct = Channel::Connect(node_, pb::ROLE_STORAGE, address_);
    const CallResult result = co_await direct->Call(MakePing(), node_.GetTiming().probe_timeout);
    if (!channel_) co_return;
    if (!result.ok() || !direct->IsOpen()) continue;
    MarkCovered("client.direct_path_restored");
    prefers_relay_ = false;
    DropConnection();
    UseChannel(direct, /*is_relayed=*/false);
    co_return delegate_.HandleLinkLoss(*this);
  }
}

void ServerLink::Send(const IoRequest& request, ByteSpan data) {
  channel_->SendFrame(FrameType::kIoRequest, GetStructBytes(request), data);
  if (outstanding_count_++ != 0) return;
  busy_time_ = node_.loop.GetTime();
  if (!silence_timer_.IsPending()) ScheduleSilenceCheck(node_.GetTiming().suspicion_timeout / 2);
}

void ServerLink::SendView(const SegmentView& view) {
  channel_->SendMessage(FrameType::kSegmentView, Encode(view));
}

void ServerLink::HandleFrame(FrameType type, ByteSpan body) {
  if (type != FrameType::kIoReply || body.size() < sizeof(IoReply) || outstanding_count_ == 0) {
    return HandleFailure(absl::InvalidArgumentError("unexpected frame"));
  }
  --outstanding_count_;
  failure_count_ = 0;
  const auto reply = LoadStruct<IoReply>(body);
  const Time now = channel_->GetLastReceiveTime();
  const Time send_time = std::clamp(reply.tag.GetSendTime(), now - kMaxSuspension, now);
  peak_latency_ = std::max(now - send_time, peak_latency_ / 2);
  delegate_.HandleReply(reply, body.subspan(sizeof(IoReply)));
}

Duration ServerLink::GetSilence() const {
  if (outstanding_count_ == 0) return Duration::zero();
  return node_.loop.GetEventTime() - std::max(busy_time_, channel_->GetLastReceiveTime());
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

void ServerLink::ScheduleSilenceCheck(Duration delay) {
  silence_timer_.Start(delay, [this, due_time = node_.loop.GetTime() + delay] {
    // The time for which this thread was blocked is not the server's silence. An overloaded gateway
    // would otherwise drop all its connections, and stay overloaded by their handshakes.
    const Time now = node_.loop.GetTime();
    if (const Duration lag = now - due_time; lag > kToleratedTimerLag) {
      const Duration silence = GetSilence();
      busy_time_ = now - silence + std::min(lag, silence);
      ping_time_ += std::min(lag, silence);
    }
    CheckSilence();
  });
}

void ServerLink::CheckSilence() {
  if (outstanding_count_ == 0) return;
  const Timing& timing = node_.GetTiming();
  const Time now = node_.loop.GetTime();
  const Duration silence = GetSilence();
  const Duration ping_delay = timing.suspicion_timeout / 2;
  Duration next_check = ping_delay;
  if (silence < ping_delay) {
    next_check = ping_delay - silence;
  } else if (ping_time_ < now - silence) {
    // A server that only waits for its device answers this at once.
    ping_time_ = now;
    channel_->Call(MakePing(), timing.suspicion_timeout, [](const CallResult&) {});
  } else {
    // By then the leader has bypassed a server that is really down.
    const Duration failover_time = 2 * timing.suspicion_timeout + timing.probe_timeout;
    // A relay's handshake would wait in the same queue.
    const uint32_t backoff_factor = IsHandshakeQueued()
                                        ? kMaxBackoffFactor
                                        : std::min(failure_count_ / 2 + 1, kMaxBackoffFactor);
    // On a congested path, each slow reply would otherwise cause a handshake, and more congestion.
    const Duration timeout =
        std::max(failover_time * backoff_factor,
                 std::min(kLatencyMargin * peak_latency_, kMaxCongestedTimeout));
    if (silence >= timeout && budget_.TakeToken(now)) {
      MarkCovered("client.replace_connection");
      SuspendConnection();
      return HandleFailure(absl::DeadlineExceededError("the server is silent"));
    }
    ReportSuspect(/*is_refused=*/false);
  }
  ScheduleSilenceCheck(next_check);
}

void ServerLink::ReportSuspect(bool is_refused) {
  const Time now = node_.loop.GetTime();
  if (now < suspect_time_) return;
  suspect_time_ = now + node_.GetTiming().suspicion_timeout;
  // If the leader knows that a server runs while it still refuses, a firewall is the cause.
  const Time start_time = is_refused ? failure_time_ : std::max(failure_time_, refusal_time_);
  delegate_.ReportSuspect(address_, failure_count_ >= 4 && !IsHandshakeQueued() &&
                                        now - start_time > kPersistentFailureTime);
}

// A server that was paused or overloaded would otherwise get a TLS handshake from every gateway at
// once, which would keep it silent for long enough that they all started again.
void ServerLink::SuspendConnection() {
  if (is_relayed_ || suspended_channel_) return;
  suspended_channel_ = std::exchange(channel_, nullptr);
  suspended_request_count_ = outstanding_count_;
  suspension_timer_.Start(kMaxSuspension, [this] { CloseSuspendedConnection(); });
}

void ServerLink::ResumeConnection() {
  MarkCovered("client.resume_connection");
  DropConnection();
  tasks_.CancelAll();
  suspension_timer_.Cancel();
  channel_ = std::exchange(suspended_channel_, nullptr);
  is_relayed_ = prefers_relay_ = false;
  outstanding_count_ = suspended_request_count_;
  busy_time_ = node_.loop.GetTime();
  ScheduleSilenceCheck(node_.GetTiming().suspicion_timeout / 2);
  delegate_.HandleLinkLoss(*this);
}

void ServerLink::CloseSuspendedConnection() {
  if (!suspended_channel_) return;
  suspension_timer_.Cancel();
  std::exchange(suspended_channel_, nullptr)->Close();
}

void ServerLink::DropConnection() {
  if (channel_) std::exchange(channel_, nullptr)->Close();
  ++connection_number_;
  outstanding_count_ = 0;
  silence_timer_.Cancel();
}

void ServerLink::HandleFailure(const Status& status) {
  const Time now = node_.loop.GetTime();
  if (failure_count_ == 0) {
    failure_time_ = now;
    spdlog::warn("lost the connection to storage server {}: {}", address_, GetMessage(status));
  }
  const bool is_refused = absl::IsFailedPrecondition(status);
  if (is_refused) refusal_time_ = now;
  Duration delay = kReconnectDelay * std::min(failure_count_++, kMaxBackoffFactor);
  // Attempts that fail at once would keep a gateway busy while many servers are down.
  const Duration long_delay = std::min((now - failure_time_) / 4, kMaxReconnectDelay);
  if (!absl::IsDeadlineExceeded(status) && long_delay > 2 * delay + kReconnectDelay) {
    delay = long_delay - Duration(node_.loop.GetRandom() % long_delay.count()) / 2;
  }
  reconnect_time_ = now + delay;
  // One reset says nothing about the path. After that, direct and relayed attempts alternate.
  const bool is_first_reset = failure_count_ == 1 && absl::IsAborted(status);
  const bool skips_relay = is_refused && failure_count_ % kRefusalsPerRelay != 0;
  prefers_relay_ = !prefers_relay_ && !is_first_reset && !skips_relay;
  DropConnection();
  ReportSuspect(is_refused);
  delegate_.HandleLinkLoss(*this);
}

}  // namespace petal
