#include "daemon/pid_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cerrno>

namespace petal {

StatusOr<FileDescriptor> LockPidFile(const std::filesystem::path& path) {
  PETAL_ASSIGN_OR_RETURN(FileDescriptor file, OpenFile(path, O_WRONLY | O_CREAT));
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (fcntl(file.Get(), F_SETLK, &lock) != 0) {
    if (errno != EAGAIN && errno != EACCES) return MakeFileError("lock", path);
    return absl::AlreadyExistsError(
        fmt::format("the process named in {} is still running; stop it first", path.string()));
  }
  if (ftruncate(file.Get(), 0) != 0) return MakeFileError("truncate", path);
  PETAL_RETURN_IF_ERROR(WriteAll(file, path, fmt::format("{}\n", getpid())));
  return file;
}

StatusOr<pid_t> FindPidFileHolder(const std::filesystem::path& path) {
  const StatusOr<FileDescriptor> file = OpenFile(path, O_RDONLY);
  if (absl::IsNotFound(file.status())) return 0;
  PETAL_RETURN_IF_ERROR(file.status());
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (fcntl(file->Get(), F_GETLK, &lock) != 0) return MakeFileError("inspect", path);
  return lock.l_type == F_UNLCK ? 0 : lock.l_pid;
}

}  // namespace petal
