#pragma once

// A store that was formatted without parity blocks takes them from its data area. A chain of table
// blocks, which the superblock names, lists them. Versions up to 0.4.0 treat all of these as free
// space, so the table counts only while no other structure uses one of its blocks.

#include "blockstore/log/recovery.h"

namespace petal::blockstore {

// Sets `store.parity_table`, unless the store has no intact one.
Task<> LoadParityTable(DeviceIo io, RecoveredStore& store);

// Takes the blocks of `store.parity_table` from the free space, or clears it if it is outdated.
void ReserveParityTable(RecoveredStore& store);

// Allocates a table for a store without parity blocks. Every free location must be reusable.
// Returns false if the store needs none, or is nearly full.
bool AddParityTable(RecoveredStore& store);

Task<Status> WriteParityTable(DeviceIo io, const Superblock& superblock, const ParityTable& table);

// Takes the spare parity blocks that `store.superblock` names from the free space, or else others,
// unless the store is full. Returns whether it has changed the superblock.
bool ReserveSpareParity(RecoveredStore& store);

}  // namespace petal::blockstore
