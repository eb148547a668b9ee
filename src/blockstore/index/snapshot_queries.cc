#include "blockstore/index/snapshot_queries.h"

#include <algorithm>

#include "protocol/io_messages.h"

namespace petal::blockstore {
namespace {

// These bound the time for which one query occupies the store's thread, and the size of its result.
constexpr uint64_t kMaxQueriedPageLayerCount = 2048;
constexpr size_t kMaxChangedExtentCount = 2048;

struct PageChanges {
  BlockMask written;
  BlockMask zeroed;
  // The blocks with a kLost record in either layer, or below.
  BlockMask lost;
};

// It ignores the tombstones that hide nothing of the base, which only some replicas keep.
PageChanges ComparePage(const IndexPage& page, Layer base_layer, Layer layer) {
  BlockMask base_records;
  BlockMask replaced;
  BlockMask stored;
  BlockMask whiteouts;
  BlockMask lost;
  for (const PageLayer& page_layer : page.GetLayers()) {
    if (page_layer.layer > layer) break;
    lost = lost | page_layer.SelectRecords(RecordKind::kLost);
    if (page_layer.layer <= base_layer) {
      base_records = (base_records - page_layer.tombstones) | page_layer.stored;
      continue;
    }
    replaced = replaced | page_layer.GetRecordMask();
    stored = (stored - page_layer.tombstones) | page_layer.stored;
    whiteouts =
        (whiteouts - page_layer.GetRecordMask()) | page_layer.SelectRecords(RecordKind::kWhiteout);
  }
  return {stored - whiteouts, ((replaced & base_records) - stored) | whiteouts, lost};
}

// A record is visible from its own layer up to the next record of its block.
void MeasurePage(const IndexPage& page, const BlockMask& mask, std::span<const Layer> layers,
                 BlockStore::SnapshotUsage& usage) {
  // The data that the snapshot `previous_index` is the first to see.
  BlockMask previous_data;
  size_t previous_index = 0;
  for (auto next = page.GetLayers().begin(); next != page.GetLayers().end();) {
    // layers.size() stands for the head.
    const size_t index = std::ranges::lower_bound(layers, next->layer) - layers.begin();
    BlockMask records;
    BlockMask data;
    do {
      records = records | next->GetRecordMask();
      data = (data - next->GetRecordMask()) |
             (next->stored - next->SelectRecords(RecordKind::kWhiteout) -
              next->SelectRecords(RecordKind::kLost));
    } while (++next != page.GetLayers().end() &&
             (index == layers.size() || next->layer <= layers[index]));
    data = data & mask;
    if (index == previous_index + 1)
      usage.used_block_counts[previous_index] += (previous_data & records).GetCount();
    if (index < layers.size()) usage.written_block_counts[index] += data.GetCount();
    previous_data = data;
    previous_index = index;
  }
}

}  // namespace

BlockStore::ChangedExtents CompareLayers(const IndexView& index, Layer base_layer, Layer layer,
                                         BlockRange blocks) {
  BlockStore::ChangedExtents result{.end = blocks.end};
  std::vector<BlockStore::ChangedExtents::Extent>& extents = result.extents;
  uint64_t page_layer_count = 0;
  uint64_t block_count = 0;
  index.VisitRuns(blocks, [&](const IndexPage& page, BlockRange run_blocks) {
    const uint64_t first_block = GetPageStart(run_blocks.begin);
    const PageChanges changes = ComparePage(page, base_layer, layer);
    const BlockMask mask = BlockIndex::GetPageMask(first_block, run_blocks);
    ((changes.written | changes.zeroed) & mask).ForEach([&](uint32_t offset) {
      const uint64_t block = first_block + offset;
      const bool is_zero = changes.zeroed.Contains(offset);
      if (extents.empty() || extents.back().blocks.end != block ||
          extents.back().is_zero != is_zero)
        extents.push_back({{block, block}, is_zero});
      ++extents.back().blocks.end;
      ++block_count;
    });
    if (result.lost_blocks.GetCount() == 0 && !(changes.lost & mask).IsEmpty())
      result.lost_blocks = run_blocks;
    page_layer_count += page.GetLayers().size();
    // A run of several pages has changes only if it has kLost records.
    if (run_blocks.end > first_block + kPageBlockCount &&
        !(changes.written | changes.zeroed).IsEmpty()) {
      result.end = first_block + kPageBlockCount;
      return false;
    }
    if (page_layer_count < kMaxQueriedPageLayerCount && extents.size() < kMaxChangedExtentCount &&
        block_count + kPageBlockCount <= kMaxChangedBlocks) {
      return true;
    }
    result.end = run_blocks.end;
    return false;
  });
  return result;
}

BlockStore::SnapshotUsage MeasureSnapshots(const IndexView& index, std::span<const Layer> layers,
                                           BlockRange blocks) {
  const std::vector<uint64_t> zeros(layers.size());
  BlockStore::SnapshotUsage usage{zeros, zeros, blocks.end};
  uint64_t page_layer_count = 0;
  index.VisitRuns(blocks, [&](const IndexPage& page, BlockRange run_blocks) {
    MeasurePage(page, BlockIndex::GetPageMask(GetPageStart(run_blocks.begin), run_blocks), layers,
                usage);
    page_layer_count += page.GetLayers().size();
    if (page_layer_count < kMaxQueriedPageLayerCount) return true;
    usage.end = run_blocks.end;
    return false;
  });
  return usage;
}

}  // namespace petal::blockstore
