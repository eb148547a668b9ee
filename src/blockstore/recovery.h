#pragma once

#include "blockstore/free_space_map.h"
#include "blockstore/log_reader.h"
#include "blockstore/store_state.h"

namespace petal::blockstore {

struct RecoveredStore {
  Superblock superblock;
  CommitBlock last;  // Durable.
  LogLayout log_layout;
  StoreState state;
  FreeSpaceMap free_space;
};

// Rebuilds the state from the device. See BlockStore::Open and BlockStoreOptions.
Task<StatusOr<std::unique_ptr<RecoveredStore>>> RecoverStore(DeviceIo io,
                                                             uint64_t log_bytes_per_thread);

}  // namespace petal::blockstore
