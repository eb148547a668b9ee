#include "storage/peer_prober.h"

namespace petal {
namespace {

constexpr Duration kIdleTimeout = 60s;

}  // namespace

Task<bool> PeerProber::VerifyAddress(std::string address) {
  if (IsVerified(address)) co_return true;
  const std::shared_ptr<Channel> leader = leader_.GetChannel();
  if (!leader) co_return earlier_addresses_.contains(address);
  const pb::Request request = MakeProbe(address);
  const CallResult result = co_await leader->Call(request, node_.GetTiming().probe_timeout);
  co_return result.ok() ? result->is_reachable() : earlier_addresses_.contains(address);
}

Task<> PeerProber::Probe(pb::Probe probe, bool is_verified, Responder responder) {
  const std::string& address = probe.address();
  if (!is_verified) is_verified = co_await VerifyAddress(address);
  if (!is_verified) {
    co_return responder.SendStatus(absl::NotFoundError("no known storage server has this address"));
  }
  earlier_addresses_.insert(address);
  pb::Response response;
  response.set_is_reachable(false);
  const pb::Request ping = MakePing(probe.is_padded() ? kPathTestBytes : 0);
  // A kept connection may have outlived the peer's process, so its reset proves nothing.
  for (int attempt = 0; attempt < 2; ++attempt) {
    Peer& peer = peers_[address];
    peer.probe_time = node_.loop.GetTime();
    peer.connection.Renew(node_, address);
    const std::shared_ptr<Channel> channel = peer.connection.GetChannel();
    const CallResult result = co_await channel->Call(ping, node_.GetTiming().probe_timeout);
    response.set_is_reachable(result.ok());
    if (result.ok() || !absl::IsAborted(channel->GetCloseReason())) break;
  }
  responder.Send(std::move(response));
}

void PeerProber::CloseIdleConnections() {
  std::erase_if(peers_, [now = node_.loop.GetTime()](const auto& entry) {
    return now - entry.second.probe_time > kIdleTimeout;
  });
}

}  // namespace petal
