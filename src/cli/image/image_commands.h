#pragma once

#include "cli/command_line.h"

namespace petal {

// Adds `import` and `export` to the command group `disk`.
void AddImageCommands(CommandLine& command_line, CLI::App& disk_group);

}  // namespace petal
