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
  // Returns `size` bytes for the daemon whose node configuration is at `config_path`. They hold
  // what its last process left, if that has exited and passed the same `layout` and `size`.
  // Otherwise they are zeros. If the kernel refuses a segment, logs a warning and returns private
  // memory. Removes the unused segments of configuration files that no longer exist, and the
  // oldest unused ones beyond 512.
  static HostMemory Open(const std::filesystem::path& config_path, std::string_view layout,
                         size_t size);

  // Shares the memory of a running process, whose GetId has returned `id`.
  static StatusOr<HostMemory> Attach(int id, size_t size);

  // -1 for private memory.
  int GetId() const { return id_; }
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
