#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/status.h"
#include "runtime/device.h"
#include "runtime/uring/uring_loop.h"

namespace petal {

// Opens a file or block device with O_DIRECT and locks it exclusively. Fails with NotFound if
// `path` does not exist, and with FailedPrecondition if it is locked or mounted. It blocks for up
// to 1 s for the lock, which a killed process holds until its last write has finished.
// A file supports discards if it has a hole, or if `is_sparse` is set.
StatusOr<std::unique_ptr<Device>> OpenUringDevice(UringLoop& loop, const std::string& path,
                                                  bool is_sparse = false);

// Blocks until OpenUringDevice could lock `path`, and fails as that does after `timeout`. It may
// block for longer on a hung device. Thread-safe.
Status WaitForDeviceLock(const std::string& path, Duration timeout);

// Durably creates a file of `size` bytes that read as zeros, with mode 0600. Fails with
// AlreadyExists if `path` exists. After a crash the file is absent or complete. Blocks.
Status CreateDeviceFile(const std::string& path, uint64_t size, bool is_sparse = false);

}  // namespace petal
