#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "cli/commands.h"
#include "runtime/files.h"

int main(int argument_count, char** arguments) {
  // Standard output carries only results.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("petal"));
  petal::RaiseOpenFileLimit();
  petal::CommandLine command_line;
  petal::AddAllCommands(command_line);
  return command_line.Run(argument_count, arguments);
}
