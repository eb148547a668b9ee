#pragma once

#include <functional>

#include "metadata/leader/admin/device_service.h"
#include "metadata/leader/admin/disk_creator.h"
#include "metadata/leader/admin/disk_recoverer.h"

namespace petal {

// Answers administration requests. Unavailable tells the caller to send the request again, and its
// message says what the request is waiting for.
class AdminService {
 public:
  AdminService(LeaderContext& context, StoreMonitor& monitor, const StoreReports& reports,
               ServerSessions& servers, GatewaySessions& gateways, Reconciler& reconciler,
               MembershipManager& membership, ProblemFinder& problem_finder)
      : context_(context),
        monitor_(monitor),
        servers_(servers),
        gateways_(gateways),
        membership_(membership),
        feature_gate_(problem_finder.GetFeatureGate()),
        creator_(context, membership.GetPlacementLock()),
        reporter_(context, monitor, reports, gateways, reconciler, membership, problem_finder),
        recoverer_(context, monitor, reports, reconciler, membership, reporter_,
                   problem_finder.GetFeatureGate(), gateways) {}

  Task<CallResult> HandleRequest(pb::AdminRequest request);
  StatusReporter& GetReporter() { return reporter_; }

 private:
  // As Dispatch, for a request that has a --request-id.
  Task<Status> DispatchOnce(const pb::AdminRequest& request, pb::AdminResponse& response);
  // Makes GlobalState::HasSeenKey true for `key`.
  // Refuses an address that was no member when `request` first arrived.
  Task<Status> AdmitReplacement(const pb::AdminRequest& request);
  Task<Status> Dispatch(const pb::AdminRequest& request, pb::AdminResponse& response);
  // Returns Unimplemented for a request that changes something.
  Status AnswerQuery(const pb::AdminRequest& request, pb::AdminResponse& response) const;
  // Commits `request`, unless it is invalid or already applied.
  Task<Status> Commit(const pb::AdminRequest& request);
  Task<Status> CreateDisk(const pb::AdminRequest& request, pb::AdminResponse& response);
  // As Commit, and waits until the connected gateways of disk `name` have applied the change.
  Task<Status> CommitToGateways(const pb::AdminRequest& request, const std::string& name);
  Task<Status> LimitDisk(const pb::AdminRequest& request, pb::AdminResponse& response);
  Task<Status> Attach(const pb::AdminRequest& request, pb::AdminResponse& response);
  Task<Status> Detach(const pb::AdminRequest& request);
  Task<Status> DetachIfUnused(const pb::AdminRequest& conditional_request);
  Task<Status> CreateSnapshot(const pb::AdminRequest& request);
  Task<Status> CancelSnapshot(const pb::AdminRequest& request);
  Task<Status> Recover(const pb::AdminRequest& request);
  Task<Status> ReplaceMetadataServer(const pb::AdminRequest::ReplaceMetadataServer& request);
  Task<Status> Drain(const pb::AdminRequest& request);
  Task<Status> RemoveServer(const pb::AdminRequest& request);
  Status DescribeServer(const std::string& name, pb::AdminResponse& response) const;
  Status CheckGatewayConnected(const std::string& gateway, DiskId disk);

  // Polls `check` on the disk for a short time while it returns Unavailable.
  Task<Status> WaitForDisk(std::string name, std::function<Status(const DiskState&)> check);

  LeaderContext& context_;
  StoreMonitor& monitor_;
  ServerSessions& servers_;
  GatewaySessions& gateways_;
  MembershipManager& membership_;
  const FeatureGate& feature_gate_;
  Semaphore revocation_lock_{context_.node.loop, 1};
  DiskCreator creator_;
  StatusReporter reporter_;
  DiskRecoverer recoverer_;
  DeviceService devices_{context_, monitor_, servers_, membership_, reporter_};
};

}  // namespace petal
