#pragma once

#include <map>
#include <string>

#include "metadata/leader/membership/store_monitor.h"
#include "runtime/semaphore.h"

namespace petal {

// Runs `server maintenance`. A server in maintenance stays out of the write sets until it has
// restarted, or until a segment needs it. MembershipManager postpones its re-mirroring until the
// maintenance ends.
class ServerMaintenance {
 public:
  ServerMaintenance(LeaderContext& context, StoreMonitor& monitor)
      : context_(context), monitor_(monitor) {
    tasks_.Spawn(Run());
  }

  // Answers set_maintenance. Returns Unavailable until the server's work is handed over.
  Task<Status> HandleRequest(const pb::AdminRequest& request, pb::AdminResponse& response);
  // Returns for how long `store` has been absent while another store of its server is up. A
  // maintenance does not cover that time.
  Duration GetDeviceFailureTime(StoreId store) const;
  // Starts or ends the kMaintenance exclusions of `stores`. Call it after their heartbeat.
  void UpdateExclusions(const std::vector<StoreId>& stores);

 private:
  // Why a server serves although it is in maintenance.
  struct Recall {
    // It applies while this is the server's maintenance_epoch.
    Epoch maintenance_epoch = 0;
    std::string reason;
  };

  Task<> Run();
  std::vector<StoreId> ListStores(ServerId server) const;
  const Recall* FindRecall(const pb::ServerRecord& server) const;
  // Recalls `server` if it is needed, and updates its exclusions.
  void UpdateServer(const pb::ServerRecord& server);
  // Returns whether another server, which is not about to stop, has all data of the segment.
  bool HasOtherCopy(SegmentId id, ServerId server) const;
  // Fails if a segment would lose its last current copy without `server`.
  Status CheckHoldsNoLastCopy(const pb::ServerRecord& server) const;
  // Fails if new writes would lack a second copy without `server`.
  Status CheckHasSubstitute(const pb::ServerRecord& server) const;
  Status AdmitMaintenance(const pb::ServerRecord& server) const;
  bool IsInWriteSet(ServerId server) const;

  LeaderContext& context_;
  StoreMonitor& monitor_;
  // Held from the check of a command until its commit.
  Semaphore lock_{context_.node.loop, 1};
  std::map<ServerId, Recall> recalls_;
  TaskScope tasks_;
};

// Zero without a maintenance; otherwise rounded up to whole seconds.
Duration GetMaintenanceTimeLeft(const LeaderContext& context, const pb::ServerRecord& server);

}  // namespace petal
