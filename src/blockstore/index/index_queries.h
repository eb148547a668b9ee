#pragma once

// Read-only questions about an index.

#include "blockstore/block_store.h"
#include "blockstore/index/index_view.h"

namespace petal::blockstore {

// As IndexView::VisitPages, but skips each run of pages in which `tombstones` selects nothing.
template <typename Function>
void VisitSelectedPages(const IndexView& index, BlockRange blocks, Tombstones tombstones,
                        Function function) {
  if (tombstones == Tombstones::kAll) return index.VisitPages(blocks, function);
  index.VisitRuns(blocks, [&](const IndexPage& page, BlockRange run_blocks) {
    const auto has_entries = [](const PageLayer& layer) { return !layer.entries.IsEmpty(); };
    if (std::ranges::none_of(page.GetLayers(), has_entries)) return true;
    return IndexView::VisitRunPages(page, run_blocks, function);
  });
}

// Calls `function(layer, entry)` for each selected record of one block of `page`, ascending.
template <typename Function>
void VisitBlockRecords(const IndexPage& page, uint32_t offset, Tombstones tombstones,
                       Function function) {
  bool is_above_data = false;
  for (const PageLayer& layer : page.GetLayers()) {
    const std::optional<IndexEntry> entry = layer.Find(offset);
    if (!entry) continue;
    const bool is_data = entry->GetKind() != RecordKind::kZero;
    if (is_data || is_above_data || tombstones == Tombstones::kAll) function(layer.layer, *entry);
    is_above_data = is_data;
  }
}

// Calls `function(block, layer, entry)` for each selected record in `blocks`, ascending by (block,
// layer).
template <typename Function>
void VisitRecords(const IndexView& index, BlockRange blocks, Function function,
                  Tombstones tombstones = Tombstones::kAll) {
  const auto visit_page = [&](const IndexPage& page, uint64_t first_block, const BlockMask& mask) {
    BlockMask records;
    for (const PageLayer& layer : page.GetLayers()) records = records | layer.GetRecordMask();
    (records & mask).ForEach([&](uint32_t offset) {
      VisitBlockRecords(page, offset, tombstones, [&](Layer layer, IndexEntry entry) {
        function(first_block + offset, layer, entry);
      });
    });
    return true;
  };
  VisitSelectedPages(index, blocks, tombstones, visit_page);
}

// Returns the record of `block` in exactly `layer`; a tombstone if there is none.
IndexEntry FindRecord(const IndexView& index, uint64_t block, Layer layer);
// Returns the highest of `layers` in which `block` has a kData or kDamaged record with `checksum`.
std::optional<Layer> FindChecksum(const IndexView& index, uint64_t block, LayerRange layers,
                                  uint32_t checksum);

// See the BlockStore methods of the same names.
BlockStore::RangeEnd FindRangeEnd(const IndexView& index, BlockRange blocks, Tombstones tombstones,
                                  uint64_t max_record_count);
BlockStore::RangeEnd FindLostRunEnd(const IndexView& index, BlockRange blocks);
std::vector<ZeroRun> ListZeroRuns(const IndexView& index, BlockRange blocks, size_t max_run_count);
std::vector<BlockRange> ListDamagedBlocks(const IndexView& index);
std::vector<AllocatedExtent> GetExtents(const IndexView& index, const LayerSet& live_layers,
                                        Layer layer, BlockRange blocks, Layer head_layer);

uint64_t CountDataBlocks(const IndexView& index, BlockRange blocks, LayerRange layers);

// Returns an estimate, from above, of what BlockIndex::Zero adds to the index's encoded size.
uint64_t EstimateZeroGrowth(const IndexView& index, BlockRange blocks, Layer layer, bool has_gap);

}  // namespace petal::blockstore
