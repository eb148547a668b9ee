#include "cli/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <system_error>

#include "base/units.h"

namespace petal {

ScopedFile::~ScopedFile() {
  if (descriptor_ >= 0) close(descriptor_);
}

Status MakeFileError(std::string_view operation, const std::filesystem::path& path) {
  const int error = errno;
  return {absl::ErrnoToStatusCode(error), fmt::format("cannot {} {}: {}", operation, path.string(),
                                                      std::generic_category().message(error))};
}

StatusOr<ScopedFile> OpenFile(const std::filesystem::path& path, int flags) {
  const int descriptor = open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (descriptor < 0) return MakeFileError("open", path);
  return ScopedFile(descriptor);
}

StatusOr<std::string> ReadToEnd(const ScopedFile& file, const std::filesystem::path& path) {
  constexpr size_t kMaxFileSize = 16 * kMiB;
  std::string content;
  std::array<char, 4 * kKiB> buffer{};
  while (content.size() <= kMaxFileSize) {
    const ssize_t byte_count = read(file.GetDescriptor(), buffer.data(), buffer.size());
    if (byte_count < 0) return MakeFileError("read", path);
    if (byte_count == 0) return content;
    content.append(buffer.data(), byte_count);
  }
  return absl::InvalidArgumentError(
      fmt::format("{} is larger than 16 MiB; check that the path is right", path.string()));
}

StatusOr<std::string> ReadFile(const std::filesystem::path& path) {
  PETAL_ASSIGN_OR_RETURN(const ScopedFile file, OpenFile(path, O_RDONLY));
  return ReadToEnd(file, path);
}

Status WriteFile(const std::filesystem::path& path, std::string_view content) {
  const std::filesystem::path temporary_path = path.string() + ".new";
  PETAL_ASSIGN_OR_RETURN(const ScopedFile file,
                         OpenFile(temporary_path, O_WRONLY | O_CREAT | O_TRUNC));
  while (!content.empty()) {
    const ssize_t byte_count = write(file.GetDescriptor(), content.data(), content.size());
    if (byte_count < 0) return MakeFileError("write", temporary_path);
    content.remove_prefix(byte_count);
  }
  if (rename(temporary_path.c_str(), path.c_str()) != 0) return MakeFileError("replace", path);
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

}  // namespace petal
