#include "storage/revocation_poller.h"

namespace petal {
namespace {

constexpr Duration kPollInterval = 5s;
constexpr Duration kCallTimeout = 1s;

Task<Status> FetchRevocations(Node& node, std::string peer_address) {
  const auto peer = Channel::Connect(node, pb::ROLE_STORAGE, peer_address);
  pb::Request request;
  request.mutable_find_path();
  PETAL_CO_ASSIGN_OR_RETURN(const pb::Response route, co_await peer->Call(request, kCallTimeout));
  const auto tunnel = Channel::Connect(node, pb::ROLE_METADATA, route.path().address(),
                                       route.path().relay_address(), peer.get());
  request.mutable_list_revocations();
  PETAL_CO_ASSIGN_OR_RETURN(const pb::Response list, co_await tunnel->Call(request, kCallTimeout));
  node.revocations.Add(list.admin().revoked_serials());
  co_return absl::OkStatus();
}

}  // namespace

Task<> PollRevocations(Node& node, LeaderLink& leader, const std::set<std::string>& peer_addresses,
                       std::function<void()> on_fetched) {
  while (true) {
    co_await Sleep(node.loop, kPollInterval);
    if (leader.GetChannel() || peer_addresses.empty()) continue;
    const auto index = static_cast<ptrdiff_t>(node.loop.GetRandom() % peer_addresses.size());
    const std::string address = *std::next(peer_addresses.begin(), index);
    const Status status = co_await FetchRevocations(node, address);
    if (status.ok()) on_fetched();
  }
}

}  // namespace petal
