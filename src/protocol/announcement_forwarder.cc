#include "protocol/announcement_forwarder.h"

#include <algorithm>
#include <memory>

#include "protocol/feature_level.h"

namespace petal {
namespace {

constexpr Duration kForwardingInterval = 250ms;
constexpr size_t kMaxChannelsPerRound = 16;
constexpr int kMaxServersPerChannel = 8;

}  // namespace

void AnnouncementForwarder::AddServer(const std::string& name, const std::string& address) {
  servers_for_leader_.AddServer(name, address);
  AddKnownServer(name, address);
}

void AnnouncementForwarder::AddKnownServer(const std::string& name, const std::string& address) {
  known_servers_.AddServer(name, address);
  timer_.StartIfIdle(Duration::zero(), [this] { SendRound(); });
}

void AnnouncementForwarder::HandleRequest(Channel& channel, const pb::Request& request) {
  const AnnouncedServer& server = request.watch_server();
  const bool has_leader = !callbacks_.get_leader_name().empty();
  if (request.id() != 0) {
    AddServer(server.server(), server.address());
    channel.Respond(request.id(), pb::Response());
  } else if (!has_leader || IsLeaderChannel(channel)) {
    AddKnownServer(server.server(), server.address());
  }
  if (!has_leader && callbacks_.on_server && known_servers_.HasAddress(server.address()))
    callbacks_.on_server(server);
}

bool AnnouncementForwarder::IsLeaderChannel(const Channel& channel) const {
  return channel.GetPeer().role() == pb::ROLE_METADATA &&
         channel.GetPeer().name() == callbacks_.get_leader_name();
}

void AnnouncementForwarder::SendRound() {
  const auto servers = known_servers_.ListServers();
  if (servers.empty()) return;
  timer_.Start(kForwardingInterval, [this] { SendRound(); });
  ChannelList channels = callbacks_.list_channels();
  std::erase_if(channels, [](const std::shared_ptr<Channel>& channel) {
    return !channel || !channel->IsOpen() || !channel->IsEstablished() ||
           channel->GetPeer().feature_level() < kFeatureLevelV06 ||
           channel->GetQueuedBytes() > kMiB;
  });
  const bool has_leader = !callbacks_.get_leader_name().empty();
  // In a large cluster without a leader, every node repeats the entries of dozens of servers.
  const size_t channel_count =
      channels.size() <= kMaxChannelsPerRound
          ? channels.size()
          : kMaxChannelsPerRound / std::min(servers.size(), kMaxServersPerChannel);
  for (size_t count = 0; count < channel_count; ++count) {
    Channel& channel = *channels[next_channel_index_++ % channels.size()];
    if (has_leader && IsLeaderChannel(channel)) {
      SendServers(channel, servers_for_leader_.ListServers(), /*is_call=*/true);
    } else {
      SendServers(channel, servers, /*is_call=*/!has_leader);
    }
  }
}

void AnnouncementForwarder::SendServers(
    Channel& channel, const google::protobuf::RepeatedPtrField<AnnouncedServer>& servers,
    bool is_call) {
  if (servers.empty()) return;
  const auto first_index =
      static_cast<int>(loop_.GetRandom() % static_cast<uint64_t>(servers.size()));
  for (int offset = 0; offset < std::min(servers.size(), kMaxServersPerChannel); ++offset) {
    pb::Request request;
    *request.mutable_watch_server() = servers[(first_index + offset) % servers.size()];
    if (is_call) {
      channel.Call(request, kForwardingInterval, [](const CallResult&) {});
    } else {
      channel.Notify(request);
    }
  }
}

}  // namespace petal
