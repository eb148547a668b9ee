#include "storage/peer_pool.h"

namespace petal {
namespace {

constexpr Duration kIdleTimeout = 60s;
constexpr Duration kSilenceTimeout = 500ms;

}  // namespace

std::shared_ptr<Channel> PeerPool::GetChannel(const std::string& address) {
  Peer& peer = peers_[address];
  if (peer.channel && peer.channel->IsOpen()) return peer.channel;
  if (peer.channel) ++peer.failure_count;
  const std::vector<std::string>& relays = node_.cluster.metadata_addresses;
  const bool uses_relay = peer.failure_count % 2 == 1;
  peer.channel = Channel::Connect(node_, pb::ROLE_STORAGE, address,
                                  uses_relay ? relays[peer.failure_count / 2 % relays.size()] : "");
  return peer.channel;
}

Task<CallResult> PeerPool::Call(std::string address, pb::Request request, Duration timeout) {
  const std::shared_ptr<Channel> channel = GetChannel(address);
  TaskScope watcher;
  watcher.Spawn(CloseWhenSilent(node_.loop, channel, kSilenceTimeout));
  co_return co_await channel->Call(request, timeout);
}

void PeerPool::CloseIdleConnections() {
  const Time now = node_.loop.GetTime();
  std::erase_if(peers_, [&](const auto& entry) {
    const std::shared_ptr<Channel>& channel = entry.second.channel;
    return channel.use_count() == 1 &&
           (!channel->IsOpen() || now - channel->GetLastReceiveTime() > kIdleTimeout);
  });
}

}  // namespace petal
