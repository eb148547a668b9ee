#include "daemon/host_memory.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <string>
#include <thread>

#include "base/check.h"
#include "base/status.h"
#include "base/units.h"
#include "runtime/files.h"

namespace petal {
namespace {

// A segment begins with its name, kSegmentNamePrefix + "LAYOUT\nCONFIG_PATH", padded with zeros.
constexpr size_t kSegmentNameSize = 64 * kKiB;
constexpr std::string_view kSegmentNamePrefix = "petal host memory ";
// The top byte of every key, so that few segments of other programs are inspected.
constexpr key_t kSegmentKeyPrefix = 'p';
constexpr int kSegmentKeyHashBits = 24;
constexpr mode_t kSegmentMode = S_IRUSR | S_IWUSR;
constexpr Duration kSegmentDetachTimeout = 1s;
// Stopped local clusters must not use up the kernel's default of 4,096 segments.
constexpr size_t kMaxUnusedSegmentCount = 512;

using SegmentMapping = std::shared_ptr<uint8_t>;

// Returns null on failure.
SegmentMapping AttachSegment(int id, int flags) {
  void* address = shmat(id, nullptr, flags);
  if (reinterpret_cast<intptr_t>(address) == -1) return nullptr;
  return {static_cast<uint8_t*>(address), shmdt};
}

std::string_view GetSegmentName(const SegmentMapping& mapping) {
  const auto* text = reinterpret_cast<const char*>(mapping.get());
  return {text, strnlen(text, kSegmentNameSize)};
}

// Another user could forge the content of any other segment.
bool IsPrivateSegment(const shmid_ds& attributes) {
  return attributes.shm_perm.cuid == geteuid() && attributes.shm_perm.uid == geteuid() &&
         (attributes.shm_perm.mode & ACCESSPERMS) == kSegmentMode &&
         attributes.shm_segsz > kSegmentNameSize;
}

void RemoveOrphanedSegments() {
  shm_info usage{};
  const int last_index = shmctl(0, SHM_INFO, reinterpret_cast<shmid_ds*>(&usage));
  std::multimap<time_t, int> ids_by_open_time;
  for (int index = 0; index <= last_index; ++index) {
    shmid_ds attributes{};
    const int id = shmctl(index, SHM_STAT, &attributes);
    if (id < 0 || attributes.shm_perm.__key >> kSegmentKeyHashBits != kSegmentKeyPrefix ||
        !IsPrivateSegment(attributes) || attributes.shm_nattch != 0) {
      continue;
    }
    std::string name;
    if (const SegmentMapping mapping = AttachSegment(id, SHM_RDONLY))
      name = GetSegmentName(mapping);
    if (!name.starts_with(kSegmentNamePrefix)) continue;
    std::error_code error;
    if (std::filesystem::exists(name.substr(name.find('\n') + 1), error) || error) {
      ids_by_open_time.emplace(attributes.shm_ctime, id);
    } else {
      shmctl(id, IPC_RMID, nullptr);
    }
  }
  while (ids_by_open_time.size() > kMaxUnusedSegmentCount) {
    shmctl(ids_by_open_time.extract(ids_by_open_time.begin()).mapped(), IPC_RMID, nullptr);
  }
}

// Returns null unless segment `id` has `name` and `segment_size`, and no other process uses it. A
// killed process detaches only after it has released its pid file.
SegmentMapping AttachUnusedSegment(int id, const std::string& name, size_t segment_size) {
  SegmentMapping mapping = AttachSegment(id, 0);
  const Time deadline = std::chrono::steady_clock::now() + kSegmentDetachTimeout;
  shmid_ds attributes{};
  while (mapping != nullptr && shmctl(id, IPC_STAT, &attributes) == 0 &&
         IsPrivateSegment(attributes) && attributes.shm_segsz == segment_size &&
         GetSegmentName(mapping) == name) {
    // IPC_SET updates shm_ctime, the only time that an inspection leaves unchanged.
    if (attributes.shm_nattch == 1 && shmctl(id, IPC_SET, &attributes) == 0) return mapping;
    if (std::chrono::steady_clock::now() > deadline) break;
    std::this_thread::sleep_for(2ms);
  }
  return nullptr;
}

// Also sets `id`.
StatusOr<SegmentMapping> OpenSegment(key_t key, const std::string& name, size_t segment_size,
                                     int& id) {
  const std::string description = fmt::format("shared memory segment {:#x}", key);
  id = shmget(key, 0, 0);
  if (id >= 0) {
    if (SegmentMapping mapping = AttachUnusedSegment(id, name, segment_size)) {
      spdlog::info("host memory: reusing {}", description);
      return mapping;
    }
    shmctl(id, IPC_RMID, nullptr);
  }
  RemoveOrphanedSegments();
  id = shmget(key, segment_size, IPC_CREAT | IPC_EXCL | SHM_NORESERVE | kSegmentMode);
  if (id < 0) return MakeFileError("create", description);
  SegmentMapping mapping = AttachSegment(id, 0);
  if (mapping == nullptr) return MakeFileError("attach", description);
  std::copy_n(name.begin(), std::min(name.size(), kSegmentNameSize), mapping.get());
  spdlog::info("host memory: created {}", description);
  return mapping;
}

}  // namespace

StatusOr<HostMemory> HostMemory::Attach(int id, size_t size) {
  const SegmentMapping mapping = AttachSegment(id, 0);
  shmid_ds attributes{};
  if (mapping == nullptr || shmctl(id, IPC_STAT, &attributes) != 0 ||
      !IsPrivateSegment(attributes) || attributes.shm_segsz != kSegmentNameSize + size) {
    return absl::FailedPreconditionError(
        fmt::format("shared memory segment {} is not host memory of {} bytes", id, size));
  }
  return HostMemory(id, {mapping, mapping.get() + kSegmentNameSize}, size);
}

HostMemory HostMemory::Open(const std::filesystem::path& config_path, std::string_view layout,
                            size_t size) {
  std::error_code error;
  const std::string name =
      fmt::format("{}{}\n{}", kSegmentNamePrefix, layout,
                  std::filesystem::weakly_canonical(config_path, error).string());
  const auto hash = static_cast<key_t>(XXH3_64bits_withSeed(name.data(), name.size(), geteuid()) >>
                                       (64 - kSegmentKeyHashBits));
  int id = -1;
  const StatusOr<SegmentMapping> mapping = OpenSegment(
      kSegmentKeyPrefix << kSegmentKeyHashBits | hash, name, kSegmentNameSize + size, id);
  if (mapping.ok()) return {id, {*mapping, mapping->get() + kSegmentNameSize}, size};

  spdlog::warn("{}; a crash of this process will count as a reboot of its machine",
               GetMessage(mapping.status()));
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  PETAL_CHECK(address != MAP_FAILED);
  return {
      -1, {static_cast<uint8_t*>(address), [size](uint8_t* data) { munmap(data, size); }}, size};
}

}  // namespace petal
