#include <fmt/format.h>

#include "cli/copies_option.h"
#include "cli/credentials/authority.h"
#include "cli/local/cluster_commands.h"
#include "cli/local/node.h"
#include "cli/output.h"
#include "cli/usage_error.h"
#include "daemon/config.h"
#include "runtime/files.h"

namespace petal {
namespace {

struct InitOptions {
  std::string directory;
  std::vector<std::string> metadata_addresses;
  uint32_t default_copy_count = kMinCopyCount;
};

Status InitializeCluster(const GlobalOptions& global, const InitOptions& options) {
  PETAL_RETURN_IF_ERROR(CheckMetadataAddresses(options.metadata_addresses));
  // The count cannot be changed later, and an even one tolerates no more failures than one less.
  const size_t count = options.metadata_addresses.size();
  if (count != 1 && count != 3 && count != 5) {
    return MakeUsageError(
        fmt::format("--metadata-servers lists {} addresses; give 1, 3 or 5", count));
  }
  const std::filesystem::path directory = std::filesystem::absolute(options.directory);
  const std::string config_path = GetClusterConfigPath(directory);
  if (std::filesystem::exists(config_path)) {
    return absl::AlreadyExistsError(config_path + " already exists; use another --dir");
  }
  PETAL_RETURN_IF_ERROR(CreateDirectories(directory));
  PETAL_RETURN_IF_ERROR(Authority::Create(directory).status());
  const ClusterOptions cluster{.cluster_id = GenerateClusterId(),
                               .metadata_addresses = options.metadata_addresses,
                               .default_copy_count = options.default_copy_count};
  PETAL_RETURN_IF_ERROR(WriteFile(config_path, FormatClusterConfig(cluster)));
  PrintResult(
      global.json, {{"config", config_path}, {"cluster_id", cluster.cluster_id}},
      fmt::format("Created the cluster's configuration and keys. Keep {} private, and back it up.\n"
                  "Each node needs a copy of petal.toml and a credential of its own:\n"
                  "  export PETAL_CONFIG={}\n"
                  "  petal credential issue ROLE NAME --output FILE\n",
                  directory.string(), config_path));
  return absl::OkStatus();
}

}  // namespace

void AddClusterInitCommand(CommandLine& command_line, CLI::App& group) {
  const auto options = std::make_shared<InitOptions>();
  CLI::App& command = *group.add_subcommand(
      "init", "Create petal.toml and the keys of a cluster on separate machines");
  command.add_option("--dir", options->directory, "The directory for the new files")
      ->type_name("DIRECTORY")
      ->required();
  command.add_option("--metadata-servers", options->metadata_addresses, "Their addresses")
      ->type_name("HOST:PORT,...")
      ->delimiter(',')
      ->required();
  AddCopiesOption(
      command, [options](uint32_t count) { options->default_copy_count = count; },
      "Copies of each block of a new disk (default: 2)");
  command_line.SetAction(command, [options](const GlobalOptions& global) {
    return InitializeCluster(global, *options);
  });
}

}  // namespace petal
