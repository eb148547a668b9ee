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

  // These set last_server_addresses in a response. That to a gateway has its server_reachability.
  void AddAddressesForServer(const std::string& server_name, pb::Response& response);
  void AddAddressesForGateway(uint64_t instance, pb::Response& response);

 private:
  // The receiver is number `node_index` of `node_count`, and is not told of `own_server`.
  void AddAddresses(uint64_t node_index, size_t node_count, ServerId own_server,
                    pb::Response& response);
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
