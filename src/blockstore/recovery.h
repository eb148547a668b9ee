#pragma once

#include "blockstore/block_allocator.h"
#include "blockstore/log_reader.h"
#include "blockstore/store_state.h"

namespace petal::blockstore {

struct RecoveredStore {
  explicit RecoveredStore(const Superblock& loaded)
      : superblock(loaded), allocator(loaded.GetFirstDataLocation(), loaded.block_count) {}

  Superblock superblock;
  CommitBlock last;  // Durable.
  StoreState state;
  BlockAllocator allocator;
};

// Rebuilds the state from the device. See BlockStore::Open.
Task<StatusOr<std::unique_ptr<RecoveredStore>>> RecoverStore(DeviceIo io);

}  // namespace petal::blockstore
