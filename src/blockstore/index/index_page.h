#pragma once

#include <optional>
#include <vector>

#include "blockstore/index/block_mask.h"
#include "blockstore/index/entry_array.h"
#include "blockstore/space/free_queue.h"

namespace petal::blockstore {

inline constexpr uint64_t kPageBlockCount = BlockMask::kSize;
static_assert(kPageBlockCount == EntryArray::kMaxSize);

// The records of one layer within one page. A tombstone takes a bit, and other records 8 bytes.
struct PageLayer {
  Layer layer = 0;
  uint32_t data_block_count = 0;
  BlockMask stored;  // The records other than tombstones.
  BlockMask tombstones;
  EntryArray entries;  // One for each member of `stored`, ascending.

  BlockMask GetRecordMask() const { return stored | tombstones; }
  // Returns the number of entries below `offset`.
  uint32_t GetEntryIndex(uint32_t offset) const {
    return entries.GetSize() == kPageBlockCount ? offset : stored.CountBelow(offset);
  }
  std::optional<IndexEntry> Find(uint32_t offset) const;
  // Returns the records of `kind`, which is neither kData nor kZero.
  BlockMask SelectRecords(RecordKind kind) const;
  uint32_t GetEncodedSize() const;
};

// The records of kPageBlockCount consecutive blocks, in all layers. Mutators pass the entries that
// they remove to `freed`.
class IndexPage {
 public:
  bool IsEmpty() const { return layers_.empty(); }
  // Ascending; none is empty.
  const std::vector<PageLayer>& GetLayers() const { return layers_; }
  uint32_t GetDataBlockCount() const { return data_block_count_; }
  // The size of Encode's output, less the 4 bytes of its layer count.
  uint32_t GetEncodedSize() const { return encoded_size_; }

  // Returns the record with the highest layer at or below `layer`; a tombstone if there is none.
  IndexEntry FindVisible(uint32_t offset, Layer layer) const;
  // Returns the blocks for which the highest record below `layer` is not a tombstone.
  BlockMask GetStoredBelow(Layer layer) const;

  // Replaces the record in `layer`, and returns the former one; a tombstone if there was none.
  IndexEntry Put(uint32_t offset, Layer layer, IndexEntry entry);
  // Adds records of consecutive blocks that have none in `layer`. `entries` holds no tombstone.
  void PutEntries(uint32_t first_offset, Layer layer, ByteSpan entries);
  // Requires that the blocks in `mask` have no data in `layer`.
  void PutLostRecords(const BlockMask& mask, Layer layer, uint32_t version_bound);
  // Stores `records`, which have one layer, in order, and erases the records that they hide.
  void Write(std::span<const IndexRecord> records, const LayerSet& live_layers, FreeQueue& freed);
  void PutTombstones(const BlockMask& mask, Layer layer, FreeQueue& freed);
  void Erase(const BlockMask& mask, LayerRange layers, FreeQueue& freed);
  void Clear(FreeQueue& freed);

  // Erases the records in `mask` that no live layer sees. Those that are separated from
  // `changed_layer` by a live layer below it are left out, so that snapshots cost a write nothing.
  void EraseHidden(const BlockMask& mask, const LayerSet& live_layers, Layer changed_layer,
                   FreeQueue& freed);

  // Merges the page layers below the head that share a layer group into the lowest of them. Unless
  // `has_gap`, also erases the tombstones that hide no data. Requires that no record is hidden.
  void Compact(const LayerSet& live_layers, bool has_gap);
  // Returns whether Compact would change the page.
  bool IsCompactable(const LayerSet& live_layers, bool has_gap) const;

  void Encode(ByteVector& output) const;
  // Returns nullopt if the bytes are not a valid page.
  static std::optional<IndexPage> Decode(ByteReader& reader);

 private:
  // Returns the number of page layers below `layer`.
  size_t CountLayersBelow(Layer layer) const;
  size_t FindOrInsertLayer(Layer layer);
  // Applies `function` to layers_[index], updates the totals, and removes that layer if it is
  // empty.
  template <typename Function>
  void UpdateLayer(size_t index, Function function);

  // Returns a number of lowest page layers that includes all records of `offset`.
  size_t BoundLayerCount(uint32_t offset) const;
  void RaiseLayerBound(uint32_t offset, size_t layer_index) const;

  std::vector<PageLayer> layers_;
  // Caches BoundLayerCount, so that a read does not scan many layers. Reads build it, and mutations
  // update or clear it.
  mutable std::vector<uint8_t> layer_bounds_;
  uint32_t data_block_count_ = 0;
  uint32_t encoded_size_ = 0;
};

}  // namespace petal::blockstore
