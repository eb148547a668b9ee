#pragma once

#include <string>
#include <vector>

#include "metadata/leader/admin/status_reporter.h"

namespace petal {

// Adds, drains and removes single devices of running servers. Without a request, it drains the
// devices that are failing, removes those that their servers no longer have, and records the
// capacity of those that have grown.
class DeviceService {
 public:
  DeviceService(LeaderContext& context, const StoreMonitor& monitor, ServerSessions& servers,
                MembershipManager& membership, const StatusReporter& reporter)
      : context_(context),
        monitor_(monitor),
        servers_(servers),
        membership_(membership),
        reporter_(reporter) {
    tasks_.Spawn(Run());
  }

  Task<Status> AddDevice(const pb::AdminRequest::AddDevice& request);
  // With `is_automatic`, it changes only a device on which no operator has decided.
  Task<Status> DrainDevice(const pb::AdminRequest& request, bool is_automatic = false);
  // `request` is a remove_server with a device.
  Task<Status> RemoveDevice(const pb::AdminRequest& request);

 private:
  Task<> Run();
  Task<> RecordEnlargedDevices();
  // Returns the drain_device and remove_server requests that the leader makes itself.
  std::vector<pb::AdminRequest> ListAutomaticRequests() const;
  Task<Status> AdmitRemoval(StoreId id);
  Task<Status> CommitRemoval(const pb::AdminRequest& request);
  // Returns the channels of the server's threads, first the one with the fewest stores.
  std::vector<std::shared_ptr<Channel>> ListChannels(const std::string& server_name) const;
  // Sends `request` to each of them. Returns NotFound only if all do.
  Task<Status> CallAllThreads(const std::string& server_name, const pb::Request& request);

  LeaderContext& context_;
  const StoreMonitor& monitor_;
  ServerSessions& servers_;
  MembershipManager& membership_;
  const StatusReporter& reporter_;
  TaskScope tasks_;
};

}  // namespace petal
