#pragma once

// Read-only questions that compare the layers of an index.

#include "blockstore/block_store.h"
#include "blockstore/index/index_view.h"

namespace petal::blockstore {

// See the BlockStore methods of the same names.
BlockStore::ChangedExtents CompareLayers(const IndexView& index, Layer base_layer, Layer layer,
                                         BlockRange blocks);
BlockStore::SnapshotUsage MeasureSnapshots(const IndexView& index, std::span<const Layer> layers,
                                           BlockRange blocks);

}  // namespace petal::blockstore
