#pragma once

#include <memory>
#include <optional>
#include <string>

#include "protocol/channel.h"

namespace petal {

// For the first answer in a new tunnel, which takes four round trips.
inline constexpr Duration kTunnelTimeout = 4s;

// One way to connect to the node at `address`; see Channel::Connect.
struct Route {
  std::string address;
  // Of the node that forwards the connection's frames; empty without a relay.
  std::string relay_address;
  // To the peer that forwards the connection's bytes; null without a tunnel.
  std::shared_ptr<Channel> tunnel_proxy;

  bool IsDirect() const { return relay_address.empty() && !tunnel_proxy; }
};

// A channel on which the target has answered.
struct RoutedChannel {
  std::shared_ptr<Channel> channel;
  Route route;
};

// Empty if the route does not work.
using RouteResult = std::optional<RoutedChannel>;

std::shared_ptr<Channel> ConnectOnRoute(Node& node, pb::Role peer_role, const Route& route);

// Succeeds if `channel`, which takes `route`, carries a ping of `byte_count` within `timeout`.
Task<RouteResult> TestChannel(std::shared_ptr<Channel> channel, Route route, size_t byte_count,
                              Duration timeout);

// Connects to a storage server, and tests that `route` carries packets of the full size.
Task<RouteResult> TestServerRoute(Node& node, Route route);

}  // namespace petal
