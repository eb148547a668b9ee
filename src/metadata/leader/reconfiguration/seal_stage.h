#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "metadata/leader/reconfiguration/replica_caller.h"

namespace petal {

// Seals replicas and owners, and adds their reports to an attempt's evidence. The seals of one loop
// iteration share their requests.
class SealStage {
 public:
  SealStage(const LeaderParts& parts, ReplicaCaller& caller, const RuleRunner& rules)
      : parts_(parts), caller_(caller), rules_(rules) {}

  // Omits the stores of `unsealed` that cannot be reached.
  Task<> SealReplicas(SealAttempt& attempt, std::vector<StoreId> unsealed);
  Task<> SealOwner(SealAttempt& attempt);
  // Sets `former_owner_watermark` if the deposed owner of the attempt's config answers.
  Task<> QueryFormerOwner(SealAttempt& attempt);

 private:
  // `attempt` waits for `on_done`.
  struct OwnerCall {
    const SealAttempt* attempt;
    std::function<void(std::optional<Version>)> on_done;
  };

  Future<OptionalReport> SealThroughOwner(const SealAttempt& attempt, StoreId store);
  // Null unless the owner of the attempt's config has a session.
  GatewaySession* FindOwner(const SealAttempt& attempt);
  void CallOwner(GatewaySession& session, std::vector<OwnerCall> calls);
  // Null unless the owner of the attempt's config is deposed and connected.
  GatewaySession* FindFormerOwner(const SealAttempt& attempt);
  // All `calls` concern one disk.
  void CallFormerOwner(GatewaySession& session, std::vector<OwnerCall> calls);
  void ScheduleFlush();
  void FlushReplicaSeals();
  void FlushOwnerSeals();
  void FlushFormerOwnerQueries();

  const LeaderParts parts_;
  LeaderContext& context_ = parts_.context;
  ReplicaCaller& caller_;
  const RuleRunner& rules_;
  std::vector<ReplicaCall> replica_seals_;
  std::vector<OwnerCall> owner_seals_;
  std::vector<OwnerCall> former_owner_queries_;
  Timer flush_timer_{context_.node.loop};
};

}  // namespace petal
