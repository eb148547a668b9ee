#pragma once

#include "blockstore/block_store.h"
#include "blockstore/log/log_reader.h"
#include "blockstore/space/free_space_map.h"
#include "blockstore/store_state.h"

namespace petal::blockstore {

// See parity_table.h.
struct ParityTable {
  std::vector<Location> table_locations;
  std::vector<Location> parity_locations;

  uint64_t GetBlockCount() const { return table_locations.size() + parity_locations.size(); }
};

struct RecoveredStore {
  Superblock superblock;
  // Of damaged superblocks and log blocks.
  BlockRepairs repairs;
  CommitBlock last;                              // Durable.
  CommitMode commit_mode = CommitMode::kSingle;  // Of `last`.
  // The block of the last pair that is damaged, or that a power loss has left unwritten.
  BlockRepairs missing_commit_copy;
  // The slot after `last` holds the commit block of an incomplete batch.
  bool has_dropped_batch = false;
  // `last` continues its commit block with the intent log, and is durable only there.
  bool has_read_intent_log = false;
  // The blocks of those frames, which CommitRecovery writes.
  BlockRepairs frame_blocks;
  // Taken from `free_space` for the frames of this run.
  IntentRings intent_rings;
  LogLayout log_layout;
  ParityTable parity_table;
  // Of the unfinished parity stripe.
  StripeParity log_parity;
  // Empty unless the replay and an unfinished checkpoint both start in that stripe. It then covers
  // the blocks between them, because the checkpoint's parity records may cover earlier ones too.
  StripeParity checkpoint_prefix_parity;
  // The parity of the log from this position on may be outdated.
  uint64_t unconfirmed_parity_position = 0;
  // The blocks of Superblock::spare_parity_locations that are taken from `free_space`.
  uint64_t spare_parity_count = 0;
  StoreState state;
  FreeSpaceMap free_space;

  uint64_t CountDataBlocks() const {
    return superblock.block_count - superblock.GetFirstDataLocation() -
           superblock.CountInnerParityBlocks() - parity_table.GetBlockCount() - spare_parity_count;
  }
};

// Rebuilds the state from the device, and writes nothing. See BlockStore::Open and
// BlockStoreOptions.
Task<StatusOr<std::unique_ptr<RecoveredStore>>> RecoverStore(DeviceIo io,
                                                             const BlockStoreOptions& options);

// Makes the result of RecoverStore final on the device.
Task<Status> CommitRecovery(DeviceIo io, RecoveredStore& store);

}  // namespace petal::blockstore
