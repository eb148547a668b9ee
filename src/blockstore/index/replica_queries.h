#pragma once

// Questions about a whole replica that need no resident leaf.

#include "blockstore/block_store.h"
#include "blockstore/store_state.h"

namespace petal::blockstore {

// See the BlockStore methods of the same names.
BlockStore::RecordBounds FindRecordBounds(const Replica& replica);
std::vector<BlockRange> ListDamagedBlocks(const Replica& replica);

}  // namespace petal::blockstore
