#include "cli/files.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <utility>

#include "base/units.h"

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
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.IsOpen()) return MakeFileError("create", path);
  absl::Cleanup remove_temporary_file = [&] { unlink(temporary_path.c_str()); };
  PETAL_RETURN_IF_ERROR(WriteAll(file, path, content));
  if (fsync(file.Get()) != 0) return MakeFileError("synchronize", path);
  if (rename(temporary_path.c_str(), path.c_str()) != 0) return MakeFileError("replace", path);
  std::move(remove_temporary_file).Cancel();
  return absl::OkStatus();
}

Status CreateDirectories(const std::filesystem::path& path) {
  std::filesystem::path prefix;
  for (const std::filesystem::path& component : path) {
    prefix /= component;
    if (mkdir(prefix.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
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
