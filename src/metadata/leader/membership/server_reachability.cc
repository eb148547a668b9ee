#include "metadata/leader/membership/server_reachability.h"

#include <algorithm>
#include <set>
#include <string>

namespace petal {
namespace {

// Gateways watch this many addresses in advance, so that the next failover does not wait for them.
constexpr int kMaxAdvanceEndpointCount = 16;
// A server may have restarted in a partition since an older verdict.
constexpr Duration kMaxVerdictAge = 1s;

// A later release answers the gateway's check_devices, which needs no leader.
bool HasOnlyFailedDevices(const LeaderContext& context, const ServerSessions& servers,
                          const std::string& address) {
  const auto entry = servers.GetSessions().find(address);
  if (entry == servers.GetSessions().end()) return false;
  const ServerSession& session = entry->second;
  return session.channel->GetPeer().feature_level() < kFeatureLevelV06 &&
         session.device_failure_report_time >
             context.GetTime() - 2 * context.node.GetTiming().heartbeat_interval;
}

}  // namespace

pb::ServerReachability BuildServerReachability(const LeaderContext& context,
                                               const StoreMonitor& monitor,
                                               const ServerSessions& servers, bool has_sole_copy) {
  const GlobalState& state = context.state;
  std::set<std::string> reached_servers;
  for (const auto& [id, store] : state.stores) {
    if (monitor.IsUp(id)) reached_servers.insert(state.GetServerOf(id).name());
    if (reached_servers.size() > 2) return {};
  }
  pb::ServerReachability report;
  report.mutable_reached_servers()->Add(reached_servers.begin(), reached_servers.end());
  const bool is_needed = has_sole_copy && reached_servers.size() < 2;
  for (const auto& [address, stores] : servers.GetEndpoints()) {
    if (stores.empty()) continue;
    const std::string& name = state.GetServerOf(*stores.begin()).name();
    if (reached_servers.contains(name)) continue;
    const bool is_down = std::ranges::all_of(stores, [&](StoreId store) {
      return monitor.GetExclusions(store).Contains(ExclusionReason::kDown);
    });
    if (!is_needed && report.unreached_endpoints_size() == kMaxAdvanceEndpointCount) return {};
    pb::ServerReachability::Endpoint& endpoint = *report.add_unreached_endpoints();
    endpoint.set_server(name);
    endpoint.set_address(address);
    const auto has_new_verdict = [&](StoreId store) {
      return context.GetTime() - monitor.GetExclusions(store).change_time < kMaxVerdictAge;
    };
    endpoint.set_has_just_failed(is_down && std::ranges::any_of(stores, has_new_verdict));
    endpoint.set_has_only_failed_devices(HasOnlyFailedDevices(context, servers, address));
  }
  return report;
}

}  // namespace petal
