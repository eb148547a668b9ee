#pragma once

#include <filesystem>

#include "base/status.h"
#include "daemon/node_config.h"

namespace petal {

// Whether the normalized absolute `path` can only name a device node. If it is missing, the device
// has failed. A file in its place would be in memory, and lose acknowledged writes at a reboot.
bool IsDeviceNodePath(const std::filesystem::path& path);

// Creates the file of `device` if it is missing and `files.size` is set, and returns whether it
// did. Blocks.
StatusOr<bool> CreateMissingDeviceFile(const DeviceConfig& device, const DeviceFileConfig& files);

// Returns whether the regular file at `path` has a non-zero byte from `offset` on. Blocks.
StatusOr<bool> HasDataFrom(const std::filesystem::path& path, uint64_t offset);

}  // namespace petal
