#pragma once

#include "cli/command_line.h"

namespace petal {

// Registers `petal bench`.
void AddBenchCommand(CommandLine& command_line);

}  // namespace petal
