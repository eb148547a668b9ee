#include "storage/peer_router.h"

#include <utility>

#include "base/coverage.h"
#include "protocol/peer_probe.h"
#include "protocol/routing/route_race.h"

namespace petal {
namespace {

constexpr Duration kIdleTimeout = 60s;
// Between the starts of two attempts of one search.
constexpr Duration kAttemptDelay = 50ms;
// Longer than the delay before a failed call is retried.
constexpr Duration kFailureMemory = 5s;
constexpr Duration kForwardingPeriod = 10s;

}  // namespace

Task<RouteResult> PeerRouter::TestTunnel(std::string address) {
  pb::FindPath query;
  query.set_address(address);
  Future<std::optional<Route>> search =
      FindTunnelProxy(node_, list_gateways_(), query, kConnectTimeout);
  const std::optional<Route> route = co_await search;
  if (!route) co_return std::nullopt;
  Task<RouteResult> test = TestChannel(ConnectOnRoute(node_, pb::ROLE_STORAGE, *route), *route,
                                       kPathTestBytes, kTunnelTimeout);
  co_return co_await test;
}

Task<RouteResult> PeerRouter::RaceRoutes(std::string address, const Peer& peer) {
  RouteRace race(node_.loop);
  const auto direct = Channel::Connect(node_, pb::ROLE_STORAGE, address);
  race.StartAttempt(TestChannel(direct, {address}, kPathTestBytes, kConnectTimeout));
  RouteResult winner;
  while (!winner && race.GetPendingCount() != 0) {
    winner = co_await race.WaitForWinner(node_.GetTiming().probe_timeout);
    // The handshakes of other routes would wait in the same queue.
    if (peer.has_urgent_waiter && !direct->IsHandshaking()) break;
  }
  // A refusal comes from an exited process more often than from a firewall.
  if (winner || (!direct->IsOpen() && peer.failed_search_count % 2 == 0)) co_return winner;

  // A tunnel competes with the gateway's requests, so it comes last if a relay may work.
  const std::vector<std::string> relays = node_.cluster.metadata_addresses;
  const size_t tunnel_index = leader_.UsesTunnel() ? 0 : relays.size();
  uint64_t relay_index = node_.loop.GetRandom() % relays.size();
  for (size_t index = 0; index <= relays.size() && !winner; ++index) {
    if (index == tunnel_index) {
      race.StartAttempt(TestTunnel(address));
    } else {
      race.StartAttempt(TestServerRoute(node_, {address, relays[relay_index++ % relays.size()]}));
    }
    winner = co_await race.WaitForWinner(index < relays.size() ? kAttemptDelay : kTunnelTimeout);
  }
  co_return winner;
}

Task<> PeerRouter::RunSearch(std::string address) {
  Peer& peer = peers_.at(address);
  const Time start_time = node_.loop.GetTime();
  const RouteResult winner = co_await RaceRoutes(address, peer);
  const std::shared_ptr<Channel> old_channel = peer.channel;
  if (!old_channel || !old_channel->IsOpen() || old_channel->GetLastReceiveTime() < start_time) {
    peer.channel = winner ? winner->channel : nullptr;
    if (old_channel) old_channel->Close(absl::UnavailableError("the peer is silent"));
  }
  peer.failed_search_count = peer.channel ? 0 : peer.failed_search_count + 1;
  peer.has_urgent_waiter = false;
  peer.search_time = node_.loop.GetTime();
  for (const auto& on_done : std::exchange(peer.waiters, {})) on_done(peer.channel != nullptr);
}

Future<bool> PeerRouter::Reconnect(const std::string& address, Priority priority) {
  Future<bool> is_connected(node_.loop);
  Peer& peer = peers_[address];
  peer.has_urgent_waiter |= priority == Priority::kUrgent;
  peer.waiters.emplace_back(is_connected.GetSetter());
  if (peer.waiters.size() == 1) tasks_.Spawn(RunSearch(address));
  return is_connected;
}

Task<> PeerRouter::ReconnectWhenSilent(std::string address, std::shared_ptr<Channel> channel,
                                       Priority priority) {
  const Duration timeout = node_.GetTiming().probe_timeout;
  const pb::Request ping = MakePing();
  while (channel->IsOpen()) {
    const Time receive_time = channel->GetLastReceiveTime();
    co_await Sleep(node_.loop, timeout);
    if (channel->GetLastReceiveTime() != receive_time) continue;
    const CallResult result = co_await channel->Call(ping, timeout);
    if (absl::IsDeadlineExceeded(result.status()) && channel->GetLastReceiveTime() == receive_time)
      co_await Reconnect(address, priority);
  }
}

Task<CallResult> PeerRouter::Call(std::string address, pb::Request request, Duration timeout,
                                  Priority priority) {
  std::shared_ptr<Channel> channel = peers_[address].channel;
  if (!channel || !channel->IsOpen()) {
    co_await Reconnect(address, priority);
    channel = peers_[address].channel;
  }
  while (channel) {
    TaskScope watcher;
    watcher.Spawn(ReconnectWhenSilent(address, channel, priority));
    CallResult result = co_await channel->Call(request, timeout);
    if (result.ok() || channel == peers_[address].channel) co_return result;
    channel = peers_[address].channel;
  }
  co_return absl::UnavailableError("no route reaches storage server " + address);
}

Task<CallResult> PeerRouter::CallReplica(const SegmentView& view, StoreId store,
                                         std::string address, pb::Request request, Duration timeout,
                                         Priority priority) {
  const ReplicaEntry* entry = view.config.FindReplica(store);
  return CallOrForward(view.owner,
                       {.address = std::move(address),
                        .store = store,
                        .incarnation = entry == nullptr ? 0 : entry->incarnation,
                        .request = std::move(request),
                        .timeout = timeout},
                       priority);
}

Task<CallResult> PeerRouter::CallOrForward(std::string owner, SignedCall call, Priority priority) {
  const auto find_gateway = [&] { return IsLeaderSilent() ? FindGatewayChannel(owner) : nullptr; };
  std::shared_ptr<Channel> gateway = find_gateway();
  if (!gateway || node_.loop.GetTime() >= forwarding_end_times_[call.address]) {
    CallResult result = co_await Call(call.address, call.request, call.timeout, priority);
    gateway = find_gateway();
    if (!absl::IsUnavailable(result.status()) || !gateway) co_return result;
    forwarding_end_times_[call.address] = node_.loop.GetTime() + kForwardingPeriod;
  }
  MarkCovered("repair.through_owner");
  Task<CallResult> forwarded = CallThroughGateway(node_.loop, signer_, gateway, call);
  CallResult result = co_await forwarded;
  if (result.ok()) co_return result;
  forwarding_end_times_.erase(call.address);
  // The error is not signed, so it must not count as an answer of the peer.
  co_return absl::UnavailableError(GetMessage(result.status()));
}

bool PeerRouter::IsLeaderSilent() const {
  const std::shared_ptr<Channel> channel = leader_.GetChannel();
  return !channel || node_.loop.GetTime() - channel->GetLastReceiveTime() >
                         2 * node_.GetTiming().heartbeat_interval;
}

std::shared_ptr<Channel> PeerRouter::FindGatewayChannel(const std::string& gateway) const {
  std::shared_ptr<Channel> latest;
  for (const std::shared_ptr<Channel>& channel : list_gateways_()) {
    if (!channel->IsOpen() || channel->GetPeer().name() != gateway) continue;
    if (!latest || channel->GetLastReceiveTime() > latest->GetLastReceiveTime()) latest = channel;
  }
  return latest;
}

void PeerRouter::CloseIdleConnections() {
  const Time now = node_.loop.GetTime();
  std::erase_if(peers_, [&](const auto& entry) {
    const Peer& peer = entry.second;
    if (!peer.waiters.empty() || peer.channel.use_count() > 1) return false;
    if (!peer.channel) return now - peer.search_time > kFailureMemory;
    return !peer.channel->IsOpen() || now - peer.channel->GetLastReceiveTime() > kIdleTimeout;
  });
}

}  // namespace petal
