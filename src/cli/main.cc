#include "cli/commands.h"
#include "cli/files.h"

int main(int argument_count, char** arguments) {
  petal::RaiseOpenFileLimit();
  petal::CommandLine command_line;
  petal::AddAllCommands(command_line);
  return command_line.Run(argument_count, arguments);
}
