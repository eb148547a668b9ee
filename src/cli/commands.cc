#include "cli/commands.h"

namespace petal {

void AddAllCommands(CommandLine& command_line) {
  command_line.GetRoot().set_version_flag("--version", "petal " PETAL_VERSION);
}

}  // namespace petal
