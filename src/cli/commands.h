#pragma once

#include "cli/command_line.h"

namespace petal {

// Registers every command of the petal executable.
void AddAllCommands(CommandLine& command_line);

}  // namespace petal
