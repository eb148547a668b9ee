#pragma once

#include <map>

#include "metadata/leader/membership/store_monitor.h"

namespace petal {

// See pb::Response::usable_server_count.
uint32_t CountUsableServers(const GlobalState& state, const StoreMonitor& monitor);

// Remembers which servers each gateway process has recently reported as silent. If those are
// several, and all usable servers but one, the gateway is the isolated node. Bypassing them would
// leave its segments with one copy, on its side of the partition.
class SilenceReports {
 public:
  SilenceReports(LeaderContext& context, const StoreMonitor& monitor)
      : context_(context), monitor_(monitor) {}

  void RecordReport(uint64_t instance, ServerId server, bool is_persistent);
  void RemoveExpiredReports();

  // The last call of RecordReport must have been a persistent one of `instance` about `suspect`.
  bool IsGatewayIsolated(uint64_t instance, ServerId suspect);

 private:
  struct Report {
    Time expiry_time;
    Time persistence_start_time;
    Time persistence_expiry_time;
  };

  LeaderContext& context_;
  const StoreMonitor& monitor_;
  // By gateway instance and reported server.
  std::map<std::pair<uint64_t, ServerId>, Report> reports_;
  // IsGatewayIsolated starts at this store, to skip those of a rack that is down.
  StoreId scan_start_ = 0;
};

}  // namespace petal
