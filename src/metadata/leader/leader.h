#pragma once

#include <functional>
#include <map>

#include "metadata/leader/admin/admin_service.h"
#include "metadata/leader/admin/backup_writer.h"
#include "metadata/leader/capacity/space_broker.h"
#include "metadata/leader/membership/feature_gate.h"
#include "metadata/leader/membership/host_refutation.h"
#include "metadata/leader/membership/last_server_finder.h"
#include "metadata/leader/membership/state_proof.h"
#include "metadata/leader/reconfiguration/snapshot_watchdog.h"
#include "metadata/leader/sessions/successor_queue.h"

namespace petal {

// Everything that a metadata server does only while it leads. It routes requests and state changes
// to its parts, and takes disks from owners that have gone silent.
class Leader final : private StateObserver {
 public:
  Leader(Node& node, ThreadPool& workers, GlobalState& state, paxos::ReplicatedLog& log,
         const MemberFeatureLevels& member_levels, std::function<int64_t()> get_unix_time_ms,
         const std::function<void(Channel&)>& disconnect);
  ~Leader() override;

  void HandleRequest(Channel& channel, const pb::Request& request);
  void HandleClosedChannel(Channel& channel);
  // Call it after the first command of the term. A recovery takes a term that only a gateway knows
  // for a sign of old images.
  void SendTermToServers() { servers_.UpdateAllSessions(); }
  // `witness` must outlive this object.
  void CheckChangeWitness(ChangeWitness& witness) {
    context_.change_witness = &witness;
    tasks_.Spawn(HaltIfRefutedByHost(context_, witness));
  }
  pb::ClusterStatus DescribeCluster() { return admin_.GetReporter().DescribeClusterNow(); }

 private:
  void OnSegmentActivated(SegmentId id, const SegmentConfig& old_config) override;
  void OnDiskChanged(const DiskState& disk, const std::set<std::string>& old_gateways) override;
  void OnDiskDeleting(const DiskState& disk) override;
  void OnPlacementEdited(PlacementEdit edit) override { edit(context_.placement); }
  void OnHomesChanged(SegmentId id) override;
  void OnStoreChanged(StoreId store) override;
  void OnCredentialsRevoked() override;

  void DispatchRequest(Channel& channel, const pb::Request& request, Responder responder);
  Task<CallResult> HandleAdminRequest(std::shared_ptr<Channel> client, pb::AdminRequest request);
  Task<CallResult> RegisterServer(std::shared_ptr<Channel> channel, pb::RegisterServer request);
  CallResult HandleServerHeartbeat(Channel& channel, const pb::ServerHeartbeat& heartbeat);
  void HandleReplicaReports(const pb::ServerHeartbeat::Store& heartbeat);
  void CheckAbsentReplicas(const pb::ServerHeartbeat::Store& heartbeat, Epoch applied_epoch);
  Task<> CommitReplicaCheck(pb::Command command);
  void HandleGatewayRequest(Channel& channel, const pb::Request& request, Responder responder);
  Task<CallResult> HandleOwnerRequest(pb::Command command);
  void HandleSuspects(const GatewaySession& session, const pb::Suspect& message);
  Task<> RunTicks();
  Task<> RunCleanup();
  void RevokeOverdueOwners();
  Task<> RevokeOwner(DiskId disk, std::string reason);

  // The only part of the global state that the leader writes directly.
  StateObserver*& observer_;
  CommandLog log_;
  LeaderContext context_;
  StoreMonitor monitor_;
  StoreReports reports_;
  ServerSessions servers_;
  GatewaySessions gateways_;
  FeatureGate feature_gate_;
  StateProof proof_{context_, monitor_, servers_, gateways_};
  BackupWriter backup_writer_{context_, monitor_, servers_};
  LastServerFinder last_servers_{context_, monitor_, gateways_};
  FailureDetector detector_;
  Reconciler reconciler_;
  MembershipManager membership_;
  SpaceBroker space_broker_{context_, servers_, membership_};
  ProblemFinder problem_finder_;
  AdminService admin_;
  SnapshotWatchdog snapshot_watchdog_{context_, admin_.GetReporter()};
  // Since when each disk's owner has been asked to release it.
  std::map<DiskId, Time> release_times_;
  std::set<DiskId> revoking_;
  std::set<StoreId> checking_stores_;
  SuccessorQueue successors_;
  TaskScope tasks_;
};

}  // namespace petal
