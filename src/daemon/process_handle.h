#pragma once

#include <sys/types.h>

#include "base/status.h"
#include "base/units.h"
#include "runtime/uring/file_descriptor.h"

namespace petal {

// Returns false if `file` is not readable by `deadline`, a time of the steady clock.
bool WaitUntilReadable(const FileDescriptor& file, Time deadline);

// Holds a pidfd, so a signal never reaches a later process with the same id.
class ProcessHandle {
 public:
  // Fails with NotFound if there is no such process.
  static StatusOr<ProcessHandle> Open(pid_t pid);

  explicit ProcessHandle(FileDescriptor pidfd) : pidfd_(std::move(pidfd)) {}

  const FileDescriptor& GetFile() const { return pidfd_; }
  void SendSignal(int signal_number) const;

  // Returns false if it still runs at `deadline`.
  bool WaitForExit(Time deadline) const { return WaitUntilReadable(pidfd_, deadline); }

 private:
  FileDescriptor pidfd_;
};

}  // namespace petal
