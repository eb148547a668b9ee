#include "blockstore/index/block_index.h"

namespace petal::blockstore {

BlockMask BlockIndex::GetPageMask(uint64_t first_block, BlockRange blocks) {
  return BlockMask::MakeRange(std::max(blocks.begin, first_block) - first_block,
                              std::min(blocks.end - first_block, kPageBlockCount));
}

uint64_t BlockIndex::GetRunSize(const IndexPage& page) {
  // The page index, the page count and the layer count.
  constexpr uint64_t kHeaderSize = 3 * sizeof(uint32_t);
  return page.IsEmpty() ? 0 : kHeaderSize + page.GetEncodedSize();
}

BlockIndex::RunMap::const_iterator BlockIndex::FindRun(BlockRange blocks) const {
  const auto run = runs_.upper_bound(blocks.begin / kPageBlockCount);
  if (run == runs_.begin()) return run;
  const auto previous = std::prev(run);
  return GetBlocks(previous).end > blocks.begin ? previous : run;
}

void BlockIndex::SplitRun(uint32_t page_index) {
  auto run = runs_.lower_bound(page_index);
  if (run == runs_.begin()) return;
  --run;
  const uint32_t end_page_index = run->first + run->second.page_count;
  if (end_page_index <= page_index) return;
  run->second.page_count = page_index - run->first;
  PageRun upper = {end_page_index - page_index, run->second.page};
  encoded_size_ += GetRunSize(upper.page);
  page_layer_count_ += upper.page.GetLayers().size();
  runs_.emplace(page_index, std::move(upper));
}

template <typename Function>
BlockIndex::RunMap::iterator BlockIndex::UpdateRun(RunMap::iterator run, Function function) {
  IndexPage& page = run->second.page;
  data_block_count_ -= page.GetDataBlockCount();
  encoded_size_ -= GetRunSize(page);
  page_layer_count_ -= page.GetLayers().size();
  function(page);
  page_layer_count_ += page.GetLayers().size();
  data_block_count_ += page.GetDataBlockCount();
  encoded_size_ += GetRunSize(page);
  return page.IsEmpty() ? runs_.erase(run) : std::next(run);
}

template <typename Function>
void BlockIndex::UpdatePage(uint32_t page_index, Function function) {
  auto run = runs_.find(page_index);
  if (run == runs_.end() || run->second.page_count > 1) {
    SplitRun(page_index);
    SplitRun(page_index + 1);
    run = runs_.try_emplace(page_index).first;
  }
  UpdateRun(run, function);
}

template <typename Function>
void BlockIndex::UpdatePages(BlockRange blocks, bool create_pages, Function function) {
  // Up to three parts: a partial page, whole pages, and a partial page.
  while (blocks.begin < blocks.end) {
    const BlockMask mask = GetPageMask(blocks.begin - blocks.begin % kPageBlockCount, blocks);
    uint32_t page_index = blocks.begin / kPageBlockCount;
    const uint32_t end_page_index =
        mask.GetCount() == kPageBlockCount ? blocks.end / kPageBlockCount : page_index + 1;
    SplitRun(page_index);
    SplitRun(end_page_index);
    for (auto run = runs_.lower_bound(page_index); page_index < end_page_index;) {
      const uint32_t next_page_index =
          run == runs_.end() ? end_page_index : std::min(run->first, end_page_index);
      if (next_page_index > page_index && !create_pages) {
        page_index = next_page_index;
        continue;
      }
      if (next_page_index > page_index) {
        run = runs_.emplace_hint(run, page_index, PageRun{next_page_index - page_index});
      }
      page_index += run->second.page_count;
      run = UpdateRun(run, [&](IndexPage& page) { function(page, mask); });
    }
    blocks.begin = end_page_index * kPageBlockCount;
  }
}

IndexEntry BlockIndex::Put(uint64_t block, Layer layer, IndexEntry entry) {
  UpdatePage(block / kPageBlockCount,
             [&](IndexPage& page) { entry = page.Put(block % kPageBlockCount, layer, entry); });
  return entry;
}

void BlockIndex::PutEntries(uint64_t first_block, Layer layer, ByteSpan entries) {
  UpdatePage(first_block / kPageBlockCount, [&](IndexPage& page) {
    page.PutEntries(first_block % kPageBlockCount, layer, entries);
  });
}

void BlockIndex::PutTombstones(BlockRange blocks, Layer layer, FreeQueue& freed) {
  UpdatePages(blocks, true, [&](IndexPage& page, const BlockMask& mask) {
    page.PutTombstones(mask, layer, freed);
  });
}

void BlockIndex::PutLostRecords(BlockRange blocks, Layer layer, uint32_t version_bound) {
  UpdatePages(blocks, true, [&](IndexPage& page, const BlockMask& mask) {
    page.PutLostRecords(mask, layer, version_bound);
  });
}

void BlockIndex::Write(std::span<const IndexRecord> records, const LayerSet& live_layers,
                       FreeQueue& freed) {
  while (!records.empty()) {
    const uint32_t page_index = records.front().block / kPageBlockCount;
    const Layer layer = records.front().layer;
    const auto end = std::ranges::find_if(records, [&](const IndexRecord& record) {
      return record.block / kPageBlockCount != page_index || record.layer != layer;
    });
    UpdatePage(page_index, [&](IndexPage& page) {
      page.Write({records.begin(), end}, live_layers, freed);
    });
    records = {end, records.end()};
  }
}

void BlockIndex::Zero(BlockRange blocks, Layer layer, bool has_gap, const LayerSet& live_layers,
                      FreeQueue& freed) {
  UpdatePages(blocks, has_gap, [&](IndexPage& page, const BlockMask& mask) {
    page.PutTombstones(mask, layer, freed);
    page.EraseHidden(mask, live_layers, layer, freed);
    if (!has_gap) page.Erase(mask - page.GetStoredBelow(layer), {layer, layer + 1}, freed);
  });
}

void BlockIndex::Erase(BlockRange blocks, LayerRange layers, FreeQueue& freed) {
  UpdatePages(blocks, false,
              [&](IndexPage& page, const BlockMask& mask) { page.Erase(mask, layers, freed); });
}

void BlockIndex::EraseHidden(BlockRange blocks, const LayerSet& live_layers, FreeQueue& freed) {
  UpdatePages(blocks, false, [&](IndexPage& page, const BlockMask& mask) {
    page.EraseHidden(mask, live_layers, 0, freed);
  });
}

void BlockIndex::Clear(BlockRange blocks, FreeQueue& freed) {
  UpdatePages(blocks, false, [&](IndexPage& page, const BlockMask&) { page.Clear(freed); });
}

void BlockIndex::Compact(BlockRange blocks, const LayerSet& live_layers, bool has_gap) {
  UpdatePages(blocks, false, [&](IndexPage& page, const BlockMask& mask) {
    if (mask.GetCount() == kPageBlockCount) page.Compact(live_layers, has_gap);
  });
}

BlockIndex::Slice BlockIndex::ExamineSlice(uint64_t first_block, const LayerSet& live_layers,
                                           bool has_gap, uint64_t max_page_layer_count) const {
  BlockRange blocks = {first_block, kSegmentBlockLimit};
  bool has_hidden_record = false;
  bool is_compactable = false;
  uint64_t page_layer_count = 0;
  for (auto run = FindRun(blocks); IsRunWithin(run, blocks); ++run) {
    const std::vector<PageLayer>& layers = run->second.page.GetLayers();
    BlockMask lower_records;  // Those that no live layer has seen yet.
    for (size_t i = 1; i < layers.size(); ++i) {
      lower_records = live_layers.HasLiveLayer(layers[i - 1].layer, layers[i].layer)
                          ? BlockMask()
                          : lower_records | layers[i - 1].GetRecordMask();
      has_hidden_record |= !(lower_records & layers[i].GetRecordMask()).IsEmpty();
    }
    is_compactable = is_compactable || run->second.page.IsCompactable(live_layers, has_gap);
    page_layer_count += layers.size();
    if (page_layer_count >= max_page_layer_count) blocks.end = GetBlocks(run).end;
  }
  return {blocks, has_hidden_record, is_compactable};
}

uint32_t BlockIndex::EncodePages(uint32_t first_page_index, size_t min_size,
                                 ByteVector& output) const {
  AppendValues(output, first_page_index);
  uint32_t end_page_index = first_page_index;
  auto run = FindRun({first_page_index * kPageBlockCount, kSegmentBlockLimit});
  for (; run != runs_.end() && (end_page_index == first_page_index || output.size() < min_size);
       ++run) {
    const uint32_t page_index = std::max(run->first, first_page_index);
    end_page_index = run->first + run->second.page_count;
    AppendValues(output, page_index, end_page_index - page_index);
    run->second.page.Encode(output);
  }
  if (run == runs_.end()) end_page_index = kPageIndexLimit;
  AppendValues(output, end_page_index, uint32_t{0});
  return end_page_index;
}

bool BlockIndex::DecodePages(ByteReader& reader, FreeQueue& freed) {
  uint64_t next_page_index = reader.Read<uint32_t>();
  for (;;) {
    const uint64_t page_index = reader.Read<uint32_t>();
    const auto page_count = reader.Read<uint32_t>();
    if (!reader.IsValid() || page_index < next_page_index ||
        page_index + page_count > kPageIndexLimit) {
      return false;
    }
    Clear({next_page_index * kPageBlockCount, (page_index + page_count) * kPageBlockCount}, freed);
    if (page_count == 0) return true;
    std::optional<IndexPage> decoded = IndexPage::Decode(reader);
    if (!decoded.has_value()) return false;
    const auto has_entries = [](const PageLayer& layer) { return !layer.entries.IsEmpty(); };
    if (page_count > 1 && std::ranges::any_of(decoded->GetLayers(), has_entries)) return false;
    UpdateRun(runs_.emplace(page_index, PageRun{page_count}).first,
              [&](IndexPage& page) { page = *std::move(decoded); });
    next_page_index = page_index + page_count;
  }
}

}  // namespace petal::blockstore
