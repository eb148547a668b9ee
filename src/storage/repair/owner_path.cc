#include "storage/repair/owner_path.h"

#include "base/coverage.h"

namespace petal {
namespace {

constexpr Duration kDirectRetryInterval = 10s;

}  // namespace

void OwnerPath::AddGateway(Channel& channel) {
  auto& channels = gateway_channels_[channel.GetPeer().name()];
  std::erase_if(channels, [](const auto& each) { return each.expired(); });
  channels.push_back(channel.weak_from_this());
}

std::shared_ptr<Channel> OwnerPath::FindChannel(const std::string& gateway) const {
  const auto channels = gateway_channels_.find(gateway);
  if (channels == gateway_channels_.end()) return nullptr;
  std::shared_ptr<Channel> latest;
  for (const std::weak_ptr<Channel>& each : channels->second) {
    const std::shared_ptr<Channel> channel = each.lock();
    if (!channel || !channel->IsOpen()) continue;
    if (!latest || channel->GetLastReceiveTime() > latest->GetLastReceiveTime()) latest = channel;
  }
  return latest;
}

Task<CallResult> OwnerPath::CallReplica(const SegmentView& view, StoreId store, std::string address,
                                        pb::Request request, Duration timeout) {
  const ReplicaEntry* entry = view.config.FindReplica(store);
  pb::RelayedRequest relayed;
  relayed.set_store(store);
  relayed.set_incarnation(entry == nullptr ? 0 : entry->incarnation);
  *relayed.mutable_request() = std::move(request);
  return CallOnEitherPath(view.owner, std::move(address), std::move(relayed), timeout);
}

Task<CallResult> OwnerPath::CallOnEitherPath(std::string owner, std::string address,
                                             pb::RelayedRequest relayed, Duration timeout) {
  if (!is_isolated_() || node_.loop.GetTime() >= relay_end_times_[address] || !FindChannel(owner)) {
    CallResult result = co_await peers_.Call(address, relayed.request(), timeout);
    if (!absl::IsUnavailable(result.status()) || !is_isolated_() || !FindChannel(owner)) {
      co_return result;
    }
    relay_end_times_[address] = node_.loop.GetTime() + kDirectRetryInterval;
  }
  MarkCovered("repair.through_owner");
  relayed.set_nonce(node_.loop.GetSecretRandom());
  pb::Request call;
  call.mutable_relay_call()->set_address(address);
  call.mutable_relay_call()->set_timeout_ns(timeout.count());
  *call.mutable_relay_call()->mutable_request() = signer_.SignRequest(relayed);
  Future<CallResult> answered = FindChannel(owner)->Call(call, timeout);
  const CallResult result = co_await answered;
  if (!result.ok()) {
    relay_end_times_.erase(address);
    // The error is not signed, so it must not count as an answer of the peer.
    co_return absl::UnavailableError(GetMessage(result.status()));
  }
  co_return signer_.VerifyResponse(result->relayed_response(), call.relay_call().request());
}

}  // namespace petal
