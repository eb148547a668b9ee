#pragma once

// Read-only questions about a BlockIndex.

#include "blockstore/block_index.h"
#include "blockstore/block_store.h"

namespace petal::blockstore {

// Calls `function(block, layer, entry)` for each record in `blocks`, ascending by (block, layer).
template <typename Function>
void VisitRecords(const BlockIndex& index, BlockRange blocks, Function function) {
  index.VisitPages(blocks, [&](const IndexPage& page, uint64_t first_block, const BlockMask& mask) {
    BlockMask records;
    for (const PageLayer& layer : page.GetLayers()) records = records | layer.GetRecordMask();
    (records & mask).ForEach([&](uint32_t offset) {
      for (const PageLayer& layer : page.GetLayers()) {
        if (auto entry = layer.Find(offset)) function(first_block + offset, layer.layer, *entry);
      }
    });
    return true;
  });
}

// Returns the record of `block` in exactly `layer`; a tombstone if there is none.
IndexEntry FindRecord(const BlockIndex& index, uint64_t block, Layer layer);
// Returns the highest of `layers` in which `block` has a kData or kDamaged record with `checksum`.
std::optional<Layer> FindChecksum(const BlockIndex& index, uint64_t block, LayerRange layers,
                                  uint32_t checksum);

// See the BlockStore methods of the same names.
BlockStore::RangeEnd FindRangeEnd(const BlockIndex& index, BlockRange blocks,
                                  uint64_t max_record_count);
std::vector<AllocatedExtent> GetExtents(const BlockIndex& index, const LayerSet& live_layers,
                                        Layer layer, BlockRange blocks);

uint64_t CountDataBlocks(const BlockIndex& index, BlockRange blocks, LayerRange layers);

// Returns an estimate, from above, of what BlockIndex::Zero adds to the index's encoded size.
uint64_t EstimateZeroGrowth(const BlockIndex& index, BlockRange blocks, Layer layer, bool has_gap);

}  // namespace petal::blockstore
