#pragma once

#include "blockstore/block_reader.h"
#include "blockstore/store_state.h"

namespace petal::blockstore {

// See BlockStore::ReadReplacedRecords.
void ReadReplacedRecords(BlockReader& reader, SegmentId segment, const Replica& replica,
                         std::vector<BlockRecord> damaged, BlockStore::RecordsCallback on_done);

}  // namespace petal::blockstore
