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

// Returns the blocks of `layer` whose record is `entry`.
BlockMask SelectEqualRecords(const PageLayer& layer, IndexEntry entry) {
  if (entry.GetKind() == RecordKind::kZero) return layer.tombstones;
  if (layer.entries.IsUniform()) return layer.entries[0] == entry ? layer.stored : BlockMask();
  BlockMask equal = layer.stored;
  uint32_t entry_index = 0;
  layer.stored.ForEach([&](uint32_t offset) {
    if (layer.entries[entry_index++] != entry) equal.Remove(offset);
  });
  return equal;
}

// Returns the blocks of `page` that have other records than `records`, which ascend by layer.
BlockMask SelectDifferentBlocks(const IndexPage& page, std::span<const IndexRecord> records) {
  const BlockMask all = BlockMask::MakeRange(0, kPageBlockCount);
  BlockMask equal = all;
  for (const PageLayer& layer : page.GetLayers()) {
    if (records.empty() || records.front().layer != layer.layer) {
      equal = equal - layer.GetRecordMask();
      continue;
    }
    equal = equal & SelectEqualRecords(layer, records.front().entry);
    records = records.subspan(1);
  }
  return records.empty() ? all - equal : all;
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

BlockStore::RangeEnd FindLostRunEnd(const IndexView& index, BlockRange blocks) {
  std::vector<IndexRecord> records;
  bool has_lost_record = false;
  bool has_data = false;
  uint64_t end = blocks.begin;
  VisitRecords(index, {end, std::min(end + 1, blocks.end)},
               [&](uint64_t, Layer layer, IndexEntry entry) {
                 records.push_back({.layer = layer, .entry = entry});
                 has_lost_record |= entry.GetKind() == RecordKind::kLost;
                 has_data |= entry.HasData() || entry.GetKind() == RecordKind::kDamaged;
               });
  if (!has_lost_record || has_data) return {.end = end};
  index.VisitRuns(blocks, [&](const IndexPage& page, BlockRange run_blocks) {
    if (run_blocks.begin != end) return false;
    const BlockMask different = SelectDifferentBlocks(page, records);
    uint64_t offset = different.FindNext(end % kPageBlockCount);
    // The next page of the run has the same records.
    if (offset == kPageBlockCount) offset += different.FindNext(0);
    end =
        different.IsEmpty() ? run_blocks.end : std::min(run_blocks.end, GetPageStart(end) + offset);
    return end == run_blocks.end;
  });
  return {end, (end - blocks.begin) * records.size()};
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
  index.VisitRuns({0, kSegmentBlockLimit}, [&](const IndexPage& page, BlockRange run_blocks) {
    BlockMask damaged;
    for (const PageLayer& layer : page.GetLayers()) {
      damaged = damaged | layer.SelectRecords(RecordKind::kDamaged) |
                layer.SelectRecords(RecordKind::kLost);
    }
    const auto add_page = [&](const IndexPage&, uint64_t first_block, const BlockMask& mask) {
      (damaged & mask).ForEach([&](uint32_t offset) {
        const uint64_t block = first_block + offset;
        if (ranges.empty() || ranges.back().end < block) ranges.push_back({block, block});
        ranges.back().end = block + 1;
      });
      return true;
    };
    return damaged.IsEmpty() || IndexView::VisitRunPages(page, run_blocks, add_page);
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
      if (layer.layer < layers.begin || layer.layer >= layers.end || layer.data_block_count == 0)
        continue;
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
