#pragma once

#include "cli/command_line.h"

namespace petal {

// Registers `cluster up`, `start-node`, `add-servers` and `down`.
void AddClusterCommands(CommandLine& command_line);

// Adds `init` to the `cluster` group.
void AddClusterInitCommand(CommandLine& command_line, CLI::App& group);

}  // namespace petal
