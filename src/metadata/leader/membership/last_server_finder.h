#pragma once

#include <map>
#include <string>

#include "metadata/leader/membership/store_monitor.h"
#include "metadata/leader/sessions/gateway_sessions.h"

namespace petal {

// Finds the servers on which a gateway may acknowledge writes with one copy under an outdated
// ServerReachability. The other storage servers announce themselves there; see ServerAnnouncer.
class LastServerFinder {
 public:
  LastServerFinder(const LeaderContext& context, const StoreMonitor& monitor,
                   GatewaySessions& gateways)
      : context_(context), monitor_(monitor), gateways_(gateways) {}

  // For each report that a gateway is sent.
  void RecordReport(const pb::ServerReachability& report);
  // Sets last_server_addresses in a response to the storage server `server_name`.
  void AddAddresses(const std::string& server_name, pb::Response& response);

 private:
  void ScanDisks();

  const LeaderContext& context_;
  const StoreMonitor& monitor_;
  GatewaySessions& gateways_;
  // Of the last report that could admit a write with one copy.
  Time admission_time_ = Time::min();
  Time next_scan_time_ = Time::min();
  // By address.
  std::map<std::string, ServerId> last_servers_;
};

}  // namespace petal
