#pragma once

#include "cli/command_line.h"

namespace petal {

// Adds `recover` to the command that runs a metadata server.
void AddRecoverCommand(CommandLine& command_line, CLI::App& metadata);

}  // namespace petal
