#include "runtime/staged_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cerrno>
#include <cstdio>

namespace petal {
namespace {

std::string GetStagingPath(const std::filesystem::path& path) {
  return path.string() + ".petal-incomplete";
}

// Only the holder of this lock may rename or remove `path`. Returns false if another process holds
// it, or has done so since `file` was opened.
bool LockFileAtPath(const FileDescriptor& file, const std::string& path) {
  if (flock(file.Get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) return false;
  struct stat opened {};
  struct stat named {};
  return fstat(file.Get(), &opened) == 0 && lstat(path.c_str(), &named) == 0 &&
         opened.st_ino == named.st_ino;
}

}  // namespace

StatusOr<StagedFile> StagedFile::Create(const std::filesystem::path& path) {
  const std::string staging_path = GetStagingPath(path);
  // A stale file is not reused, because another user may have it open.
  const FileDescriptor stale_file(open(staging_path.c_str(), O_RDWR | O_NOFOLLOW | O_CLOEXEC));
  if (stale_file.IsOpen() && LockFileAtPath(stale_file, staging_path)) unlink(staging_path.c_str());
  FileDescriptor file(
      open(staging_path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.IsOpen() && errno != EEXIST) return MakeFileError("create", path);
  if (!file.IsOpen() || !LockFileAtPath(file, staging_path)) {
    return absl::FailedPreconditionError(fmt::format(
        "another process is creating {}; wait for it, or remove {}", path.string(), staging_path));
  }
  return StagedFile(path, std::move(file));
}

StagedFile::~StagedFile() {
  if (file_.IsOpen()) unlink(GetStagingPath(path_).c_str());
}

Status StagedFile::Commit(bool overwrite) {
  if (fsync(file_.Get()) != 0) return MakeFileError("synchronize", path_);
  const std::string staging_path = GetStagingPath(path_);
  if (renameat2(AT_FDCWD, staging_path.c_str(), AT_FDCWD, path_.c_str(),
                overwrite ? 0 : RENAME_NOREPLACE) != 0) {
    // NFS lacks RENAME_NOREPLACE.
    if (errno != EINVAL || link(staging_path.c_str(), path_.c_str()) != 0) {
      return MakeFileError("create", path_);
    }
    unlink(staging_path.c_str());
  }
  file_ = FileDescriptor();
  return SyncPath(path_.parent_path() / ".");
}

}  // namespace petal
