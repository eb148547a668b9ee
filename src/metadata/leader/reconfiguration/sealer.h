#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "metadata/leader/membership/failure_detector.h"
#include "metadata/leader/reconfiguration/accepted_losses.h"
#include "metadata/leader/reconfiguration/owner_relay.h"
#include "metadata/leader/reconfiguration/rule_runner.h"
#include "metadata/rules/seal_rules.h"

namespace petal {

// Runs the epoch changes that need a seal: propose, seal, catch up, activate.
class Sealer {
 public:
  Sealer(LeaderContext& context, const StoreMonitor& monitor, ServerSessions& servers,
         GatewaySessions& gateways, FailureDetector& detector, AcceptedLosses& losses,
         RuleRunner& rules);

  // Activates a config that follows the facts. A change that cannot be sealed demotes nobody. With
  // `is_owner_silent`, replicas that are down may still serve the owner.
  Task<ChangeOutcome> ChangeSegment(SegmentId id, bool is_owner_silent);

  // Commits `config` as the successor of `segment`.
  Future<Epoch> Activate(SegmentId id, const SegmentRecord& segment, const SegmentConfig& config);

 private:
  using OptionalReport = std::optional<ReplicaReport>;

  // Each step that suspends updates the stores of `facts` before it returns.
  struct Attempt {
    SegmentId id;
    SegmentFacts facts;
    SealEvidence evidence;
    Time start_time;
    bool lacks_witness = false;
  };

  using ReportCallback = std::function<void(OptionalReport)>;

  using WatermarkCallback = std::function<void(std::optional<Version>)>;

  // `attempt` waits for `on_done`.
  struct ReplicaCall {
    Attempt* attempt;
    StoreId store;
    ReportCallback on_done;
    Epoch incarnation = 0;
  };
  struct OwnerCall {
    const Attempt* attempt;
    WatermarkCallback on_done;
  };

  Task<std::optional<SegmentConfig>> ChooseConfig(Attempt& attempt);
  std::optional<SegmentConfig> BuildConfig(const Attempt& attempt,
                                           const std::optional<Requirement>& requirement) const;
  // New writes would have one copy, although a store that is not known yet may be able to take
  // them.
  bool MayFindSpareLater(const SegmentConfig& config) const;
  // Returns whether an isolated member that `bypass` removes may still take the owner's writes.
  bool MayOwnerReachMember(const Attempt& attempt, const SegmentConfig& bypass);
  // Keeps what a failed attempt has revealed, for the attempts that no longer reach its witnesses.
  void RecordWatermark(const Attempt& attempt);
  // Adds the reports of those that can be reached.
  Task<> SealReplicas(Attempt& attempt, std::vector<StoreId> unsealed);
  Task<> SealOwner(Attempt& attempt);
  Task<> DeferMerge(Attempt& attempt);
  // For a recovery, collects the newest version of each block on one replica. Returns whether it
  // did.
  Task<bool> SalvageReplicas(Attempt& attempt);
  // Null unless the owner of the attempt's config has a session.
  GatewaySession* FindOwner(const Attempt& attempt);
  void CallOwner(GatewaySession& session, std::vector<OwnerCall> calls);
  Task<> CatchUp(Attempt& attempt, std::vector<CatchUpStep> steps);
  // Returns false if the change has become pointless in the meantime.
  Task<bool> WaitForLease(Attempt& attempt, Time lease_end);

  // Calls the server of the stores in `calls`, and reports one result for each. It uses `request`
  // only until it first suspends.
  Task<> CallServer(const pb::Request& request, Duration timeout, std::vector<ReplicaCall> calls);
  // As CallServer, through the owner of `disk`.
  Task<> CallRelayedStore(DiskId disk, StoreId store, pb::Request request, Duration timeout,
                          ReportCallback on_done);
  // Completes `report`, which names the store, its incarnation and the source of a catch-up.
  OptionalReport DecodeReport(const CallResult& result, int index, ReplicaReport report) const;
  Future<OptionalReport> SealThroughOwner(const Attempt& attempt, StoreId store);
  void ScheduleFlush();
  void FlushReplicaSeals();
  void FlushOwnerSeals();

  LeaderContext& context_;
  const StoreMonitor& monitor_;
  ServerSessions& servers_;
  GatewaySessions& gateways_;
  FailureDetector& detector_;
  AcceptedLosses& losses_;
  OwnerRelay relay_{context_, gateways_};
  RuleRunner& rules_;
  // The seals of this loop iteration, which share their requests.
  std::vector<ReplicaCall> replica_seals_;
  std::vector<OwnerCall> owner_seals_;
  Timer flush_timer_;
  TaskScope tasks_;
};

}  // namespace petal
