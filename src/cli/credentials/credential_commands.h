#pragma once

#include "cli/command_line.h"

namespace petal {

// Adds `petal credential`.
void AddCredentialCommands(CommandLine& command_line);

// Adds `init` to the `cluster` group.
void AddClusterInitCommand(CommandLine& command_line, CLI::App& group);

}  // namespace petal
