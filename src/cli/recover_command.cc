#include "cli/recover_command.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "cli/output.h"
#include "daemon/credential_files.h"
#include "daemon/metadata_service.h"
#include "runtime/files.h"

namespace petal {
namespace {

struct RecoverArguments {
  std::string node_path = "/etc/petal/metadata.toml";
  std::string backup_path;
  bool accepts_data_loss = false;
  StatedLayout layout;
};

Status RunRecovery(const GlobalOptions& global, const RecoverArguments& arguments) {
  spdlog::set_level(spdlog::level::warn);
  RecoveryOptions options{.timeout = global.timeout,
                          .accepts_data_loss = arguments.accepts_data_loss,
                          .layout = arguments.layout};
  if (!arguments.backup_path.empty()) {
    PETAL_ASSIGN_OR_RETURN(options.backup, ReadFile(arguments.backup_path));
  }
  PETAL_ASSIGN_OR_RETURN(const ClusterOptions cluster,
                         global.LoadCluster(GetNodeCredentialPath(arguments.node_path)));
  PETAL_ASSIGN_OR_RETURN(const RecoverySummary summary,
                         RecoverMetadataServer(cluster, arguments.node_path, options));
  std::string warnings;
  for (const std::string& warning : summary.warnings)
    warnings += fmt::format("Warning: {}.\n", warning);
  PrintResult(
      global.json,
      {{"source_epoch", summary.source_epoch},
       {"device_count", summary.store_count},
       {"disk_count", summary.disk_count},
       {"warnings", summary.warnings}},
      warnings + fmt::format("Recovered {} disks on {} devices from epoch {}.\nStart this metadata "
                             "server, and start the others with empty data directories.\n",
                             summary.disk_count, summary.store_count, summary.source_epoch));
  return absl::OkStatus();
}

}  // namespace

void AddRecoverCommand(CommandLine& command_line, CLI::App& metadata) {
  const auto arguments = std::make_shared<RecoverArguments>();
  CLI::App& command = *metadata.add_subcommand(
      "recover", "Start a new group from this stopped server, after the majority's data is lost");
  command.add_option("--node-config", arguments->node_path, "This node's configuration file")
      ->type_name("FILE")
      ->capture_default_str();
  command
      .add_option("--backup", arguments->backup_path, "A file from `petal metadata-server backup`")
      ->check(CLI::ExistingFile);
  command.add_flag("--accept-data-loss", arguments->accepts_data_loss,
                   "Remove the devices that do not answer within --timeout from the cluster");
  command
      .add_option("--device-count", arguments->layout.device_count,
                  "The number of devices in the cluster, if they ran 0.3.0")
      ->type_name("COUNT")
      ->check(CLI::PositiveNumber);
  command
      .add_option("--slots", arguments->layout.slot_counts,
                  "The slot count of a disk of 0.3.0 that has no record; repeatable")
      ->type_name("DISK_ID COUNT");
  command
      .add_option("--trust", arguments->layout.trusted_servers,
                  "Storage servers whose devices of 0.3.0 or 0.4.0 have the history of the others")
      ->type_name("NODE");
  command_line.SetAction(
      command, [=](const GlobalOptions& global) { return RunRecovery(global, *arguments); });
}

}  // namespace petal
