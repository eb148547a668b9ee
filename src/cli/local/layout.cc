#include "cli/local/layout.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "cli/credentials/authority.h"
#include "cli/local/metrics_targets.h"
#include "cli/local/ports.h"
#include "cli/usage_error.h"
#include "daemon/config.h"
#include "daemon/credential_files.h"
#include "daemon/node_config.h"
#include "runtime/files.h"

namespace petal {
namespace {

template <typename Config>
Status WriteNode(const Authority& authority, const LocalNode& node, const Config& config) {
  PETAL_RETURN_IF_ERROR(CreateDirectories(node.GetDirectory() / "data"));
  PETAL_RETURN_IF_ERROR(authority
                            .IssueToPath(GetRoleName(node.role), node.GetName(),
                                         GetNodeCredentialPath(node.GetConfigPath()))
                            .status());
  return WriteFile(node.GetConfigPath(), FormatNodeConfig(config));
}

std::string FormatLoopbackAddress(uint32_t port) { return TcpAddress{"127.0.0.1", port}.Format(); }

uint32_t CountClusterPorts(const ClusterShape& shape) {
  return shape.metadata_server_count + shape.server_count * shape.thread_count;
}

StatusOr<uint32_t> SelectBasePort(const ClusterShape& shape) {
  const uint32_t port_count = CountClusterPorts(shape) + shape.metadata_server_count +
                              shape.gateway_count + shape.server_count;
  if (shape.base_port == 0) return ChooseBasePort(port_count);
  if (shape.base_port + port_count - 1 <= kMaxPort) return shape.base_port;
  return MakeUsageError(
      fmt::format("the cluster needs {} ports, which do not fit above {}; use a lower --base-port",
                  port_count, shape.base_port));
}

Status WriteStorageNodes(const Authority& authority, const std::filesystem::path& directory,
                         const ClusterShape& shape, uint32_t first_port,
                         uint32_t first_metrics_port) {
  StorageConfig config;
  config.thread_count = shape.thread_count;
  config.rate_limit = shape.rate_limit;
  config.device_files = {
      .size = shape.device_size,
      .allocation = shape.prewrite ? FileAllocation::kPrewritten : FileAllocation::kSparse};
  for (uint32_t index = 0; index < shape.device_count; ++index) {
    config.devices.push_back({.label = fmt::format("data/device-{}", index)});
  }
  for (uint32_t index = 0; index < shape.server_count; ++index) {
    const LocalNode node{directory, pb::ROLE_STORAGE, index};
    config.name = node.GetName();
    config.address.port = first_port + index * shape.thread_count;
    config.metrics_address = FormatLoopbackAddress(first_metrics_port + index);
    if (shape.rack_count != 0) config.rack = fmt::format("rack-{}", index % shape.rack_count);
    PETAL_RETURN_IF_ERROR(WriteNode(authority, node, config));
  }
  return absl::OkStatus();
}

// Returns the first of `port_count` free ports above those of every storage server.
StatusOr<uint32_t> FindPortsForServers(const std::filesystem::path& directory,
                                       uint32_t port_count) {
  uint32_t port = 0;
  for (const LocalNode& node : SelectNodes(ListLocalNodes(directory), pb::ROLE_STORAGE)) {
    PETAL_ASSIGN_OR_RETURN(const StorageConfig config, LoadStorageConfig(node.GetConfigPath()));
    port = std::max(port, config.address.port + config.thread_count);
    const StatusOr<TcpAddress> metrics_address = ParseTcpAddress(config.metrics_address);
    if (metrics_address.ok()) port = std::max(port, metrics_address->port + 1);
  }
  return FindFreePorts(port, kMaxPort + 1, port_count);
}

// Assigns one port for each thread and one for the metrics, and returns the port after them.
uint32_t AssignPorts(StorageConfig& config, uint32_t first_port) {
  config.address.port = first_port;
  config.metrics_address = FormatLoopbackAddress(first_port + config.thread_count);
  return first_port + config.thread_count + 1;
}

}  // namespace

Status WriteClusterLayout(const std::filesystem::path& directory, const ClusterShape& shape) {
  if (shape.thread_count > shape.device_count) {
    return MakeUsageError(
        fmt::format("each thread needs a device; use --devices {} or more, or fewer --threads",
                    shape.thread_count));
  }
  if (shape.server_count != 0 && shape.server_count < shape.default_copy_count) {
    return MakeUsageError(
        fmt::format("--copies {0} needs --servers {0} or more", shape.default_copy_count));
  }
  PETAL_ASSIGN_OR_RETURN(uint32_t port, SelectBasePort(shape));
  uint32_t metrics_port = port + CountClusterPorts(shape);
  PETAL_ASSIGN_OR_RETURN(const Authority authority, Authority::Create(directory));
  ClusterOptions cluster{.cluster_id = GenerateClusterId(),
                         .timing = shape.timing,
                         .default_copy_count = shape.default_copy_count};
  for (uint32_t index = 0; index < shape.metadata_server_count; ++index) {
    MetadataConfig config{.data_directory = "data"};
    config.address.port = port++;
    config.metrics_address = FormatLoopbackAddress(metrics_port++);
    cluster.metadata_addresses.push_back(config.address.Format());
    PETAL_RETURN_IF_ERROR(WriteNode(authority, {directory, pb::ROLE_METADATA, index}, config));
  }
  for (uint32_t index = 0; index < shape.gateway_count; ++index) {
    const LocalNode node{directory, pb::ROLE_GATEWAY, index};
    PETAL_RETURN_IF_ERROR(
        WriteNode(authority, node,
                  GatewayConfig{.name = node.GetName(),
                                .runtime_directory = ".",
                                .metrics_address = FormatLoopbackAddress(metrics_port++)}));
  }
  PETAL_RETURN_IF_ERROR(WriteStorageNodes(authority, directory, shape, port, metrics_port));
  PETAL_RETURN_IF_ERROR(WriteMetricsTargets(directory));
  // This file marks the layout as complete.
  return WriteFile(GetClusterConfigPath(directory), FormatClusterConfig(cluster));
}

void RemoveClusterLayout(const std::filesystem::path& directory) {
  std::filesystem::remove(GetClusterConfigPath(directory));
  std::filesystem::remove(GetMetricsTargetsPath(directory));
  Authority::Remove(directory);
  for (const LocalNode& node : ListLocalNodes(directory)) {
    std::filesystem::remove_all(node.GetDirectory());
  }
}

StatusOr<std::vector<LocalNode>> AddServersToLayout(const std::filesystem::path& directory,
                                                    uint32_t count) {
  const std::vector<LocalNode> old_nodes = SelectNodes(ListLocalNodes(directory), pb::ROLE_STORAGE);
  if (old_nodes.empty()) {
    return absl::FailedPreconditionError(
        fmt::format("{} has no storage server whose settings to copy; create a new cluster",
                    directory.string()));
  }
  StorageConfig config;
  std::map<std::string, uint32_t> server_count_by_rack;
  for (const LocalNode& node : old_nodes) {
    PETAL_ASSIGN_OR_RETURN(config, LoadStorageConfig(node.GetConfigPath()));
    ++server_count_by_rack[config.rack];
  }
  PETAL_ASSIGN_OR_RETURN(uint32_t port,
                         FindPortsForServers(directory, count * (config.thread_count + 1)));

  PETAL_ASSIGN_OR_RETURN(const Authority authority, Authority::Open(directory));
  std::vector<LocalNode> nodes;
  for (uint32_t offset = 0; offset < count; ++offset) {
    nodes.push_back({directory, pb::ROLE_STORAGE, old_nodes.back().index + 1 + offset});
    auto& [rack, server_count] = *std::ranges::min_element(
        server_count_by_rack, {}, [](const auto& entry) { return entry.second; });
    ++server_count;
    config.rack = rack;
    config.name = nodes.back().GetName();
    port = AssignPorts(config, port);
    PETAL_RETURN_IF_ERROR(WriteNode(authority, nodes.back(), config));
  }
  PETAL_RETURN_IF_ERROR(WriteMetricsTargets(directory));
  return nodes;
}

Status MoveServerToFreePorts(const LocalNode& node) {
  PETAL_ASSIGN_OR_RETURN(StorageConfig config, LoadStorageConfig(node.GetConfigPath()));
  PETAL_ASSIGN_OR_RETURN(const uint32_t port,
                         FindPortsForServers(node.cluster_directory, config.thread_count + 1));
  AssignPorts(config, port);
  PETAL_RETURN_IF_ERROR(WriteFile(node.GetConfigPath(), FormatNodeConfig(config)));
  return WriteMetricsTargets(node.cluster_directory);
}

}  // namespace petal
