#include "metadata/leader/admin/abandoned_copies.h"

#include <algorithm>
#include <string>
#include <vector>

#include "protocol/authorization.h"

namespace petal {
namespace {

// Longer than a running command needs to register with a new leader.
constexpr Duration kAbandonedCopyTimeout = 30s;

void AddCleanupRequests(const pb::DiskRecord& disk, const std::string& gateway,
                        std::vector<pb::AdminRequest>& requests) {
  const auto add_detach = [&](const std::string& name) {
    pb::AdminRequest::DetachDisk& detach = *requests.emplace_back().mutable_detach_disk();
    detach.set_name(name);
    detach.set_gateway(gateway);
  };
  for (const pb::SnapshotRecord& snapshot : disk.snapshots()) {
    if (std::ranges::count(snapshot.attachments(), gateway) == 0) continue;
    add_detach(disk.name() + "@" + snapshot.name());
    if (snapshot.name() != gateway || snapshot.layer() == disk.restore().undo_layer()) continue;
    pb::AdminRequest::DeleteSnapshot& deletion = *requests.emplace_back().mutable_delete_snapshot();
    deletion.set_disk(disk.name());
    deletion.set_snapshot(gateway);
  }
  if (std::ranges::count(disk.attachments(), gateway) != 0) add_detach(disk.name());
  if (disk.name() == gateway) requests.emplace_back().mutable_delete_disk()->set_name(gateway);
}

// The deletion of a disk is Unavailable until its owner has been revoked.
Task<Status> RunCleanupRequest(LeaderContext& context, AdminService& admin,
                               const pb::AdminRequest& request) {
  const Time deadline = context.GetTime() + kAbandonedCopyTimeout;
  while (true) {
    const CallResult result = co_await admin.HandleRequest(request);
    const Status& status = result.status();
    if (!absl::IsUnavailable(status) || context.GetTime() > deadline) co_return status;
    co_await Sleep(context.node.loop, context.node.GetTiming().heartbeat_interval);
  }
}

}  // namespace

Task<Status> RemoveAbandonedCopies(LeaderContext& context, GatewaySessions& gateways,
                                   AdminService& admin) {
  std::vector<pb::AdminRequest> requests;
  for (const auto& [name, gateway] : context.state.gateways) {
    if (!gateway.uri_template().empty() || !IsTemporaryGatewayName(name) ||
        gateways.GetSilence(name, 0) < kAbandonedCopyTimeout) {
      continue;
    }
    for (const DiskId id : context.state.GetGatewayDisks(name)) {
      AddCleanupRequests(context.state.disks.at(id).record, name, requests);
    }
  }
  Status status;
  for (pb::AdminRequest& request : requests) {
    request.set_idempotency_key(context.node.loop.GetRandom() | 1);
    const Status result = co_await RunCleanupRequest(context, admin, request);
    status.Update(result);
  }
  co_return status;
}

}  // namespace petal
