#pragma once

#include <sys/types.h>

#include <filesystem>

#include "base/status.h"
#include "runtime/files.h"

namespace petal {

// Writes this process's id to `path`, and holds a POSIX record lock on it while the result is open.
// Fails if another process holds the lock.
StatusOr<FileDescriptor> LockPidFile(const std::filesystem::path& path);

// Returns the process that holds the lock, or 0 if none does. The kernel reports it, so a stale
// file that names a reused process id is harmless. The holder itself must not call this function.
StatusOr<pid_t> FindPidFileHolder(const std::filesystem::path& path);

}  // namespace petal
