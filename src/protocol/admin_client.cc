#include "protocol/admin_client.h"

#include <algorithm>

namespace petal {
namespace {

constexpr Duration kRetryDelay = 20ms;
constexpr Duration kSilenceTimeout = 1s;

}  // namespace

Task<StatusOr<std::shared_ptr<Channel>>> AdminClient::GetChannel(Time deadline) {
  const Semaphore::Permit lock = co_await connect_lock_.Acquire();
  if (node_.loop.GetTime() >= deadline) co_return absl::DeadlineExceededError("timeout");
  if (!channel_ || !channel_->IsOpen()) {
    PETAL_CO_ASSIGN_OR_RETURN(channel_, co_await finder_.Connect());
  }
  co_return channel_;
}

Task<Status> AdminClient::CheckSupports(RequiredFeature feature, Duration timeout) {
  if (feature_level_ >= feature.level) co_return absl::OkStatus();
  pb::AdminRequest request;
  request.mutable_get_status();
  PETAL_CO_ASSIGN_OR_RETURN(const pb::AdminResponse response, co_await Call(request, timeout));
  feature_level_ = response.status().feature_level();
  co_return CheckFeatureLevel(feature, feature_level_);
}

Task<StatusOr<pb::AdminResponse>> AdminClient::Call(pb::AdminRequest request, Duration timeout) {
  if (const RequiredFeature feature = GetRequiredFeature(request); feature.level != 0) {
    PETAL_CO_RETURN_IF_ERROR(co_await CheckSupports(feature, timeout));
  }
  EventLoop& loop = node_.loop;
  pb::Request call;
  *call.mutable_admin() = std::move(request);
  if (call.admin().idempotency_key() == 0) {
    call.mutable_admin()->set_idempotency_key(loop.GetRandom());
  }
  const Time deadline = loop.GetTime() + timeout;
  // Unavailable asks for a retry, and its message says what the request is waiting for.
  Status last_error =
      absl::UnavailableError("the leader did not answer in time; check `petal status`");
  while (loop.GetTime() < deadline) {
    const auto channel = co_await GetChannel(deadline);
    CallResult result = pb::Response();
    if (channel.ok()) {
      TaskScope watcher;
      watcher.Spawn(
          CloseWhenSilent(loop, *channel, node_.GetTiming().ScaleLeaderTimeout(kSilenceTimeout)));
      const Duration remaining = std::max<Duration>(deadline - loop.GetTime(), kRetryDelay);
      result = co_await (*channel)->Call(call, remaining);
    } else {
      result = channel.status();
    }
    if (result.ok()) co_return std::move(*result->mutable_admin());
    // An earlier timeout is the leader's, whose message names its cause.
    if (absl::IsDeadlineExceeded(result.status()) && loop.GetTime() >= deadline) break;
    if (!absl::IsUnavailable(result.status()) && !absl::IsAborted(result.status())) {
      co_return result.status();
    }
    last_error = result.status();
    // The server may no longer lead. Other calls keep the connection until they finish.
    if (channel.ok() && *channel == channel_) channel_.reset();
    co_await Sleep(loop, kRetryDelay);
  }
  co_return absl::DeadlineExceededError(last_error.message());
}

Task<StatusOr<pb::AdminResponse>> CallAdmin(EventLoop& loop, Network& network,
                                            ClusterOptions cluster, pb::AdminRequest request,
                                            Duration timeout) {
  AdminClient client(loop, network, std::move(cluster));
  co_return co_await client.Call(std::move(request), timeout);
}

}  // namespace petal
