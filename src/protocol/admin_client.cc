#include "protocol/admin_client.h"

#include <algorithm>

#include "protocol/leader_finder.h"

namespace petal {
namespace {

constexpr Duration kRetryDelay = 20ms;
constexpr Duration kSilenceTimeout = 1s;

}  // namespace

Task<StatusOr<pb::AdminResponse>> CallAdmin(EventLoop& loop, Network& network,
                                            ClusterOptions cluster, pb::AdminRequest request,
                                            Duration timeout) {
  Node node{loop, network, std::move(cluster), pb::ROLE_ADMIN, "admin"};
  LeaderFinder finder(node);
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
    const auto channel = co_await finder.Connect();
    CallResult result = pb::Response();
    if (channel.ok()) {
      TaskScope watcher;
      watcher.Spawn(CloseWhenSilent(loop, *channel, kSilenceTimeout));
      const Duration remaining = std::max<Duration>(deadline - loop.GetTime(), kRetryDelay);
      result = co_await (*channel)->Call(call, remaining);
    } else {
      result = channel.status();
    }
    if (result.ok()) co_return std::move(*result->mutable_admin());
    if (absl::IsDeadlineExceeded(result.status())) break;
    if (!absl::IsUnavailable(result.status()) && !absl::IsAborted(result.status())) {
      co_return result.status();
    }
    last_error = result.status();
    co_await Sleep(loop, kRetryDelay);
  }
  co_return absl::DeadlineExceededError(last_error.message());
}

}  // namespace petal
