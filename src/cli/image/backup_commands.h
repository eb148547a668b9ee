#pragma once

#include <string>

#include "cli/command_line.h"

namespace petal {

// Registers `snapshot diff` and `snapshot rollback`.
void AddBackupCommands(CommandLine& command_line, CLI::App& snapshot_group);

// `disk export NAME PATH --since BASE` and `disk import PATH NAME --incremental`, with their
// output.
Status RunIncrementalExport(const GlobalOptions& global, const std::string& name,
                            const std::string& base, const std::string& path, bool overwrite);
Status RunIncrementalImport(const GlobalOptions& global, const std::string& path,
                            const std::string& name);

}  // namespace petal
