#include "cli/local/cluster_commands.h"

#include <fmt/format.h>

#include "base/parse.h"
#include "blockstore/device_format.h"
#include "cli/copies_option.h"
#include "cli/local/local_cluster.h"
#include "cli/output.h"
#include "cli/usage_error.h"

namespace petal {
namespace {

constexpr uint32_t kMaxNodeCount = 10000;

using ClusterAction = std::function<Status(const LocalCluster&, const GlobalOptions&)>;

CLI::App& AddClusterCommand(CommandLine& command_line, CLI::App& group, const std::string& name,
                            const std::string& description, const ClusterAction& action) {
  const auto directory = std::make_shared<std::string>();
  CLI::App& command = *group.add_subcommand(name, description);
  command.add_option("--dir", *directory, "The directory of the cluster's files")
      ->type_name("DIRECTORY")
      ->required();
  command_line.SetAction(command, [directory, action](const GlobalOptions& global) {
    const Duration timeout = global.is_timeout_explicit ? global.timeout : 60s;
    return action(LocalCluster(*directory, timeout), global);
  });
  return command;
}

template <typename Count>
CLI::Option* AddCountOption(CLI::App& command, const std::string& name, Count& count,
                            uint32_t minimum, uint32_t maximum, const std::string& description) {
  CLI::Option* option = command.add_option(name, count, description);
  option->check(CLI::Range(int64_t{minimum}, int64_t{maximum}).description(""))->type_name("N");
  return count == 0 ? option : option->capture_default_str();
}

void AddShapeOptions(CLI::App& command, ClusterShape& shape) {
  command.option_defaults()->group("Options for a new cluster");
  AddCountOption(command, "--servers", shape.server_count, 2, kMaxNodeCount,
                 "Storage servers (required)");
  AddCountOption(command, "--devices", shape.device_count, 1, 256, "Device files per server");
  AddSizeOption(command, "--device-size", shape.device_size, "The size of each sparse device file");
  command.add_option("--metadata-servers", shape.metadata_server_count, "Metadata servers")
      ->check(CLI::IsMember({1, 3, 5}))
      ->type_name("N")
      ->capture_default_str();
  AddCountOption(command, "--gateways", shape.gateway_count, 0, kMaxNodeCount, "NBD gateways");
  AddCountOption(command, "--base-port", shape.base_port, 1, 65535,
                 "The first of consecutive TCP ports (default: free ports)");
  AddCountOption(command, "--racks", shape.rack_count, 1, kMaxNodeCount,
                 "Spread the servers over this many failure domains");
  AddCopiesOption(
      command, [&shape](uint32_t count) { shape.default_copy_count = count; },
      "Copies of each block of a new disk (default: 2)");
  AddCountOption(command, "--threads", shape.thread_count, 1, 256, "Threads per storage server");
  AddCountOption(command, "--device-iops", shape.rate_limit.operations_per_second, 1, 100'000'000,
                 "Limit each device's operations per second");
  AddSizeOption(command, "--device-bandwidth", shape.rate_limit.bytes_per_second,
                "Limit each device's bytes per second");
  AddDurationOption(command, "--expulsion-timeout", shape.timing.expulsion_timeout,
                    "Re-mirror the data of a server that is down for this long");
  command.add_flag("--prewrite", shape.prewrite,
                   "Fill the device files with zeros first, for benchmarks");
}

Status StartCluster(const LocalCluster& cluster, const ClusterShape& shape, bool as_json) {
  const std::filesystem::path& directory = cluster.GetDirectory();
  if (shape.device_size < blockstore::kMinDeviceSize) {
    return MakeUsageError(
        fmt::format("--device-size of {} bytes is below the minimum of {}; add a unit, as in 4G",
                    shape.device_size, FormatSize(blockstore::kMinDeviceSize)));
  }
  if (shape.timing.expulsion_timeout == 0s) {
    return MakeUsageError("--expulsion-timeout must be above 0");
  }
  const bool is_new = !cluster.IsCreated() && shape.server_count != 0;
  PETAL_RETURN_IF_ERROR(is_new ? cluster.Create(shape) : cluster.Start());

  const std::vector<LocalNode> nodes = ListLocalNodes(directory);
  const std::string config_path = GetClusterConfigPath(directory);
  const size_t server_count = SelectNodes(nodes, pb::ROLE_STORAGE).size();
  Json document = {{"config", config_path}, {"created", is_new}};
  for (const LocalNode& node : nodes) document["nodes"].push_back(node.GetName());
  PrintResult(as_json, document,
              fmt::format("The {} is healthy, with {} storage servers. To use it:\n"
                          "  export PETAL_CONFIG={}\n",
                          is_new ? "new cluster" : "existing cluster, whose settings were kept,",
                          server_count, config_path));
  return absl::OkStatus();
}

Status AddServers(const LocalCluster& cluster, uint32_t count, const GlobalOptions& global) {
  PETAL_ASSIGN_OR_RETURN(const std::vector<LocalNode> nodes,
                         cluster.AddServers(count, global.request_id));
  std::vector<std::string> names(nodes.size());
  std::ranges::transform(nodes, names.begin(), &LocalNode::GetName);
  PrintResult(global.json, {{"nodes", names}}, fmt::format("Added {}.\n", fmt::join(names, ", ")));
  return absl::OkStatus();
}

}  // namespace

void AddClusterCommands(CommandLine& command_line) {
  CLI::App& group = *command_line.GetRoot().add_subcommand(
      "cluster", "Run a cluster on this machine, or set one up for several");
  AddClusterInitCommand(command_line, group);

  const auto shape = std::make_shared<ClusterShape>();
  CLI::App& up = AddClusterCommand(
      command_line, group, "up", "Create or restart a cluster, and wait until it is healthy",
      [shape](const LocalCluster& cluster, const GlobalOptions& global) {
        return StartCluster(cluster, *shape, global.json);
      });
  AddShapeOptions(up, *shape);

  const auto name = std::make_shared<std::string>();
  const auto disconnects_clients = std::make_shared<bool>();
  CLI::App& start_node = AddClusterCommand(
      command_line, group, "start-node", "Start one node, or replace its process if it is running",
      [name, disconnects_clients](const LocalCluster& cluster, const GlobalOptions& global) {
        PETAL_RETURN_IF_ERROR(cluster.RestartNode(*name, *disconnects_clients));
        PrintResult(global.json, {{"node", *name}}, fmt::format("Started {}.\n", *name));
        return absl::OkStatus();
      });
  start_node.add_option("NODE", *name, "Such as storage-0, metadata-1 or gateway-0")->required();
  start_node.add_flag("--disconnect", *disconnects_clients,
                      "Stop a running gateway first, instead of taking over its connections");

  const auto count = std::make_shared<uint32_t>();
  CLI::App& add_servers = AddClusterCommand(
      command_line, group, "add-servers", "Add storage servers, and wait until they have joined",
      [count](const LocalCluster& cluster, const GlobalOptions& global) {
        return AddServers(cluster, *count, global);
      });
  AddCountOption(add_servers, "--count", *count, 1, kMaxNodeCount, "How many")->required();

  AddClusterCommand(command_line, group, "down", "Stop every node, and keep the data",
                    [](const LocalCluster& cluster, const GlobalOptions& global) {
                      PETAL_RETURN_IF_ERROR(cluster.Stop());
                      PrintResult(global.json, Json::object(), "Stopped the cluster.\n");
                      return absl::OkStatus();
                    });
}

}  // namespace petal
