#include "metadata/paxos_transport.h"

#include "protocol/peer_probe.h"

namespace petal {
namespace {

constexpr Duration kReconnectInterval = 20ms;
constexpr Duration kSilenceTimeout = 500ms;
constexpr Duration kHandshakeTimeout = 10s;
constexpr Duration kPathTestInterval = 5s;
constexpr size_t kMaxQueuedBytes = 16 * kMiB;

}  // namespace

void PaxosTransport::Connect(const std::string& address, Peer& peer) {
  peer.connect_time = peer.next_path_test_time = node_.loop.GetTime();
  peer.watcher.CancelAll();
  peer.channel = Channel::Connect(node_, pb::ROLE_METADATA, address);
  peer.channel->SetHandlers({.on_closed = [this, address](Channel& channel, const Status& status) {
    if (absl::IsFailedPrecondition(status)) on_refused_(address);
    if (absl::IsAborted(status) && channel.IsEstablished()) CheckMember(address);
  }});
  peer.watcher.Spawn(WatchConnection(peer));
}

Task<> PaxosTransport::WatchConnection(Peer& peer) {
  const Duration timeout = node_.GetTiming().ScaleLeaderTimeout(kSilenceTimeout);
  Time deadline = peer.connect_time + 2 * timeout;
  while (peer.channel->IsOpen() && !peer.channel->IsEstablished()) {
    // The handshake may be queued behind those of all nodes, and a new one would be the last again.
    if (peer.channel->IsHandshaking())
      deadline = peer.connect_time + 2 * timeout + kHandshakeTimeout;
    if (node_.loop.GetTime() >= deadline) peer.channel->Close();
    co_await Sleep(node_.loop, timeout);
  }
  // After a partition, a new connection works at once where TCP would still be backing off.
  co_await CloseWhenSilent(node_.loop, peer.channel,
                           [this, timeout] { return timeout * get_timeout_factor_(); });
}

void PaxosTransport::CheckMember(const std::string& address) {
  Peer& peer = peers_[address];
  if (!peer.channel || !peer.channel->IsOpen()) Connect(address, peer);
}

std::vector<std::shared_ptr<Channel>> PaxosTransport::ListChannels() const {
  std::vector<std::shared_ptr<Channel>> channels;
  channels.reserve(peers_.size());
  for (const auto& [address, peer] : peers_) channels.push_back(peer.channel);
  return channels;
}

void PaxosTransport::SendMessage(const std::string& address, std::string message) {
  Peer& peer = peers_[address];
  if (!peer.channel || node_.loop.GetTime() - peer.connect_time >= kReconnectInterval) {
    CheckMember(address);
  }
  if (peer.channel->GetQueuedBytes() > kMaxQueuedBytes) return;
  // A path that drops long packets stalls at this ping, so that no member leads through such paths.
  if (node_.loop.GetTime() >= peer.next_path_test_time) {
    peer.next_path_test_time = node_.loop.GetTime() + kPathTestInterval;
    peer.channel->Call(MakePing(kPathTestBytes), kPathTestInterval, [](const CallResult&) {});
    pb::Request request;
    *request.mutable_witnessed_change() = witness_.GetPosition();
    peer.channel->Notify(request);
  }
  peer.channel->SendFrame(FrameType::kPaxos, AsBytes(message));
}

}  // namespace petal
