#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "metadata/leader/reconfiguration/leader_parts.h"
#include "metadata/leader/reconfiguration/owner_relay.h"
#include "metadata/leader/reconfiguration/rule_runner.h"
#include "metadata/leader/reconfiguration/seal_attempt.h"

namespace petal {

using OptionalReport = std::optional<ReplicaReport>;
using ReportCallback = std::function<void(OptionalReport)>;

// `attempt` waits for `on_done`.
struct ReplicaCall {
  SealAttempt* attempt;
  StoreId store;
  ReportCallback on_done;
  Epoch incarnation = 0;
};

// Sends the requests that a replica answers with a report, directly or through the owner.
class ReplicaCaller {
 public:
  ReplicaCaller(const LeaderParts& parts, OwnerRelay& relay, const RuleRunner& rules)
      : parts_(parts), relay_(relay), rules_(rules) {}

  // Calls the server of the stores in `calls`, and reports one result for each.
  void StartDirectCall(const pb::Request& request, Duration timeout,
                       std::vector<ReplicaCall> calls) {
    tasks_.Spawn(CallServer(request, timeout, std::move(calls)));
  }
  // Calls `store` through the owner of `disk`.
  void StartRelayedCall(DiskId disk, StoreId store, pb::Request request, Duration timeout,
                        ReportCallback on_done) {
    tasks_.Spawn(CallRelayedStore(disk, store, std::move(request), timeout, std::move(on_done)));
  }

 private:
  // Uses `request` only until it first suspends.
  Task<> CallServer(const pb::Request& request, Duration timeout, std::vector<ReplicaCall> calls);
  Task<> CallRelayedStore(DiskId disk, StoreId store, pb::Request request, Duration timeout,
                          ReportCallback on_done);

  const LeaderParts parts_;
  LeaderContext& context_ = parts_.context;
  OwnerRelay& relay_;
  const RuleRunner& rules_;
  TaskScope tasks_;
};

}  // namespace petal
