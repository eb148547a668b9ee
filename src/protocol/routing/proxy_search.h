#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "protocol/routing/route.h"

namespace petal {

using ChannelList = std::vector<std::shared_ptr<Channel>>;

// Sends `query` to a few of `peers`, and returns a tunnel through the first that reaches the
// target. It opens no connection, so a target that is down or overloaded gets no TLS handshake.
Future<std::optional<Route>> FindTunnelProxy(Node& node, ChannelList peers,
                                             const pb::FindPath& query, Duration timeout);

// Returns the response that offers `route` to FindTunnelProxy.
pb::Response MakePathResponse(const Route& route);

}  // namespace petal
