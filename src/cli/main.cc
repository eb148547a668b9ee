#include <fcntl.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "cli/commands.h"
#include "runtime/files.h"

namespace {

// Otherwise a device could be opened as a closed standard stream, and receive the log. Reads and
// writes of an O_PATH descriptor still fail, so an export to a closed stream does too.
void OpenStandardDescriptors() {
  int descriptor = 0;
  while (descriptor >= 0 && descriptor <= STDERR_FILENO) descriptor = open("/dev/null", O_PATH);
  if (descriptor >= 0) close(descriptor);
}

}  // namespace

int main(int argument_count, char** arguments) {
  OpenStandardDescriptors();
  // Standard output carries only results.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("petal"));
  petal::RaiseOpenFileLimit();
  petal::CommandLine command_line;
  petal::AddAllCommands(command_line);
  return command_line.Run(argument_count, arguments);
}
