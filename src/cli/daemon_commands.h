#pragma once

#include "cli/command_line.h"

namespace petal {

// Registers `metadata`, `storage`, `storage format` and `gateway`.
void AddDaemonCommands(CommandLine& command_line);

}  // namespace petal
