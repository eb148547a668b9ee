#include "simulation/cluster/reachability_recorder.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "simulation/cluster/simulated_cluster.h"
#include "simulation/environment/simulated_network.h"
#include "storage/store_properties.pb.h"

namespace petal {
namespace {

// Shorter than any silence after which a node counts as failed.
constexpr Duration kSampleInterval = 100ms;
// The nodes need this long to notice that a server or a link has returned.
constexpr Duration kDiscoveryTime = 2s;
// Samples of larger clusters would dominate their tests.
constexpr size_t kMaxSampledServerCount = 32;

bool IsDriveHealthy(SimulatedDrive* drive) {
  const DriveOptions& options = drive->GetOptions();
  return !drive->IsHung() && options.read_error_probability == 0 && !options.reads_zeros &&
         options.write_error_probability == 0 && options.flush_error_probability == 0 &&
         options.lost_write_probability < 1 && options.misdirected_write_probability < 1 &&
         options.max_latency + options.added_write_latency < Timing().device_timeout / 2;
}

bool CanStoreWrites(StorageNode& node) {
  const auto is_store_healthy = [](const BlockStore* store) { return store->GetHealth().ok(); };
  return !node.GetProcess().IsPaused() && node.GetStores().size() == node.GetDrives().size() &&
         std::ranges::all_of(node.GetStores(), is_store_healthy) &&
         std::ranges::all_of(node.GetDrives(), IsDriveHealthy);
}

// A store records the installation's ID once its server has registered.
bool HasRegistered(const StorageNode& node) {
  return std::ranges::any_of(node.GetStores(), [](const BlockStore* store) {
    pb::StoreProperties properties;
    return properties.ParseFromString(store->GetProperties()) && properties.installation_id() != 0;
  });
}

// Whether running nodes of any role could pass the address of `server` on to `gateway`. See
// journal/bugs/isolated-gateway-misses-added-server.md.
bool HasIndirectPath(SimulatedNetwork& network, SimulatedCluster& cluster,
                     const SimulatedNode& server, const SimulatedNode& gateway) {
  std::vector<const SimulatedNode*> reached_nodes = {&server};
  for (size_t index = 0; index < reached_nodes.size(); ++index) {
    for (SimulatedNode* node : cluster.ListNodes()) {
      if (!node->IsRunning() || node->GetProcess().IsPaused() ||
          std::ranges::count(reached_nodes, node) != 0 ||
          !network.HasLink(reached_nodes[index]->GetName(), node->GetName())) {
        continue;
      }
      if (node == &gateway && index != 0) return true;
      if (node != &gateway) reached_nodes.push_back(node);
    }
  }
  return false;
}

}  // namespace

ReachabilityRecorder::ReachabilityRecorder(Simulation& simulation, SimulatedCluster& cluster,
                                           EventLoop& loop)
    : simulation_(simulation), cluster_(cluster), timer_(loop) {
  ScheduleSample();
}

void ReachabilityRecorder::ScheduleSample() {
  timer_.Start(kSampleInterval, [this] {
    TakeSample();
    ScheduleSample();
  });
}

void ReachabilityRecorder::TakeSample() {
  if (cluster_.GetStorageNodes().size() > kMaxSampledServerCount) return periods_.clear();
  const auto has_link = [this](const SimulatedNode& first, const SimulatedNode& second) {
    return simulation_.GetNetwork().HasLink(first.GetName(), second.GetName());
  };
  MetadataNode* leader = cluster_.FindLeader();
  const auto reaches_leader = [&](const SimulatedNode& node) {
    return leader != nullptr && !leader->GetProcess().IsPaused() && has_link(node, *leader);
  };
  for (const StorageNode& server : cluster_.GetStorageNodes()) {
    if (!registered_servers_.contains(server.GetName()) && reaches_leader(server) &&
        HasRegistered(server)) {
      registered_servers_.insert(server.GetName());
    }
  }
  for (GatewayNode& gateway : cluster_.GetGatewayNodes()) {
    const bool has_leader = reaches_leader(gateway);
    for (StorageNode& server : cluster_.GetStorageNodes()) {
      Period& period = periods_[gateway.GetName()][server.GetName()];
      const uint64_t start_count = gateway.GetStartCount() + server.GetStartCount();
      const bool is_healthy =
          std::exchange(period.start_count, start_count) == start_count && CanStoreWrites(server);
      const auto update_time = [&](Duration& time, bool has_path) {
        time =
            is_healthy && has_path ? std::min(time, simulation_.GetElapsedTime()) : Duration::max();
      };
      const bool is_registered = registered_servers_.contains(server.GetName());
      period.is_address_known |= is_registered && has_leader;
      update_time(period.gateway_time,
                  is_registered && has_link(gateway, server) &&
                      (period.is_address_known ||
                       HasIndirectPath(simulation_.GetNetwork(), cluster_, server, gateway)));
      update_time(period.leader_time, has_leader && has_link(server, *leader));
    }
  }
}

int ReachabilityRecorder::CountReachableServers(const std::string& gateway, Duration start_time) {
  TakeSample();
  return static_cast<int>(std::ranges::count_if(periods_[gateway], [&](const auto& entry) {
    return std::min(entry.second.gateway_time, entry.second.leader_time) <=
           start_time - kDiscoveryTime;
  }));
}

}  // namespace petal
