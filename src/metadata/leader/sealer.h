#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "metadata/leader/failure_detector.h"
#include "metadata/leader/gateway_sessions.h"
#include "metadata/seal_rules.h"

namespace petal {

// Runs the epoch changes that need a seal: propose, seal, catch up, activate.
class Sealer {
 public:
  // Returns the present facts of a segment; nothing once its disk is deleted.
  using FactsGetter = std::function<std::optional<SegmentFacts>(SegmentId)>;

  Sealer(LeaderContext& context, StoreMonitor& monitor, ServerSessions& servers,
         GatewaySessions& gateways, FailureDetector& detector, FactsGetter get_facts);

  // Returns whether it activated a config that follows the facts. A change that cannot be sealed
  // demotes nobody.
  Task<bool> ChangeSegment(SegmentId id);

  // Commits `config` as the successor of `segment`.
  Future<Epoch> Activate(SegmentId id, const SegmentRecord& segment, const SegmentConfig& config);

 private:
  using OptionalReport = std::optional<ReplicaReport>;

  struct Attempt {
    SegmentId id;
    SegmentFacts facts;
    SealEvidence evidence;
  };

  using ReportCallback = std::function<void(OptionalReport)>;

  // The seals for one store that share a request. Each attempt waits for its callback.
  struct Batch {
    std::vector<const Attempt*> attempts;
    std::vector<ReportCallback> callbacks;
  };

  Task<std::optional<SegmentConfig>> ChooseConfig(Attempt& attempt);
  // Adds the reports of those that can be reached.
  Task<> SealReplicas(Attempt& attempt, std::vector<StoreId> unsealed);
  Task<> SealOwner(Attempt& attempt);
  Task<> DeferMerge(Attempt& attempt);
  Future<CallResult> CallOwner(GatewaySession& session, const Attempt& attempt);
  Task<> CatchUp(Attempt& attempt, std::vector<CatchUpStep> steps);
  // Returns false if the change has become pointless in the meantime.
  Task<bool> WaitForLease(Attempt& attempt, Time lease_end);

  // Calls a store, and reports one result for each callback. It uses `request` only until it first
  // suspends.
  Task<> CallStore(StoreId store, const pb::Request& request, Duration timeout,
                   std::vector<ReportCallback> callbacks);
  void FlushBatches();

  LeaderContext& context_;
  StoreMonitor& monitor_;
  ServerSessions& servers_;
  GatewaySessions& gateways_;
  FailureDetector& detector_;
  FactsGetter get_facts_;
  std::map<StoreId, Batch> batches_;
  Timer flush_timer_;
  TaskScope tasks_;
};

}  // namespace petal
