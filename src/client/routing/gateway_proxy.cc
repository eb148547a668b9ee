#include "client/routing/gateway_proxy.h"

#include <algorithm>

#include "protocol/peer_probe.h"

namespace petal {
namespace {

constexpr Duration kMaxCallTimeout = 1h;
// Longer than the interval at which the leader repeats a call.
constexpr Duration kFailureMemory = 3s;

Task<> ConfirmPath(std::shared_ptr<Channel> channel, Route route, Responder responder) {
  const pb::Request ping = MakePing();
  const CallResult result = co_await channel->Call(ping, kConnectTimeout);
  if (result.ok()) responder.Send(MakePathResponse(route));
}

}  // namespace

const ServerLink* GatewayProxy::FindConnectedLink(const std::string& address) const {
  const auto link = context_.GetLinks().find(address);
  if (link == context_.GetLinks().end() || link->second.GetAnswerTime() == Time::min())
    return nullptr;
  return &link->second;
}

void GatewayProxy::AnswerPathQuery(const pb::FindPath& query, Responder responder) {
  if (query.address().empty()) return leader_.AnswerPathQuery(query, std::move(responder));
  const ServerLink* link = FindConnectedLink(query.address());
  if (link == nullptr) return;
  tasks_.Spawn(ConfirmPath(link->GetChannel(), {query.address()}, std::move(responder)));
}

std::unique_ptr<Stream> GatewayProxy::ConnectForServer(const std::string& address) {
  const ServerLink* link = FindConnectedLink(address);
  if (link == nullptr) return leader_.ConnectForPeer(address);
  // At the end of a relayed channel, the server connects to its own address.
  return link->IsRelayed() ? link->GetChannel()->OpenTunnel(address)
                           : network_.ConnectTransport(address);
}

bool GatewayProxy::HasRecentFailure(const std::string& address) const {
  const auto target = targets_.find(address);
  return target != targets_.end() &&
         target->second.failure_time > context_.GetLoop().GetTime() - kFailureMemory;
}

Task<> GatewayProxy::RunCall(pb::RelayCall call, Responder responder) {
  const Time start_time = context_.GetLoop().GetTime();
  CallResult result = co_await CallServer(call);
  if (ServerLink& link = context_.GetLink(call.address()); link.GetAnswerTime() < start_time) {
    targets_.at(call.address()).failure_time = context_.GetLoop().GetTime();
    link.StartPathSearch();
  }
  if (!result.ok()) result = absl::FailedPreconditionError(GetMessage(result.status()));
  responder.Send(std::move(result));
}

Task<CallResult> GatewayProxy::CallServer(const pb::RelayCall& call) {
  EventLoop& loop = context_.GetLoop();
  const Time arrival_time = loop.GetTime();
  Target& target = targets_.try_emplace(call.address(), loop).first->second;
  const Semaphore::Permit permit = co_await target.permits.Acquire();
  if (target.silence_time > arrival_time) co_return absl::UnavailableError("the server is silent");
  ServerLink& link = context_.GetLink(call.address());
  if (!link.Connect()) co_return absl::UnavailableError("the last connection to the server failed");

  pb::Request request;
  *request.mutable_relayed_request() = call.request();
  Future<CallResult> answered(loop);
  TaskScope watcher;
  watcher.Spawn(FailWhenSilent(link.GetChannel(), answered.GetSetter()));
  link.GetChannel()->Call(request,
                          Duration(std::min<uint64_t>(call.timeout_ns(), kMaxCallTimeout.count())),
                          answered.GetSetter());
  CallResult result = co_await answered;
  if (absl::IsDeadlineExceeded(result.status())) target.silence_time = loop.GetTime();
  co_return result;
}

Task<> GatewayProxy::FailWhenSilent(std::shared_ptr<Channel> channel,
                                    std::function<void(CallResult)> on_failure) {
  const Duration interval = context_.GetTiming().heartbeat_interval;
  const pb::Request ping = MakePing();
  while (true) {
    const Time send_time = context_.GetLoop().GetTime();
    const CallResult result = co_await channel->Call(ping, interval);
    if (!result.ok() && channel->GetLastReceiveTime() <= send_time) co_return on_failure(result);
    co_await Sleep(context_.GetLoop(), interval);
  }
}

}  // namespace petal
