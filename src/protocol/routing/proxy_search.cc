#include "protocol/routing/proxy_search.h"

#include <utility>

#include "protocol/routing/peer_sample.h"

namespace petal {

Future<std::optional<Route>> FindTunnelProxy(Node& node, ChannelList peers,
                                             const pb::FindPath& query, Duration timeout) {
  std::erase_if(peers, [](const std::shared_ptr<Channel>& peer) { return !peer->IsOpen(); });
  peers = SelectPeerSample(node.loop, std::move(peers), &Channel::GetLastReceiveTime);

  Future<std::optional<Route>> route(node.loop);
  if (peers.empty()) route.GetSetter()(std::nullopt);
  pb::Request request;
  *request.mutable_find_path() = query;
  const auto pending_count = std::make_shared<size_t>(peers.size());
  for (const std::shared_ptr<Channel>& peer : peers) {
    peer->Call(request, timeout,
               [pending_count, channel = peer.get(),
                set_route = route.GetSetter()](const CallResult& result) {
                 if (result.ok() && result->has_path())
                   set_route(Route{result->path().address(), result->path().relay_address(),
                                   channel->shared_from_this()});
                 if (--*pending_count == 0) set_route(std::nullopt);
               });
  }
  return route;
}

pb::Response MakePathResponse(const Route& route) {
  pb::Response response;
  response.mutable_path()->set_address(route.address);
  response.mutable_path()->set_relay_address(route.relay_address);
  return response;
}

}  // namespace petal
