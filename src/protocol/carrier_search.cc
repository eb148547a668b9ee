#include "protocol/carrier_search.h"

#include <algorithm>

namespace petal {
namespace {

constexpr size_t kMaxQueryCount = 8;
constexpr Duration kQueryTimeout = 250ms;

}  // namespace

Future<std::optional<Carrier>> FindCarrier(Node& node, ChannelList peers,
                                           const pb::FindPath& query) {
  std::erase_if(peers, [](const std::shared_ptr<Channel>& peer) { return !peer->IsOpen(); });
  // Half are the peers last heard from, because the partition may have cut most of the others.
  std::ranges::stable_sort(peers, std::greater(), &Channel::GetLastReceiveTime);
  const size_t query_count = std::min(peers.size(), kMaxQueryCount);
  for (size_t index = kMaxQueryCount / 2; index < query_count; ++index) {
    std::swap(peers[index], peers[index + node.loop.GetRandom() % (peers.size() - index)]);
  }
  peers.resize(query_count);

  Future<std::optional<Carrier>> carrier(node.loop);
  if (peers.empty()) carrier.GetSetter()(std::nullopt);
  pb::Request request;
  *request.mutable_find_path() = query;
  const auto pending_count = std::make_shared<size_t>(query_count);
  for (const std::shared_ptr<Channel>& peer : peers) {
    peer->Call(request, node.GetTiming().ScaleLeaderTimeout(kQueryTimeout),
               [pending_count, channel = peer.get(),
                set_carrier = carrier.GetSetter()](const CallResult& result) {
                 if (result.ok() && result->has_path())
                   set_carrier(Carrier{channel->shared_from_this(), result->path()});
                 if (--*pending_count == 0) set_carrier(std::nullopt);
               });
  }
  return carrier;
}

pb::Response MakePathResponse(const pb::Path& path) {
  pb::Response response;
  *response.mutable_path() = path;
  return response;
}

}  // namespace petal
