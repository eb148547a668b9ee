#include "daemon/watermark_files.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "runtime/files.h"

namespace petal {

std::filesystem::path WatermarkFiles::GetPath(uint64_t instance, DiskId disk) const {
  return directory_ / fmt::format("{}-{}", instance, disk);
}

StatusOr<std::vector<pb::EarlierWatermarks>> WatermarkFiles::LoadArrays(
    const std::vector<uint64_t>& exited_instance_ids) {
  PETAL_RETURN_IF_ERROR(CreateDirectories(directory_));
  std::vector<pb::EarlierWatermarks> reports;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, error)) {
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(entry.path().filename().string(), '-');
    uint64_t instance = 0;
    DiskId disk = 0;
    if (!absl::SimpleAtoi(parts.first, &instance) || !absl::SimpleAtoi(parts.second, &disk))
      continue;
    PETAL_ASSIGN_OR_RETURN(const std::string content, ReadFile(entry.path()));
    std::vector<StoredWatermark> stored(content.size() / sizeof(StoredWatermark));
    std::copy_n(content.begin(), stored.size() * sizeof(StoredWatermark),
                reinterpret_cast<char*>(stored.data()));
    pb::EarlierWatermarks report;
    report.set_instance(instance);
    struct stat attributes {};
    if (stat(entry.path().c_str(), &attributes) != 0) return MakeFileError("inspect", entry.path());
    // A write sets both times. A restore that preserves the modification time makes them differ.
    const bool is_restored = attributes.st_mtim.tv_sec != attributes.st_ctim.tv_sec ||
                             attributes.st_mtim.tv_nsec != attributes.st_ctim.tv_nsec;
    const bool is_final = !is_restored && std::ranges::count(exited_instance_ids, instance) != 0;
    EncodeWatermarks(disk, stored, is_final, *report.mutable_watermarks());
    if (report.watermarks().empty()) {
      RemoveArray(instance, disk);
    } else {
      reports.push_back(std::move(report));
    }
  }
  if (error) {
    errno = error.value();
    return MakeFileError("list", directory_);
  }
  return reports;
}

StatusOr<WatermarkArray> WatermarkFiles::CreateArray(uint64_t instance, DiskId disk,
                                                     uint32_t segment_count) {
  const std::filesystem::path path = GetPath(instance, disk);
  const size_t size = segment_count * sizeof(StoredWatermark);
  PETAL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(path, O_RDWR | O_CREAT));
  PETAL_ASSIGN_OR_RETURN(const std::string content, ReadToEnd(file, path));
  // A store to a hole raises SIGBUS if the file system is full.
  PETAL_RETURN_IF_ERROR(
      WriteAll(file, path, std::string(size - std::min(size, content.size()), '\0')));
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.Get(), 0);
  if (address == MAP_FAILED) return MakeFileError("map", path);
  return WatermarkArray(static_cast<StoredWatermark*>(address),
                        [size](StoredWatermark* entries) { munmap(entries, size); });
}

void WatermarkFiles::RemoveArray(uint64_t instance, DiskId disk) {
  unlink(GetPath(instance, disk).c_str());
}

}  // namespace petal
