#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "metadata/leader/failure_detector.h"
#include "metadata/leader/owner_relay.h"
#include "metadata/seal_rules.h"

namespace petal {

// Runs the epoch changes that need a seal: propose, seal, catch up, activate.
class Sealer {
 public:
  // Returns the present facts of a segment; nothing once its disk is deleted.
  using FactsGetter = std::function<std::optional<SegmentFacts>(SegmentId)>;

  Sealer(LeaderContext& context, ServerSessions& servers, GatewaySessions& gateways,
         FailureDetector& detector, FactsGetter get_facts);

  // Returns whether it activated a config that follows the facts. A change that cannot be sealed
  // demotes nobody. With `is_owner_silent`, replicas that are down may still serve the owner.
  Task<bool> ChangeSegment(SegmentId id, bool is_owner_silent);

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
  // As CallStore, through the owner of `disk`.
  Task<> CallRelayedStore(DiskId disk, StoreId store, pb::Request request, Duration timeout,
                          ReportCallback on_done);
  // Completes `report`, which names the store, its incarnation and the source of a catch-up.
  OptionalReport DecodeReport(const CallResult& result, int index, ReplicaReport report) const;
  Future<OptionalReport> SealThroughOwner(const Attempt& attempt, StoreId store);
  void FlushBatches();

  LeaderContext& context_;
  ServerSessions& servers_;
  GatewaySessions& gateways_;
  FailureDetector& detector_;
  OwnerRelay relay_{context_, gateways_};
  FactsGetter get_facts_;
  std::map<StoreId, Batch> batches_;
  Timer flush_timer_;
  TaskScope tasks_;
};

}  // namespace petal
