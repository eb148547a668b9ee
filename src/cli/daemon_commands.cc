#include "cli/daemon_commands.h"

#include <fmt/format.h>

#include "cli/background.h"
#include "cli/output.h"
#include "cli/recover_command.h"
#include "daemon/credential_files.h"
#include "daemon/devices.h"
#include "daemon/services.h"

namespace petal {
namespace {

CLI::App& AddDaemonCommand(CommandLine& command_line, const std::string& role,
                           const std::string& description,
                           decltype(&ConfigureStorageDaemon) configure,
                           decltype(configure) configure_successor = nullptr) {
  const auto options = std::make_shared<DaemonOptions>();
  const auto node_path = std::make_shared<std::string>(fmt::format("/etc/petal/{}.toml", role));
  CLI::App& command = *command_line.GetRoot().add_subcommand(role, description);
  command.group("Daemons");
  command.add_option("--node-config", *node_path, "This node's configuration file")
      ->type_name("FILE")
      ->capture_default_str();
  command.add_option("--pid-file", options->pid_path, "Write the process id here, and lock it")
      ->type_name("FILE");
  command.add_option("--ready-fd", options->ready_descriptor,
                     "Write a newline to this file descriptor once started");
  const auto takes_over = std::make_shared<bool>();
  const auto runs_in_background = std::make_shared<bool>();
  if (configure_successor != nullptr) {
    command.add_flag("--take-over", *takes_over,
                     "Replace the running process, without disconnecting its clients");
    command
        .add_flag("--background", *runs_in_background,
                  "Continue in a child process, and return once it has started")
        ->excludes("--ready-fd");
  }
  command_line.SetAction(command, [=](const GlobalOptions& global) -> Status {
    if (!std::filesystem::exists(*node_path)) {
      return absl::NotFoundError(fmt::format(
          "cannot find the node configuration file {}; give its path with --node-config",
          *node_path));
    }
    PETAL_ASSIGN_OR_RETURN(const ClusterOptions cluster,
                           global.LoadCluster(GetNodeCredentialPath(*node_path)));
    options->tls = cluster.tls;
    if (*runs_in_background) {
      PETAL_ASSIGN_OR_RETURN(options->ready_descriptor, ContinueInBackground());
    }
    PETAL_ASSIGN_OR_RETURN(const DaemonServices services,
                           (*takes_over ? configure_successor : configure)(cluster, *node_path));
    return RunDaemon(*options, services);
  });
  return command;
}

void AddFormatCommand(CommandLine& command_line, CLI::App& storage) {
  const auto path = std::make_shared<std::string>();
  const auto erase_data = std::make_shared<bool>();
  CLI::App& command = *storage.add_subcommand("format", "Create an empty block store on a device");
  command.add_option("DEVICE", *path, "A block device or an existing file")->required();
  command.add_flag("--erase-data", *erase_data, "Destroy the data that the device holds");
  command_line.SetAction(command, [=](const GlobalOptions& global) -> Status {
    PETAL_ASSIGN_OR_RETURN(const auto loop, UringLoop::Create());
    PETAL_RETURN_IF_ERROR(loop->RunTask(FormatStorageDevice(*loop, *path, *erase_data)));
    PrintResult(global.json, {{"device", *path}}, fmt::format("Formatted {}.\n", *path));
    return absl::OkStatus();
  });
}

}  // namespace

void AddDaemonCommands(CommandLine& command_line) {
  AddRecoverCommand(command_line,
                    AddDaemonCommand(command_line, "metadata", "Run a metadata server",
                                     &ConfigureMetadataDaemon));
  AddFormatCommand(command_line, AddDaemonCommand(command_line, "storage", "Run a storage server",
                                                  &ConfigureStorageDaemon));
  AddDaemonCommand(command_line, "gateway", "Run an NBD gateway", &ConfigureGatewayDaemon,
                   &ConfigureGatewaySuccessor);
}

}  // namespace petal
