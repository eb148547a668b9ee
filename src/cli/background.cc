#include "cli/background.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdlib>

#include "runtime/files.h"

namespace petal {

StatusOr<int> ContinueInBackground() {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) return MakeFileError("create", "a pipe");
  const FileDescriptor read_end(descriptors[0]);
  const pid_t child = fork();
  if (child < 0) return MakeFileError("create", "a process");
  if (child == 0) {
    setsid();
    // systemd waits for a main process to stop only if it is that process's parent.
    const pid_t grandchild = fork();
    if (grandchild < 0) return MakeFileError("create", "a process");
    if (grandchild != 0) _exit(EXIT_SUCCESS);
    return descriptors[1];
  }
  close(descriptors[1]);
  char byte = 0;
  _exit(read(read_end.Get(), &byte, 1) == 1 ? EXIT_SUCCESS : EXIT_FAILURE);
}

}  // namespace petal
