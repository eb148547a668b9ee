#pragma once

// Read-only questions that compare the layers of a BlockIndex.

#include "blockstore/block_store.h"
#include "blockstore/index/block_index.h"

namespace petal::blockstore {

// See the BlockStore methods of the same names.
BlockStore::ChangedExtents CompareLayers(const BlockIndex& index, Layer base_layer, Layer layer,
                                         BlockRange blocks);
BlockStore::SnapshotUsage MeasureSnapshots(const BlockIndex& index, std::span<const Layer> layers,
                                           uint64_t first_block);

}  // namespace petal::blockstore
