#include "runtime/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>

#include "base/units.h"
#include "runtime/staged_file.h"

namespace petal {

Status MakeFileError(std::string_view operation, const std::filesystem::path& path) {
  const int error = errno;
  return {absl::ErrnoToStatusCode(error),
          fmt::format("cannot {} {}: {}", operation, path.string(), DescribeErrno(error))};
}

StatusOr<FileDescriptor> OpenFile(const std::filesystem::path& path, int flags) {
  const int descriptor = open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (descriptor < 0) return MakeFileError("open", path);
  return FileDescriptor(descriptor);
}

StatusOr<std::string> ReadToEnd(const FileDescriptor& file, const std::filesystem::path& path) {
  constexpr size_t kMaxFileSize = 16 * kMiB;
  std::string content;
  std::array<char, 4 * kKiB> buffer{};
  while (content.size() <= kMaxFileSize) {
    const ssize_t byte_count = read(file.Get(), buffer.data(), buffer.size());
    if (byte_count < 0) return MakeFileError("read", path);
    if (byte_count == 0) return content;
    content.append(buffer.data(), byte_count);
  }
  return absl::InvalidArgumentError(
      fmt::format("{} is larger than 16 MiB; check that the path is right", path.string()));
}

StatusOr<std::string> ReadFile(const std::filesystem::path& path) {
  PETAL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(path, O_RDONLY));
  return ReadToEnd(file, path);
}

Status WriteAll(const FileDescriptor& file, const std::filesystem::path& path,
                std::string_view content) {
  while (!content.empty()) {
    const ssize_t byte_count = write(file.Get(), content.data(), content.size());
    if (byte_count < 0) return MakeFileError("write", path);
    content.remove_prefix(byte_count);
  }
  return absl::OkStatus();
}

Status SyncPath(const std::filesystem::path& path) {
  PETAL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(path, O_RDONLY));
  return fsync(file.Get()) == 0 ? absl::OkStatus() : MakeFileError("synchronize", path);
}

Status WriteFile(const std::filesystem::path& path, std::string_view content) {
  PETAL_ASSIGN_OR_RETURN(StagedFile file, StagedFile::Create(path));
  PETAL_RETURN_IF_ERROR(WriteAll(file.GetDescriptor(), path, content));
  return file.Commit(/*overwrite=*/true);
}

Status CreateDirectories(const std::filesystem::path& path) {
  std::filesystem::path prefix;
  for (const std::filesystem::path& component : path) {
    prefix /= component;
    if (mkdir(prefix.c_str(), S_IRWXU) == 0) {
      PETAL_RETURN_IF_ERROR(SyncPath(prefix / ".."));
    } else if (errno != EEXIST) {
      return MakeFileError("create the directory", prefix);
    }
  }
  return absl::OkStatus();
}

void RaiseOpenFileLimit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace petal
