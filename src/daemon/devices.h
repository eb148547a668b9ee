#pragma once

#include <filesystem>
#include <optional>

#include "base/status.h"
#include "daemon/device_registry.h"
#include "daemon/host_counter_table.h"
#include "daemon/node_config.h"
#include "runtime/metered_device.h"
#include "runtime/task.h"
#include "runtime/uring/uring_loop.h"
#include "storage/storage_server.h"

namespace petal {

inline Duration GetOpenTimeout(const ClusterOptions& cluster) {
  return 5 * cluster.timing.device_timeout;
}

// Owns the buffers of a store that is being opened. Destruction waits for a hung device.
struct PendingStore {
  StoreUuidCheck check_uuid;
  // Why the device was left out.
  Status failure;
  bool is_regular_file = false;
  // This process has created the device's file, which therefore needs no check for data.
  bool is_new_file = false;
  // The file is being scanned for data, or its store waits for the other devices.
  bool is_timeout_suspended = false;
  std::optional<StatusOr<std::unique_ptr<BlockStore>>> result;
  TaskScope task;
  std::unique_ptr<MeteredDevice> device;
};

// Returns `pending.result`. Fails once the device has been silent for `timeout`, or its silences
// above `max_operation_time` total a multiple of `timeout`.
Task<StatusOr<std::unique_ptr<BlockStore>>> WaitForStore(EventLoop& loop, PendingStore& pending,
                                                         Duration timeout,
                                                         Duration max_operation_time);

// Opens the block store on `device`. Creates a missing file if so configured, and formats a regular
// file that holds only zeros. It fails if the device is missing, damaged, unreadable, or in use or
// silent for five times the device timeout. It also fails if the device holds other data, or the
// store of another device in `registry`.
Task<StatusOr<StorageDevice>> OpenStorageDevice(UringLoop& loop, const DeviceConfig& device,
                                                const StorageConfig& config,
                                                const ClusterOptions& cluster,
                                                DeviceRegistry& registry,
                                                HostCounterTable& host_counters,
                                                PendingStore& pending);

// Creates an empty block store at `path`. Unless `erase_data` is set, the device must be blank.
Task<Status> FormatStorageDevice(UringLoop& loop, std::filesystem::path path, bool erase_data);

}  // namespace petal
