#include "daemon/host_memory.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstring>
#include <string>

#include "base/status.h"
#include "base/units.h"
#include "runtime/files.h"

namespace petal {
namespace {

// A segment begins with its name, kSegmentNamePrefix + "LAYOUT\nCONFIG_PATH", padded with zeros.
// The padding ends with the hash of its cluster's ID, which is 0 in a segment of release 0.6.0.
constexpr size_t kSegmentNameSize = 64 * kKiB;
constexpr std::string_view kSegmentNamePrefix = "petal host memory ";
// The top byte of every key, by which `ipcs` tells the segments from most of other programs.
constexpr key_t kSegmentKeyPrefix = 'p';
constexpr int kSegmentKeyHashBits = 24;
constexpr mode_t kSegmentMode = S_IRUSR | S_IWUSR;
// A segment has the first of this many consecutive keys that was free.
constexpr uint64_t kSegmentKeyCount = 8;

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

uint64_t HashClusterId(std::string_view cluster_id) {
  return XXH3_64bits(cluster_id.data(), cluster_id.size()) | 1;
}

std::atomic<uint64_t>& GetClusterHash(const SegmentMapping& mapping) {
  return *(reinterpret_cast<std::atomic<uint64_t>*>(mapping.get() + kSegmentNameSize) - 1);
}

// Another user could forge the content of any other segment.
bool IsPrivateSegment(const shmid_ds& attributes) {
  return attributes.shm_perm.cuid == geteuid() && attributes.shm_perm.uid == geteuid() &&
         (attributes.shm_perm.mode & ACCESSPERMS) == kSegmentMode &&
         attributes.shm_segsz > kSegmentNameSize;
}

std::string DescribeSegment(key_t key) { return fmt::format("shared memory segment {:#x}", key); }

// Returns null unless segment `id` has `name` and `segment_size`.
StatusOr<SegmentMapping> AttachNamedSegment(int id, const std::string& name, size_t segment_size) {
  shmid_ds attributes{};
  if (shmctl(id, IPC_STAT, &attributes) != 0 || !IsPrivateSegment(attributes) ||
      attributes.shm_segsz != segment_size) {
    return SegmentMapping();
  }
  SegmentMapping mapping = AttachSegment(id, 0);
  // It may be this daemon's, which a new one must not replace.
  if (mapping == nullptr)
    return MakeFileError("attach", DescribeSegment(attributes.shm_perm.__key));
  if (GetSegmentName(mapping) != name) return SegmentMapping();
  // IPC_SET updates shm_ctime. A daemon of release 0.6.0 removes the oldest segments beyond 512.
  shmctl(id, IPC_SET, &attributes);
  return mapping;
}

// Returns null if no segment has `name`. Sets `id`, and `key` to that of the segment, or else to a
// free key or 0.
StatusOr<SegmentMapping> FindSegment(const std::string& name, size_t segment_size, int& id,
                                     key_t& key) {
  const uint64_t hash =
      XXH3_64bits_withSeed(name.data(), name.size(), geteuid()) >> (64 - kSegmentKeyHashBits);
  key_t free_key = 0;
  for (uint64_t index = 0; index < kSegmentKeyCount; ++index) {
    key = kSegmentKeyPrefix << kSegmentKeyHashBits |
          static_cast<key_t>((hash + index) % (uint64_t{1} << kSegmentKeyHashBits));
    id = shmget(key, 0, 0);
    if (id < 0 && free_key == 0) free_key = key;
    StatusOr<SegmentMapping> mapping = AttachNamedSegment(id, name, segment_size);
    if (!mapping.ok() || *mapping != nullptr) return mapping;
  }
  key = free_key;
  return SegmentMapping();
}

// Also sets `id`.
StatusOr<SegmentMapping> CreateSegment(const std::string& name, size_t segment_size, key_t free_key,
                                       int& id) {
  if (free_key == 0)
    return absl::ResourceExhaustedError("no key of a shared memory segment is free");
  const std::string description = DescribeSegment(free_key);
  id = shmget(free_key, segment_size, IPC_CREAT | IPC_EXCL | SHM_NORESERVE | kSegmentMode);
  if (id < 0 && (errno == ENOSPC || errno == EINVAL)) {
    return absl::ResourceExhaustedError(fmt::format(
        "cannot create {} of {} bytes for host memory: it exceeds kernel.shmmni, kernel.shmall or "
        "kernel.shmmax; raise that with sysctl, or remove the segments of deleted clusters with "
        "ipcrm",
        description, segment_size));
  }
  if (id < 0) return MakeFileError("create", description);
  SegmentMapping mapping = AttachSegment(id, 0);
  if (mapping == nullptr) {
    Status error = MakeFileError("attach", description);
    // It is empty, and without its name it would occupy a key for good.
    shmctl(id, IPC_RMID, nullptr);
    return error;
  }
  std::copy_n(name.begin(), std::min(name.size(), kSegmentNameSize), mapping.get());
  spdlog::info("host memory: created {}", description);
  return mapping;
}

// The first cluster at `config_path` uses the name without `cluster_id`, which release 0.6.0 also
// finds. Any other cluster leaves that segment unchanged. Also sets `id`.
StatusOr<SegmentMapping> OpenSegment(std::string_view cluster_id, const std::string& config_path,
                                     std::string_view layout, size_t segment_size, int& id) {
  const std::string cluster_name = fmt::format("{}{} {:x}\n{}", kSegmentNamePrefix, layout,
                                               HashClusterId(cluster_id), config_path);
  key_t key = 0;
  PETAL_ASSIGN_OR_RETURN(SegmentMapping mapping, FindSegment(cluster_name, segment_size, id, key));
  if (mapping == nullptr) {
    const key_t free_cluster_key = key;
    const std::string name = fmt::format("{}{}\n{}", kSegmentNamePrefix, layout, config_path);
    PETAL_ASSIGN_OR_RETURN(mapping, FindSegment(name, segment_size, id, key));
    if (mapping == nullptr) return CreateSegment(name, segment_size, key, id);
    const uint64_t cluster_hash = GetClusterHash(mapping);
    if (cluster_hash != 0 && cluster_hash != HashClusterId(cluster_id))
      return CreateSegment(cluster_name, segment_size, free_cluster_key, id);
  }
  spdlog::info("host memory: reusing shared memory segment {:#x}", key);
  return mapping;
}

}  // namespace

StatusOr<HostMemory> HostMemory::Attach(std::string_view cluster_id, int id, size_t size) {
  const SegmentMapping mapping = AttachSegment(id, 0);
  shmid_ds attributes{};
  if (mapping == nullptr || shmctl(id, IPC_STAT, &attributes) != 0 ||
      !IsPrivateSegment(attributes) || attributes.shm_segsz != kSegmentNameSize + size) {
    return absl::FailedPreconditionError(
        fmt::format("shared memory segment {} is not host memory of {} bytes", id, size));
  }
  // A process of release 0.6.0 ignores the hash.
  GetClusterHash(mapping) = HashClusterId(cluster_id);
  return HostMemory(id, {mapping, mapping.get() + kSegmentNameSize}, size);
}

bool HostMemory::IsShared() const {
  shmid_ds attributes{};
  return shmctl(id_, IPC_STAT, &attributes) != 0 || attributes.shm_nattch > 1;
}

StatusOr<HostMemory> HostMemory::Open(std::string_view cluster_id,
                                      const std::filesystem::path& config_path,
                                      std::string_view layout, size_t size) {
  std::error_code error;
  int id = -1;
  PETAL_ASSIGN_OR_RETURN(
      const SegmentMapping mapping,
      OpenSegment(cluster_id, std::filesystem::weakly_canonical(config_path, error), layout,
                  kSegmentNameSize + size, id));
  GetClusterHash(mapping) = HashClusterId(cluster_id);
  return HostMemory(id, {mapping, mapping.get() + kSegmentNameSize}, size);
}

}  // namespace petal
