#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "protocol/channel.h"

namespace petal {

// A peer that has reached a target just now, and will carry a tunnel to it.
struct Carrier {
  std::shared_ptr<Channel> channel;
  pb::Path path;
};

using ChannelList = std::vector<std::shared_ptr<Channel>>;

// Sends `query` to a few of `peers`, and returns the first that confirms a path. It opens no
// connection, so a target that is down or overloaded gets no TLS handshake.
Future<std::optional<Carrier>> FindCarrier(Node& node, ChannelList peers,
                                           const pb::FindPath& query);

// Returns the response that confirms `path` to FindCarrier.
pb::Response MakePathResponse(const pb::Path& path);

}  // namespace petal
