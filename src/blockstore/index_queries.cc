#include "blockstore/index_queries.h"

namespace petal::blockstore {
namespace {

uint64_t CountRecords(const IndexPage& page, const BlockMask& mask) {
  uint64_t count = 0;
  for (const PageLayer& layer : page.GetLayers())
    count += (layer.GetRecordMask() & mask).GetCount();
  return count;
}

}  // namespace

IndexEntry FindRecord(const BlockIndex& index, uint64_t block, Layer layer) {
  IndexEntry found;
  VisitRecords(index, {block, block + 1}, [&](uint64_t, Layer record_layer, IndexEntry entry) {
    if (record_layer == layer) found = entry;
  });
  return found;
}

std::optional<Layer> FindChecksum(const BlockIndex& index, uint64_t block, LayerRange layers,
                                  uint32_t checksum) {
  std::optional<Layer> found;
  VisitRecords(index, {block, block + 1}, [&](uint64_t, Layer layer, IndexEntry entry) {
    if (layer >= layers.begin && layer < layers.end && entry.GetKind() != RecordKind::kZero &&
        entry.checksum == checksum) {
      found = layer;
    }
  });
  return found;
}

BlockStore::RangeEnd FindRangeEnd(const BlockIndex& index, BlockRange blocks,
                                  uint64_t max_record_count) {
  BlockStore::RangeEnd result = {.end = blocks.end};
  index.VisitPages(blocks, [&](const IndexPage& page, uint64_t first_block, const BlockMask& mask) {
    const uint64_t page_record_count = CountRecords(page, mask);
    if (result.record_count + page_record_count <= max_record_count) {
      result.record_count += page_record_count;
      return true;
    }
    for (uint32_t offset = mask.FindNext(0);; ++offset) {
      const uint64_t count = std::ranges::count_if(
          page.GetLayers(), [&](const PageLayer& layer) { return layer.Find(offset).has_value(); });
      result.end = first_block + offset;
      if (result.record_count + count > max_record_count) {
        if (result.end == blocks.begin) result = {blocks.begin + 1, count};
        return false;
      }
      result.record_count += count;
    }
  });
  return result;
}

std::vector<AllocatedExtent> GetExtents(const BlockIndex& index, const LayerSet& live_layers,
                                        Layer layer, BlockRange blocks) {
  std::vector<AllocatedExtent> extents;
  // The head and the layers above it are live, but are not snapshots.
  const Layer snapshot_end = std::min(layer, live_layers.head);
  const auto add_page = [&](const IndexPage& page, uint64_t first_block, const BlockMask& mask) {
    BlockMask allocated;
    BlockMask shared;
    for (const PageLayer& page_layer : page.GetLayers()) {
      if (page_layer.layer > layer) break;
      allocated = (allocated - page_layer.tombstones) | page_layer.stored;
      shared = live_layers.HasLiveLayer(page_layer.layer, snapshot_end)
                   ? shared | page_layer.stored
                   : shared - page_layer.stored;
    }
    (allocated & mask).ForEach([&](uint32_t offset) {
      const uint64_t block = first_block + offset;
      if (extents.empty() || extents.back().blocks.end != block ||
          extents.back().is_shared != shared.Contains(offset)) {
        extents.push_back({{block, block}, shared.Contains(offset)});
      }
      ++extents.back().blocks.end;
    });
  };
  index.VisitDistinctPages(blocks, add_page);
  return extents;
}

uint64_t CountDataBlocks(const BlockIndex& index, BlockRange blocks, LayerRange layers) {
  uint64_t count = 0;
  index.VisitDistinctPages(blocks, [&](const IndexPage& page, uint64_t, const BlockMask& mask) {
    for (const PageLayer& layer : page.GetLayers()) {
      if (layer.layer < layers.begin || layer.layer >= layers.end) continue;
      (layer.stored & mask).ForEach([&](uint32_t offset) {
        if (layer.Find(offset)->HasData()) ++count;
      });
    }
  });
  return count;
}

uint64_t EstimateZeroGrowth(const BlockIndex& index, BlockRange blocks, Layer layer, bool has_gap) {
  // A page layer's header, and a new run of tombstones beside its page.
  constexpr uint64_t kPageOverhead = 28;
  uint64_t size = 0;
  index.VisitDistinctPages(blocks, [&](const IndexPage& page, uint64_t, const BlockMask& mask) {
    const BlockMask tombstones = has_gap ? mask : mask & page.GetStoredBelow(layer);
    if (!tombstones.IsEmpty()) size += kPageOverhead + tombstones.GetEncodedSize();
    // Either end of the range can split a run, which copies its page.
    if (page.GetDataBlockCount() == 0 && mask.GetCount() < kPageBlockCount) {
      size += 2 * page.GetEncodedSize();
    }
  });
  return size;
}

}  // namespace petal::blockstore
