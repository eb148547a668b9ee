#include "cli/commands.h"

#include "cli/admin/admin_command.h"
#include "cli/bench_command.h"
#include "cli/credentials/credential_commands.h"
#include "cli/daemon_commands.h"
#include "cli/local/cluster_commands.h"

namespace petal {

void AddAllCommands(CommandLine& command_line) {
  command_line.GetRoot().set_version_flag("--version", "petal " PETAL_VERSION);
  AddClusterCommands(command_line);
  AddStatusCommands(command_line);
  AddTopCommand(command_line);
  AddDiskCommands(command_line);
  AddSnapshotCommands(command_line);
  AddServerCommands(command_line);
  AddMetadataServerCommands(command_line);
  AddCredentialCommands(command_line);
  AddBenchCommand(command_line);
  AddDaemonCommands(command_line);
}

}  // namespace petal
