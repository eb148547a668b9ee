#pragma once

#include <filesystem>
#include <optional>

#include "base/status.h"
#include "daemon/node_config.h"
#include "runtime/metered_device.h"
#include "runtime/task.h"
#include "runtime/uring/uring_loop.h"
#include "storage/storage_server.h"

namespace petal {

// Owns the buffers of a store that is being opened. Destruction waits for a hung device.
struct PendingStore {
  // Why the device was left out.
  Status failure;
  // This process has created the device's file, which therefore needs no check for data.
  bool is_new_file = false;
  std::optional<StatusOr<std::unique_ptr<BlockStore>>> result;
  TaskScope task;
  std::unique_ptr<MeteredDevice> device;
};

// Opens the block store on `device`. Creates a missing file if so configured, and formats a regular
// file that holds only zeros. A device that is missing, damaged, unreadable, or in use or silent
// for `timeout`, is logged and yields nothing, so that the server's other devices serve. An error
// is a configuration mistake: for example, the device holds other data.
Task<StatusOr<std::optional<StorageDevice>>> OpenStorageDevice(UringLoop& loop,
                                                               const DeviceConfig& device,
                                                               const StorageConfig& config,
                                                               Duration timeout,
                                                               PendingStore& pending);

// Creates an empty block store at `path`. Unless `erase_data` is set, the device must be blank.
Task<Status> FormatStorageDevice(UringLoop& loop, std::filesystem::path path, bool erase_data);

}  // namespace petal
