#include "daemon/device_files.h"

#include <fcntl.h>
#include <unistd.h>

#include "runtime/files.h"
#include "runtime/uring/uring_device.h"

namespace petal {
namespace {

// After this, a write to the file needs no update of the file system's metadata.
Status WriteZeros(const std::filesystem::path& path, uint64_t size) {
  PETAL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(path, O_WRONLY));
  const std::string zeros(4 * kMiB, '\0');
  for (uint64_t offset = 0; offset < size; offset += zeros.size()) {
    PETAL_RETURN_IF_ERROR(WriteAll(file, path, std::string_view(zeros).substr(0, size - offset)));
  }
  PETAL_RETURN_IF_ERROR(SyncPath(path));
  posix_fadvise(file.Get(), 0, 0, POSIX_FADV_DONTNEED);
  return absl::OkStatus();
}

}  // namespace

bool IsDeviceNodePath(const std::filesystem::path& path) {
  return path.native().starts_with("/dev/") && !path.native().starts_with("/dev/shm/");
}

StatusOr<bool> CreateMissingDeviceFile(const DeviceConfig& device, const DeviceFileConfig& files) {
  std::error_code error;
  if (files.size == 0 || IsDeviceNodePath(device.path) ||
      std::filesystem::exists(std::filesystem::symlink_status(device.path, error))) {
    return false;
  }
  const uint64_t size = files.size / kBlockSize * kBlockSize;
  PETAL_RETURN_IF_ERROR(CreateDirectories(device.path.parent_path()));
  PETAL_RETURN_IF_ERROR(
      CreateDeviceFile(device.path, size, files.allocation == FileAllocation::kSparse));
  if (files.allocation == FileAllocation::kPrewritten) {
    PETAL_RETURN_IF_ERROR(WriteZeros(device.path, size));
  }
  return true;
}

StatusOr<bool> HasDataFrom(const std::filesystem::path& path, uint64_t offset) {
  PETAL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(path, O_RDONLY));
  const std::string zeros(kMiB, '\0');
  std::string buffer = zeros;
  for (auto position = static_cast<off_t>(offset);;) {
    position = lseek(file.Get(), position, SEEK_DATA);
    if (position < 0 && errno == ENXIO) return false;
    if (position < 0) return MakeFileError("seek in", path);
    const ssize_t length = pread(file.Get(), buffer.data(), buffer.size(), position);
    if (length < 0) return MakeFileError("read", path);
    if (length == 0) return false;
    if (buffer != zeros) return true;
    position += length;
  }
}

}  // namespace petal
