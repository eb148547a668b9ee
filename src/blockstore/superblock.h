#pragma once

#include "blockstore/device_format.h"
#include "blockstore/device_io.h"

namespace petal::blockstore {

// Writes the superblocks and commit blocks of an empty store.
// See BlockStoreOptions::log_block_count.
Task<Status> FormatDevice(DeviceIo io, uint64_t log_block_count);

// Returns the superblock of a completely formatted store, and locates a copy that is damaged.
// Fails as BlockStore::Open does.
Task<StatusOr<Superblock>> LoadSuperblock(DeviceIo io, std::optional<Location>& damaged_location);

}  // namespace petal::blockstore
