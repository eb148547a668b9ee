#include "simulation/cluster/simulated_cluster.h"

#include <google/protobuf/text_format.h>
#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "protocol/admin_client.h"
#include "simulation/environment/simulated_network.h"

namespace petal {
namespace {

// A node that is added after an upgrade runs the new release.
FeatureLevel GetNewNodeLevel(const ClusterConfig& config, const SimulatedNode& first_node) {
  return std::max(config.cluster.max_feature_level, first_node.GetMaxFeatureLevel());
}

template <typename T>
using SharedResult = std::shared_ptr<std::optional<T>>;

template <typename T>
Task<> StoreResult(Task<T> task, SharedResult<T> result) {
  *result = co_await task;
}

}  // namespace

pb::AdminRequest MakeAdminRequest(const std::string& action, const std::string& fields) {
  pb::AdminRequest request;
  PETAL_CHECK(google::protobuf::TextFormat::ParseFromString(action + "{" + fields + "}", &request));
  return request;
}

SimulatedCluster::SimulatedCluster(Simulation& simulation, ClusterConfig config)
    : simulation_(simulation),
      log_(simulation),
      config_(std::move(config)),
      history_(simulation),
      admin_process_(simulation, "admin") {
  config_.cluster.cluster_id = "simulated";
  durability_checker_.SetServerCounter(
      std::bind_front(&ReachabilityRecorder::CountReachableServers, &reachability_));
  for (size_t index = 0; index < config_.metadata_count; ++index) {
    config_.cluster.metadata_addresses.push_back(AddMetadataNode().GetAddress());
  }
  while (storage_nodes_.size() < config_.storage_count) AddStorageNode();
  for (size_t index = 0; index < config_.gateway_count; ++index) {
    gateway_nodes_.emplace_back(simulation, config_, history_, durability_checker_, index).Start();
  }
}

SimulatedCluster::~SimulatedCluster() {
  for (SimulatedNode* node : ListNodes()) node->GetProcess().Crash(CrashKind::kKill);
}

std::vector<SimulatedNode*> SimulatedCluster::ListNodes() {
  std::vector<SimulatedNode*> nodes;
  nodes.reserve(metadata_nodes_.size() + storage_nodes_.size() + gateway_nodes_.size());
  for (SimulatedNode& node : metadata_nodes_) nodes.push_back(&node);
  for (SimulatedNode& node : storage_nodes_) nodes.push_back(&node);
  for (SimulatedNode& node : gateway_nodes_) nodes.push_back(&node);
  return nodes;
}

MetadataNode* SimulatedCluster::FindLeader() {
  for (MetadataNode& node : metadata_nodes_) {
    if (node.GetServer() != nullptr && node.GetServer()->IsLeader()) return &node;
  }
  return nullptr;
}

StorageNode& SimulatedCluster::AddStorageNode(uint64_t size_factor) {
  StorageNode& node = storage_nodes_.emplace_back(simulation_, config_, durability_checker_,
                                                  storage_nodes_.size(), size_factor);
  node.SetMaxFeatureLevel(GetNewNodeLevel(config_, metadata_nodes_.front()));
  node.Start();
  return node;
}

MetadataNode& SimulatedCluster::AddMetadataNode() {
  MetadataNode& node = metadata_nodes_.emplace_back(simulation_, config_, agreement_checker_,
                                                    metadata_nodes_.size());
  node.SetMaxFeatureLevel(GetNewNodeLevel(config_, metadata_nodes_.front()));
  node.Start();
  return node;
}

Status SimulatedCluster::ReplaceMetadataNode(const MetadataNode& old_node,
                                             const MetadataNode& new_node) {
  const std::string fields = fmt::format("old_address: '{}' new_address: '{}'",
                                         old_node.GetAddress(), new_node.GetAddress());
  PETAL_RETURN_IF_ERROR(CallAdmin("replace_metadata_server", fields).status());
  std::ranges::replace(config_.cluster.metadata_addresses, old_node.GetAddress(),
                       new_node.GetAddress());
  return absl::OkStatus();
}

Status SimulatedCluster::WaitForMark(const std::string& name, Duration timeout) {
  const uint64_t& count = GetCoverageCounts()[name];
  const uint64_t start_count = count;
  if (simulation_.RunUntil([&] { return count != start_count; }, timeout)) return absl::OkStatus();
  return absl::DeadlineExceededError(
      fmt::format("{} was not reached within {} s", name, ToSeconds(timeout)));
}

void SimulatedCluster::SplitNetwork(const std::vector<const SimulatedNode*>& nodes) {
  std::array<std::vector<std::string>, 2> sides;
  for (const SimulatedNode* node : ListNodes()) {
    sides[std::ranges::count(nodes, node) != 0 ? 0 : 1].push_back(node->GetName());
  }
  simulation_.GetNetwork().Partition(sides[0], sides[1]);
}

void SimulatedCluster::PartitionFromMetadata(const SimulatedNode& node) {
  BlockMetadataLinks(node);
  if (config_.blocks_tunnels) simulation_.GetNetwork().BlockTunnels(node.GetName());
}

void SimulatedCluster::BlockMetadataLinks(const SimulatedNode& node) {
  for (const MetadataNode& peer : metadata_nodes_) {
    simulation_.GetNetwork().Partition({node.GetName()}, {peer.GetName()});
  }
}

Task<SimulatedCluster::AdminResult> SimulatedCluster::SendAdminRequest(pb::AdminRequest request) {
  const bool is_query = request.has_get_status() || request.has_list_disks() ||
                        request.has_show_disk() || request.has_list_servers();
  if (!is_query) spdlog::info("sending {}", request.ShortDebugString());
  history_.BeginAdminRequest(request);
  AdminResult result = co_await petal::CallAdmin(admin_process_, admin_process_.GetNetwork(),
                                                 config_.cluster, request, 24h);
  history_.EndAdminRequest(request, result.status());
  if (!is_query) spdlog::info("{}: {}", request.ShortDebugString(), result.status().ToString());
  co_return result;
}

SimulatedCluster::AdminResult SimulatedCluster::CallAdmin(const std::string& action,
                                                          const std::string& fields,
                                                          Duration timeout) {
  const auto result = std::make_shared<std::optional<AdminResult>>();
  admin_tasks_.Spawn(StoreResult(SendAdminRequest(MakeAdminRequest(action, fields)), result));
  if (simulation_.RunUntil([&] { return result->has_value(); }, timeout)) return **result;
  return absl::DeadlineExceededError(
      fmt::format("no answer to {} {{{}}} within {} s", action, fields, ToSeconds(timeout)));
}

Status SimulatedCluster::RunRequest(GatewayNode& gateway, const std::string& export_name,
                                    const DiskRequest& request, Duration timeout) {
  const auto result = std::make_shared<std::optional<Status>>();
  if (!gateway.SubmitRequest(export_name, request,
                             [result](const auto& status) { *result = status; })) {
    return absl::NotFoundError(export_name + " is not attached to " + gateway.GetName());
  }
  const RequestId id = history_.GetRequestCount();
  if (simulation_.RunUntil([&] { return result->has_value(); }, timeout)) return **result;
  return absl::DeadlineExceededError(
      fmt::format("no answer within {} s to {}", ToSeconds(timeout), history_.DescribeRequest(id)));
}

Status SimulatedCluster::WaitUntilHealthy(Duration timeout) {
  // The leader learns of a fault through heartbeats, so one answer may predate it.
  const Duration poll_interval = config_.cluster.timing.heartbeat_interval + 100ms;
  const Duration deadline = simulation_.GetElapsedTime() + timeout;
  Duration growth_time = simulation_.GetElapsedTime() + kFullClusterTimeout;
  for (bool was_healthy = false;; simulation_.RunFor(poll_interval)) {
    PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse response, CallAdmin("get_status", "", timeout));
    const bool is_healthy = IsHealthy(response.status());
    if (is_healthy && was_healthy) return absl::OkStatus();
    was_healthy = is_healthy;
    if (config_.grows_when_full && simulation_.GetElapsedTime() > growth_time && HasFullDevice()) {
      MarkCovered("operator: added a server to a full cluster");
      const auto asks_for_larger_devices = [](const std::string& problem) {
        return problem.find("Add larger devices") != std::string::npos;
      };
      AddStorageNode(
          std::ranges::any_of(response.status().problems(), asks_for_larger_devices) ? 2 : 1);
      growth_time = simulation_.GetElapsedTime() + kFullClusterTimeout;
    }
    if (simulation_.GetElapsedTime() > deadline) {
      return absl::DeadlineExceededError(fmt::format(
          "not healthy after {} s: {}", ToSeconds(timeout), response.status().ShortDebugString()));
    }
  }
}

