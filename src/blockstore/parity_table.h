#pragma once

// A store that was formatted without parity blocks takes them from its data area. A chain of table
// blocks, which the superblock names, lists them. Versions up to 0.4.0 treat all of these as free
// space, so the table counts only while no other structure uses one of its blocks.

#include "blockstore/recovery.h"

namespace petal::blockstore {

// Sets `store.parity_table`, unless the store has no intact one.
Task<> LoadParityTable(DeviceIo io, RecoveredStore& store);

// Takes the blocks of `store.parity_table` from the free space, or clears it if it is outdated.
void ReserveParityTable(RecoveredStore& store);

// Gives a store without parity blocks a table, and the parity of its log. Every free location must
// be reusable. A store that is nearly full stays as it is.
Task<Status> AddParityTable(DeviceIo io, RecoveredStore& store);

}  // namespace petal::blockstore
