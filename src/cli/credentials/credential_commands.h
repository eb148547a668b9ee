#pragma once

#include "cli/command_line.h"

namespace petal {

// Adds `petal credential`.
void AddCredentialCommands(CommandLine& command_line);

}  // namespace petal
