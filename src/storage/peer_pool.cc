#include "storage/peer_pool.h"

namespace petal {
namespace {

constexpr Duration kIdleTimeout = 60s;
constexpr Duration kSilenceTimeout = 500ms;
// Longer than a failed attempt and the delay of its retry, which must take the next path.
constexpr Duration kFailedPathLifetime = 5s;

enum PathKind { kDirect, kRelay, kTunnel, kPathKindCount };

}  // namespace

Task<std::shared_ptr<Channel>> PeerPool::GetChannel(const std::string& address) {
  const auto is_open = [](const Peer& peer) { return peer.channel && peer.channel->IsOpen(); };
  std::optional<Carrier> carrier;
  // A tunnel competes with the gateway's requests, so it comes last if a relay may work.
  const auto get_path_kind = [is_isolated = is_isolated_()](const Peer& peer) {
    const uint32_t index = peer.attempt_count % kPathKindCount;
    return is_isolated && index != kDirect ? kPathKindCount - index : index;
  };
  if (const Peer& previous = peers_[address];
      get_path_kind(previous) == kTunnel && !is_open(previous) &&
      (is_isolated_() || !previous.channel->IsEstablished())) {
    pb::FindPath query;
    query.set_address(address);
    Future<std::optional<Carrier>> search = FindCarrier(node_, list_carriers_(), query);
    carrier = co_await search;
  }
  // Another call may have connected during the search.
  Peer& peer = peers_[address];
  if (is_open(peer)) co_return peer.channel;
  if (get_path_kind(peer) == kTunnel && !carrier) ++peer.attempt_count;
  const bool uses_relay = !carrier && get_path_kind(peer) == kRelay;
  const uint32_t attempt = peer.attempt_count++;
  const std::vector<std::string>& relays = node_.cluster.metadata_addresses;
  peer.channel =
      Channel::Connect(node_, pb::ROLE_STORAGE, address,
                       uses_relay ? relays[attempt / kPathKindCount % relays.size()] : "",
                       carrier ? carrier->channel.get() : nullptr);
  co_return peer.channel;
}

Task<CallResult> PeerPool::Call(std::string address, pb::Request request, Duration timeout) {
  const std::shared_ptr<Channel> channel = co_await GetChannel(address);
  TaskScope watcher;
  watcher.Spawn(CloseWhenSilent(node_.loop, channel, kSilenceTimeout));
  co_return co_await channel->Call(request, timeout);
}

void PeerPool::CloseIdleConnections() {
  const Time now = node_.loop.GetTime();
  std::erase_if(peers_, [&](const auto& entry) {
    const std::shared_ptr<Channel>& channel = entry.second.channel;
    if (channel && !channel->IsEstablished() &&
        now - channel->GetLastReceiveTime() < kFailedPathLifetime)
      return false;
    return channel.use_count() == 1 &&
           (!channel->IsOpen() || now - channel->GetLastReceiveTime() > kIdleTimeout);
  });
}

}  // namespace petal
