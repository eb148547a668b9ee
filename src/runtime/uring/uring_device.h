#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "base/status.h"
#include "runtime/device.h"
#include "runtime/uring/file_descriptor.h"
#include "runtime/uring/uring_loop.h"

namespace petal {

// Opens a file or block device with O_DIRECT and locks it exclusively. Fails with NotFound if
// `path` does not exist, and with FailedPrecondition if it is locked or mounted. It blocks for up
// to 1 s for the lock, which a killed process holds until its last write has finished.
// A file supports discards if it has a hole, or if `is_sparse` is set.
// The lock is released shortly after the device's destruction, by another thread.
StatusOr<std::unique_ptr<Device>> OpenUringDevice(UringLoop& loop, const std::string& path,
                                                  bool is_sparse = false);

// The two steps of OpenUringDevice. The first blocks, also on a hung device, and is thread-safe.
struct DeviceFile {
  // What RWF_DSYNC does.
  enum class SyncSupport { kUnreliable, kAddsFlush, kFast };
  enum class DiscardMethod { kNone, kPunchHole, kBlockDevice };

  std::string path;
  FileDescriptor descriptor;
  uint64_t size = 0;
  bool is_regular = false;
  bool is_in_memory = false;
  SyncSupport sync_support = SyncSupport::kUnreliable;
  DiscardMethod discard_method = DiscardMethod::kNone;
};
// `on_retry` runs between the attempts to lock the device. May be null.
StatusOr<DeviceFile> OpenDeviceFile(const std::string& path, bool is_sparse,
                                    const std::function<void()>& on_retry);
std::unique_ptr<Device> MakeUringDevice(UringLoop& loop, DeviceFile file);

// Blocks until OpenUringDevice could lock `path`, and fails as that does after `timeout`. It may
// block for longer on a hung device. Thread-safe.
Status WaitForDeviceLock(const std::string& path, Duration timeout);

// Durably creates a file of `size` bytes that read as zeros, with mode 0600. Fails with
// AlreadyExists if `path` exists. After a crash the file is absent or complete. Blocks.
Status CreateDeviceFile(const std::string& path, uint64_t size, bool is_sparse = false);

}  // namespace petal
