#pragma once

#include <filesystem>
#include <memory>
#include <string_view>

#include "base/bytes.h"
#include "base/status.h"

namespace petal {

// Memory that outlives a daemon's process, but not the kernel, and that no file operation can
// revert: a System V shared memory segment. Its content therefore proves what the daemon's earlier
// processes have acknowledged since the machine booted.
class HostMemory {
 public:
  // Returns `size` bytes for the daemon of `cluster_id` whose node configuration is at
  // `config_path`. They hold what its earlier processes left, if those passed the same arguments,
  // and otherwise zeros. A killed process may still have them attached. Fails if the kernel refuses
  // a segment. Removes no segment, because any stopped daemon may return: its configuration file
  // may be absent only during a restore, or only in this mount namespace.
  static StatusOr<HostMemory> Open(std::string_view cluster_id,
                                   const std::filesystem::path& config_path,
                                   std::string_view layout, size_t size);

  // Shares the memory of a running process of `cluster_id`, whose GetId has returned `id`.
  static StatusOr<HostMemory> Attach(std::string_view cluster_id, int id, size_t size);

  int GetId() const { return id_; }
  // Returns whether another process has the memory attached.
  bool IsShared() const;
  // Aligned to a page, and valid until the last copy of this object is destroyed.
  MutableByteSpan GetBytes() const { return {data_.get(), size_}; }

 private:
  HostMemory(int id, std::shared_ptr<uint8_t> data, size_t size)
      : id_(id), data_(std::move(data)), size_(size) {}

  int id_;
  std::shared_ptr<uint8_t> data_;
  size_t size_;
};

}  // namespace petal
