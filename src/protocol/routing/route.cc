#include "protocol/routing/route.h"

#include <utility>

#include "protocol/peer_probe.h"

namespace petal {

std::shared_ptr<Channel> ConnectOnRoute(Node& node, pb::Role peer_role, const Route& route) {
  return Channel::Connect(node, peer_role, route.address, route.relay_address,
                          route.tunnel_proxy.get());
}

Task<RouteResult> TestChannel(std::shared_ptr<Channel> channel, Route route, size_t byte_count,
                              Duration timeout) {
  const pb::Request ping = MakePing(byte_count);
  const CallResult result = co_await channel->Call(ping, timeout);
  if (!result.ok()) co_return std::nullopt;
  co_return RoutedChannel{std::move(channel), std::move(route)};
}

Task<RouteResult> TestServerRoute(Node& node, Route route) {
  std::shared_ptr<Channel> channel = ConnectOnRoute(node, pb::ROLE_STORAGE, route);
  return TestChannel(std::move(channel), std::move(route), kPathTestBytes, kConnectTimeout);
}

}  // namespace petal
