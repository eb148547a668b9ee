#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "client/client.h"
#include "client/exported_disk.h"
#include "client/session_table.h"
#include "protocol/load_report.h"

namespace petal {

// The disks and snapshots that are attached to a client, by name. Client documents the methods
// that it has too.
class ExportTable {
 public:
  explicit ExportTable(ClientContext& context) : context_(context) {}

  std::shared_ptr<Disk> FindDisk(const std::string& name);
  std::vector<std::string> ListDisks() const;
  const pb::Attachment& GetAttachment(const std::string& name) const {
    return exports_.at(name)->GetAttachment();
  }

  void SetEndpointCallback(Client::EndpointCallback describe_endpoint) {
    describe_endpoint_ = std::move(describe_endpoint);
  }
  void SetRecordedClientsCallback(Client::RecordedClientsCallback list_clients) {
    list_recorded_clients_ = std::move(list_clients);
  }
  void SetServingCallback(Client::ServingCallback check_serving) {
    check_serving_ = std::move(check_serving);
  }
  void SetDetachCallback(absl::AnyInvocable<void(const Disk&)> on_detached) {
    on_detached_ = std::move(on_detached);
  }

  // Adds the missing exports of the session's view.
  void AddExports(DiskSession& session);
  // Detaches the exports that `views` no longer list, and updates the others.
  void RemoveExports(const DiskViews& views);

  LoadSample SampleLoad();
  CallResult DescribeEndpoint(const std::string& name);
  // See Request.hold_endpoint.
  CallResult HoldEndpoint(const std::string& name);
  void RestoreHold(const std::string& name) { held_names_.insert(name); }
  void ReleaseEndpoint(const std::string& name) { held_names_.erase(name); }
  void ReleaseAllEndpoints() { held_names_.clear(); }
  const std::set<std::string>& GetHeldNames() const { return held_names_; }
  void AddProblems(pb::GatewayHeartbeat& heartbeat);

 private:
  ClientContext& context_;
  std::map<std::string, std::shared_ptr<ExportedDisk>> exports_;
  std::set<std::string> held_names_;
  Client::EndpointCallback describe_endpoint_;
  Client::RecordedClientsCallback list_recorded_clients_;
  Client::ServingCallback check_serving_;
  absl::AnyInvocable<void(const Disk&)> on_detached_;
};

}  // namespace petal
