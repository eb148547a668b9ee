#pragma once

#include <map>
#include <vector>

#include "metadata/leader/sessions/gateway_sessions.h"
#include "metadata/rules/segment_rules.h"

namespace petal {

// Calls stores to which the leader has no path through the gateway that owns a disk, or without an
// owner through one that reads its snapshots. Requests and responses are signed with the view key,
// so the gateway can drop them but not forge them.
class OwnerRelay {
 public:
  // Whether each store answers the owner, under its registered incarnation and with a working
  // device. A store is absent if the owner did not answer the leader.
  using Paths = std::map<StoreId, bool>;

  OwnerRelay(LeaderContext& context, GatewaySessions& gateways)
      : context_(context), gateways_(gateways) {}

  // Fails with FailedPrecondition if the owner got no valid response from `store`.
  Task<CallResult> CallStore(DiskId disk, StoreId store, pb::Request request, Duration timeout);

  Task<Paths> ProbeStores(DiskId disk, std::vector<StoreId> stores);

  // Returns the recent result of probes of `store` through the owner of `disk`, and starts another
  // one if it is due. Any recent answer gives kUp.
  Liveness PollStore(DiskId disk, StoreId store);

 private:
  struct PollState {
    Time send_time = Time::min();
    Time answer_time = Time::min();
    Time failure_time = Time::min();
  };

  using ResultCallback = std::function<void(CallResult)>;

  // Returns null if the gateway has no session.
  const GatewaySession* FindGateway(DiskId disk);
  Task<> ProbeStore(DiskId disk, StoreId store, ResultCallback on_done);
  Task<> FailWhenDisconnected(std::string gateway, DiskId disk, ResultCallback on_failure);

  LeaderContext& context_;
  GatewaySessions& gateways_;
  // By gateway name and store.
  std::map<std::pair<std::string, StoreId>, PollState> poll_states_;
  TaskScope poll_tasks_;
};

}  // namespace petal
