#include "blockstore/index/index_queries.h"

namespace petal::blockstore {
namespace {

uint64_t CountRecords(const IndexPage& page, const BlockMask& mask, Tombstones tombstones) {
  uint64_t count = 0;
  BlockMask data_below;
  for (const PageLayer& layer : page.GetLayers()) {
    const BlockMask selected =
        tombstones == Tombstones::kAll ? layer.tombstones : layer.tombstones & data_below;
    count += ((layer.stored | selected) & mask).GetCount();
    data_below = (data_below - layer.tombstones) | layer.stored;
  }
  return count;
}

void AppendZeroRun(const ZeroRun& run, std::vector<ZeroRun>& runs) {
  if (!runs.empty() && runs.back().blocks.end == run.blocks.begin &&
      runs.back().layer == run.layer) {
    runs.back().blocks.end = run.blocks.end;
  } else {
    runs.push_back(run);
  }
}

// The blocks of the result are offsets in `page`.
std::vector<ZeroRun> ListPageZeroRuns(const IndexPage& page) {
  std::vector<ZeroRun> runs;
  BlockMask lower_records;
  for (const PageLayer& layer : page.GetLayers()) {
    const BlockMask lowest = layer.tombstones - lower_records;
    const BlockMask others = BlockMask::MakeRange(0, kPageBlockCount) - lowest;
    for (uint32_t begin = lowest.FindNext(0); begin < kPageBlockCount;) {
      const uint32_t end = others.FindNext(begin);
      runs.push_back({{begin, end}, layer.layer});
      begin = lowest.FindNext(end);
    }
    lower_records = lower_records | layer.GetRecordMask();
  }
  std::ranges::sort(runs, {}, [](const ZeroRun& run) { return run.blocks.begin; });
  return runs;
}

}  // namespace

IndexEntry FindRecord(const IndexView& index, uint64_t block, Layer layer) {
  IndexEntry found;
  VisitRecords(index, {block, block + 1}, [&](uint64_t, Layer record_layer, IndexEntry entry) {
    if (record_layer == layer) found = entry;
  });
  return found;
}

std::optional<Layer> FindChecksum(const IndexView& index, uint64_t block, LayerRange layers,
                                  uint32_t checksum) {
  std::optional<Layer> found;
  VisitRecords(index, {block, block + 1}, [&](uint64_t, Layer layer, IndexEntry entry) {
    if (layer >= layers.begin && layer < layers.end && entry.GetKind() != RecordKind::kZero &&
        entry.GetKind() != RecordKind::kLost && entry.checksum == checksum) {
      found = layer;
    }
  });
  return found;
}

BlockStore::RangeEnd FindRangeEnd(const IndexView& index, BlockRange blocks, Tombstones tombstones,
                                  uint64_t max_record_count) {
  BlockStore::RangeEnd result = {.end = blocks.end};
  const auto add_page = [&](const IndexPage& page, uint64_t first_block, const BlockMask& mask) {
    const uint64_t page_record_count = CountRecords(page, mask, tombstones);
    if (result.record_count + page_record_count <= max_record_count) {
      result.record_count += page_record_count;
      return true;
    }
    for (uint32_t offset = mask.FindNext(0);; ++offset) {
      uint64_t count = 0;
      VisitBlockRecords(page, offset, tombstones, [&](Layer, IndexEntry) { ++count; });
      result.end = first_block + offset;
      if (result.record_count + count > max_record_count) {
        if (result.end == blocks.begin) result = {blocks.begin + 1, count};
        return false;
      }
      result.record_count += count;
    }
  };
  VisitSelectedPages(index, blocks, tombstones, add_page);
  return result;
}

std::vector<ZeroRun> ListZeroRuns(const IndexView& index, BlockRange blocks, size_t max_run_count) {
  std::vector<ZeroRun> runs;
  index.VisitRuns(blocks, [&](const IndexPage& page, BlockRange run_blocks) {
    const std::vector<ZeroRun> page_runs = ListPageZeroRuns(page);
    if (page_runs.size() == 1 && page_runs.front().blocks.GetCount() == kPageBlockCount) {
      AppendZeroRun({run_blocks, page_runs.front().layer}, runs);
      return runs.size() <= max_run_count;
    }
    for (uint64_t first_block = GetPageStart(run_blocks.begin);
         first_block < run_blocks.end && runs.size() <= max_run_count;
         first_block += kPageBlockCount) {
      for (const auto& [offsets, layer] : page_runs) {
        const BlockRange part{std::max(first_block + offsets.begin, run_blocks.begin),
                              std::min(first_block + offsets.end, run_blocks.end)};
        if (part.begin < part.end) AppendZeroRun({part, layer}, runs);
      }
    }
    return runs.size() <= max_run_count;
  });
  runs.resize(std::min(runs.size(), max_run_count));
  return runs;
}

std::vector<BlockRange> ListDamagedBlocks(const IndexView& index) {
  std::vector<BlockRange> ranges;
  const auto add_record = [&](uint64_t block, Layer, IndexEntry entry) {
    if (!IsUnreadable(entry.GetKind())) return;
    if (ranges.empty() || ranges.back().end < block) ranges.push_back({block, block});
    ranges.back().end = block + 1;
  };
  const auto has_damage = [](const PageLayer& layer) {
    return layer.entries.GetSize() != layer.data_block_count;
  };
  index.VisitRuns({0, kSegmentBlockLimit}, [&](const IndexPage& page, BlockRange run_blocks) {
    if (std::ranges::any_of(page.GetLayers(), has_damage)) {
      VisitRecords(index, run_blocks, add_record);
    }
    return true;
  });
  return ranges;
}

std::vector<AllocatedExtent> GetExtents(const IndexView& index, const LayerSet& live_layers,
                                        Layer layer, BlockRange blocks, Layer head_layer) {
  std::vector<AllocatedExtent> extents;
  // The head and the layers above it are live, but are not snapshots.
  const Layer snapshot_end = std::min(layer, head_layer != 0 ? head_layer : live_layers.head);
  const auto add_page = [&](const IndexPage& page, uint64_t first_block, const BlockMask& mask) {
    BlockMask allocated;
    BlockMask shared;
    bool has_only_data = true;
    for (const PageLayer& page_layer : page.GetLayers()) {
      if (page_layer.layer > layer) break;
      allocated = (allocated - page_layer.tombstones) | page_layer.stored;
      has_only_data &= page_layer.entries.GetSize() == page_layer.data_block_count;
      shared = live_layers.HasLiveLayer(page_layer.layer, snapshot_end)
                   ? shared | page_layer.stored
                   : shared - page_layer.stored;
    }
    (allocated & mask).ForEach([&](uint32_t offset) {
      const uint64_t block = first_block + offset;
      const bool is_whiteout =
          !has_only_data && page.FindVisible(offset, layer).GetKind() == RecordKind::kWhiteout;
      if (extents.empty() || extents.back().blocks.end != block ||
          extents.back().is_shared != shared.Contains(offset) ||
          extents.back().is_whiteout != is_whiteout) {
        extents.push_back({{block, block}, shared.Contains(offset), is_whiteout});
      }
      ++extents.back().blocks.end;
    });
    return true;
  };
  VisitSelectedPages(index, blocks, Tombstones::kHidingData, add_page);
  return extents;
}

uint64_t CountDataBlocks(const IndexView& index, BlockRange blocks, LayerRange layers) {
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

uint64_t EstimateZeroGrowth(const IndexView& index, BlockRange blocks, Layer layer, bool has_gap) {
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