bool SimulatedCluster::HasFullDevice() {
  const auto listing = CallAdmin("list_servers").value_or(pb::AdminResponse());
  return std::ranges::any_of(listing.servers(), [](const pb::ServerInfo& server) {
    return std::ranges::any_of(server.devices(), [](const pb::DeviceInfo& device) {
      return device.state() == "up" && device.used_bytes() * 100 >= device.capacity_bytes() * 94;
    });
  });
}

Status SimulatedCluster::CheckSafety() {
  for (const SimulatedNode* node : ListNodes()) PETAL_RETURN_IF_ERROR(node->GetStartError());
  PETAL_RETURN_IF_ERROR(agreement_checker_.GetViolation());
  PETAL_RETURN_IF_ERROR(history_.Check());
  PETAL_RETURN_IF_ERROR(durability_checker_.GetViolation());
  if (GetCoverageCounts().erase("metadata.invalid_transition") != 0) {
    return absl::InternalError("the leader chose a config that failed ValidateConfigTransition");
  }
  if (GetCoverageCounts().erase("scrub.mismatch") != 0) {
    return absl::DataLossError("the scrub found two intact copies of a block that differ");
  }
  return absl::OkStatus();
}

bool SimulatedCluster::IsHealthy(const pb::ClusterStatus& status) const {
  size_t drive_count = 0;
  for (const StorageNode& node : storage_nodes_) {
    if (node.IsRunning()) drive_count += node.CountUsedDrives();
  }
  const auto is_voter = [](const pb::MetadataServerInfo& server) {
    return server.state() == "leader" || server.state() == "follower";
  };
  const auto is_starting = [](const GatewayNode& node) {
    return node.IsRunning() && !node.IsReady();
  };
  return status.health() == "ok" && status.up_device_count() == drive_count &&
         std::ranges::count_if(status.metadata_servers(), is_voter) ==
             std::ranges::count_if(metadata_nodes_, &SimulatedNode::IsRunning) &&
         std::ranges::none_of(gateway_nodes_, is_starting);
}

}  // namespace petal
