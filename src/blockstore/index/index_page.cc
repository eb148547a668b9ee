#include "blockstore/index/index_page.h"

namespace petal::blockstore {
namespace {

// A page with fewer layers is scanned.
constexpr size_t kMinLayerCountForBounds = 6;
// Stands for all layers.
constexpr size_t kMaxLayerBound = 255;

// Returns whether `page_layer` is uniform once it has the record `entry`.
bool StaysUniform(const PageLayer& page_layer, IndexEntry entry) {
  const EntryArray& entries = page_layer.entries;
  return entry.location == IndexEntry::kLostLocation &&
         (entries.IsEmpty() || (entries.IsUniform() && entries[0].checksum == entry.checksum));
}

// Requires StaysUniform.
void PutUniformRecords(PageLayer& page_layer, const BlockMask& mask, IndexEntry entry) {
  page_layer.stored = page_layer.stored | mask;
  page_layer.tombstones = page_layer.tombstones - mask;
  page_layer.entries = EntryArray::MakeUniform(page_layer.stored.GetCount(), entry.checksum);
}

// Returns the former record; a tombstone if there was none.
IndexEntry PutRecord(PageLayer& page_layer, uint32_t offset, IndexEntry entry) {
  if (StaysUniform(page_layer, entry)) {
    const IndexEntry former = page_layer.Find(offset).value_or(IndexEntry());
    PutUniformRecords(page_layer, BlockMask::MakeRange(offset, offset + 1), entry);
    return former;
  }
  const uint32_t index = page_layer.GetEntryIndex(offset);
  if (!page_layer.stored.Contains(offset)) {
    page_layer.entries.Insert(index, {});
    page_layer.stored.Add(offset);
    page_layer.tombstones.Remove(offset);
  }
  const IndexEntry former = page_layer.entries.Replace(index, entry);
  page_layer.data_block_count += int{entry.HasData()} - int{former.HasData()};
  if (entry.GetKind() == RecordKind::kZero) {
    page_layer.entries.Erase(index);
    page_layer.stored.Remove(offset);
    page_layer.tombstones.Add(offset);
  }
  return former;
}

void EraseRecords(PageLayer& page_layer, const BlockMask& mask, FreeQueue& freed) {
  page_layer.tombstones = page_layer.tombstones - mask;
  const BlockMask kept = page_layer.stored - mask;
  if (kept == page_layer.stored) return;
  EntryArray& entries = page_layer.entries;
  if (kept.IsEmpty()) {
    freed.AddAll(std::exchange(entries, {}));
    page_layer.data_block_count = 0;
  } else if (entries.IsUniform()) {
    entries.Truncate(kept.GetCount());
  } else {
    uint32_t index = 0;
    uint32_t kept_count = 0;
    page_layer.stored.ForEach([&](uint32_t offset) {
      const IndexEntry entry = entries[index++];
      if (kept.Contains(offset)) {
        entries.Replace(kept_count++, entry);
      } else if (entry.HasData()) {
        freed.Add(entry);
        --page_layer.data_block_count;
      }
    });
    entries.Truncate(kept_count);
  }
  page_layer.stored = kept;
}

// The head is left out, because the next write would create its page layer again.
bool CanMerge(const PageLayer& lower, const PageLayer& upper, const LayerSet& live_layers) {
  return upper.layer < live_layers.head && !live_layers.HasLiveLayer(lower.layer, upper.layer);
}

}  // namespace

std::optional<IndexEntry> PageLayer::Find(uint32_t offset) const {
  if (stored.Contains(offset)) return entries[GetEntryIndex(offset)];
  if (tombstones.Contains(offset)) return IndexEntry{};
  return std::nullopt;
}

BlockMask PageLayer::SelectRecords(RecordKind kind) const {
  BlockMask selected;
  if (entries.GetSize() == data_block_count) return selected;
  if (entries.IsUniform()) return kind == RecordKind::kLost ? stored : selected;
  const Location location = kind == RecordKind::kLost       ? IndexEntry::kLostLocation
                            : kind == RecordKind::kWhiteout ? IndexEntry::kWhiteoutLocation
                                                            : IndexEntry::kDamagedLocation;
  uint32_t count = 0;
  entries.ForEachChunk([&](std::span<const IndexEntry> chunk) {
    for (const IndexEntry entry : chunk) count += entry.location == location ? 1 : 0;
  });
  if (count == 0) return selected;
  if (count == entries.GetSize()) return stored;
  uint32_t entry_index = 0;
  stored.ForEach([&](uint32_t offset) {
    if (entries[entry_index++].GetKind() == kind) selected.Add(offset);
  });
  return selected;
}

uint32_t PageLayer::GetEncodedSize() const {
  return sizeof(layer) + stored.GetEncodedSize() + tombstones.GetEncodedSize() +
         entries.GetSize() * sizeof(IndexEntry);
}

size_t IndexPage::BoundLayerCount(uint32_t offset) const {
  if (layers_.size() < kMinLayerCountForBounds) return layers_.size();
  if (layer_bounds_.empty()) {
    layer_bounds_.resize(kPageBlockCount);
    for (size_t i = 0; i < layers_.size(); ++i) {
      layers_[i].GetRecordMask().ForEach([&](uint32_t member) { RaiseLayerBound(member, i); });
    }
  }
  return layer_bounds_[offset] == kMaxLayerBound ? layers_.size() : layer_bounds_[offset];
}

void IndexPage::RaiseLayerBound(uint32_t offset, size_t layer_index) const {
  if (layer_bounds_.empty()) return;
  layer_bounds_[offset] =
      std::clamp<size_t>(layer_index + 1, layer_bounds_[offset], kMaxLayerBound);
}

IndexEntry IndexPage::FindVisible(uint32_t offset, Layer layer) const {
  for (size_t i = BoundLayerCount(offset); i-- > 0;) {
    if (layers_[i].layer > layer) continue;
    if (const auto entry = layers_[i].Find(offset)) return *entry;
  }
  return {};
}

BlockMask IndexPage::GetStoredBelow(Layer layer) const {
  BlockMask stored;
  for (const PageLayer& page_layer : layers_) {
    if (page_layer.layer >= layer) break;
    stored = (stored - page_layer.tombstones) | page_layer.stored;
  }
  return stored;
}

size_t IndexPage::CountLayersBelow(Layer layer) const {
  size_t count = layers_.size();
  while (count > 0 && layers_[count - 1].layer >= layer) --count;
  return count;
}

size_t IndexPage::FindOrInsertLayer(Layer layer) {
  const size_t index = CountLayersBelow(layer);
  if (index == layers_.size() || layers_[index].layer != layer) {
    if (index < layers_.size()) layer_bounds_.clear();
    // Grows by an eighth, where std::vector would double.
    if (layers_.size() == layers_.capacity()) layers_.reserve(layers_.size() * 9 / 8 + 1);
    layers_.insert(layers_.begin() + index, {.layer = layer});
    encoded_size_ += layers_[index].GetEncodedSize();
  }
  return index;
}

template <typename Function>
void IndexPage::UpdateLayer(size_t index, Function function) {
  PageLayer& page_layer = layers_[index];
  data_block_count_ -= page_layer.data_block_count;
  encoded_size_ -= page_layer.GetEncodedSize();
  function(page_layer);
  if (page_layer.entries.IsEmpty() && page_layer.tombstones.IsEmpty()) {
    layers_.erase(layers_.begin() + index);
    layer_bounds_.clear();
    if (layers_.size() <= layers_.capacity() / 2) layers_.shrink_to_fit();
    return;
  }
  data_block_count_ += page_layer.data_block_count;
  encoded_size_ += page_layer.GetEncodedSize();
}

IndexEntry IndexPage::Put(uint32_t offset, Layer layer, IndexEntry entry) {
  IndexEntry former;
  const size_t layer_index = FindOrInsertLayer(layer);
  RaiseLayerBound(offset, layer_index);
  UpdateLayer(layer_index,
              [&](PageLayer& page_layer) { former = PutRecord(page_layer, offset, entry); });
  return former;
}

void IndexPage::PutEntries(uint32_t first_offset, Layer layer, ByteSpan entries) {
  const uint32_t count = entries.size() / sizeof(IndexEntry);
  const auto get_entry = [entries](uint32_t index) {
    return LoadStruct<IndexEntry>(entries.subspan(index * sizeof(IndexEntry)));
  };
  layer_bounds_.clear();
  UpdateLayer(FindOrInsertLayer(layer), [&](PageLayer& page_layer) {
    if (!page_layer.entries.IsEmpty() || !page_layer.tombstones.IsEmpty()) {
      for (uint32_t i = 0; i < count; ++i) PutRecord(page_layer, first_offset + i, get_entry(i));
      return;
    }
    page_layer.stored = BlockMask::MakeRange(first_offset, first_offset + count);
    page_layer.entries = EntryArray(entries);
    uint32_t data_block_count = 0;
    for (uint32_t i = 0; i < count; ++i) data_block_count += get_entry(i).HasData() ? 1 : 0;
    page_layer.data_block_count = data_block_count;
  });
}

void IndexPage::PutLostRecords(const BlockMask& mask, Layer layer, uint32_t version_bound) {
  const IndexEntry entry = {IndexEntry::kLostLocation, version_bound};
  layer_bounds_.clear();
  UpdateLayer(FindOrInsertLayer(layer), [&](PageLayer& page_layer) {
    if (StaysUniform(page_layer, entry)) return PutUniformRecords(page_layer, mask, entry);
    mask.ForEach([&](uint32_t offset) { PutRecord(page_layer, offset, entry); });
  });
}

void IndexPage::Write(std::span<const IndexRecord> records, const LayerSet& live_layers,
                      FreeQueue& freed) {
  const Layer layer = records.front().layer;
  const size_t layer_index = FindOrInsertLayer(layer);
  BlockMask mask;
  UpdateLayer(layer_index, [&](PageLayer& page_layer) {
    for (const IndexRecord& record : records) {
      page_layer.entries.Prefetch(page_layer.GetEntryIndex(record.block % kPageBlockCount));
    }
    for (const IndexRecord& record : records) {
      const uint32_t offset = record.block % kPageBlockCount;
      mask.Add(offset);
      RaiseLayerBound(offset, layer_index);
      const IndexEntry former = PutRecord(page_layer, offset, record.entry);
      if (former.HasData()) freed.Add(former);
    }
  });
  EraseHidden(mask, live_layers, layer, freed);
}

void IndexPage::PutTombstones(const BlockMask& mask, Layer layer, FreeQueue& freed) {
  const size_t layer_index = FindOrInsertLayer(layer);
  if (!layer_bounds_.empty()) {
    mask.ForEach([&](uint32_t offset) { RaiseLayerBound(offset, layer_index); });
  }
  UpdateLayer(layer_index, [&](PageLayer& page_layer) {
    EraseRecords(page_layer, mask, freed);
    page_layer.tombstones = page_layer.tombstones | mask;
  });
}

void IndexPage::Erase(const BlockMask& mask, LayerRange layers, FreeQueue& freed) {
  for (size_t i = layers_.size(); i-- > 0 && layers_[i].layer >= layers.begin;) {
    if (layers_[i].layer >= layers.end) continue;
    UpdateLayer(i, [&](PageLayer& page_layer) { EraseRecords(page_layer, mask, freed); });
  }
}

void IndexPage::Clear(FreeQueue& freed) {
  for (PageLayer& page_layer : layers_) freed.AddAll(std::move(page_layer.entries));
  *this = {};
}

void IndexPage::EraseHidden(const BlockMask& mask, const LayerSet& live_layers, Layer changed_layer,
                            FreeQueue& freed) {
  if (layers_.size() < 2) return;
  // The blocks with a higher record, and no live layer between that record and layers_[i].
  BlockMask hidden = layers_.back().GetRecordMask() & mask;
  Layer upper_layer = layers_.back().layer;
  for (size_t i = layers_.size() - 1; i-- > 0;) {
    const Layer layer = layers_[i].layer;
    if (live_layers.HasLiveLayer(layer, upper_layer)) {
      if (layer < changed_layer) return;
      hidden = {};
    }
    const BlockMask records = layers_[i].GetRecordMask() & mask;
    if (!(records & hidden).IsEmpty()) {
      UpdateLayer(i, [&](PageLayer& page_layer) { EraseRecords(page_layer, hidden, freed); });
    }
    hidden = hidden | records;
    upper_layer = layer;
  }
}

void IndexPage::Compact(const LayerSet& live_layers, bool has_gap) {
  for (size_t i = 1; i < layers_.size();) {
    if (!CanMerge(layers_[i - 1], layers_[i], live_layers)) {
      ++i;
      continue;
    }
    PageLayer upper;
    UpdateLayer(i, [&](PageLayer& page_layer) { std::swap(upper, page_layer); });
    UpdateLayer(i - 1, [&](PageLayer& lower) {
      uint32_t index = 0;
      upper.stored.ForEach(
          [&](uint32_t offset) { PutRecord(lower, offset, upper.entries[index++]); });
      lower.tombstones = lower.tombstones | upper.tombstones;
    });
  }
  if (has_gap) return;
  BlockMask stored_below;
  for (size_t i = 0; i < layers_.size();) {
    const size_t layer_count = layers_.size();
    UpdateLayer(i, [&](PageLayer& page_layer) {
      page_layer.tombstones = page_layer.tombstones & stored_below;
      stored_below = (stored_below - page_layer.tombstones) | page_layer.stored;
    });
    if (layers_.size() == layer_count) ++i;
  }
}

bool IndexPage::IsCompactable(const LayerSet& live_layers, bool has_gap) const {
  BlockMask stored_below;
  for (size_t i = 0; i < layers_.size(); ++i) {
    const PageLayer& page_layer = layers_[i];
    if (i > 0 && CanMerge(layers_[i - 1], page_layer, live_layers)) return true;
    if (!has_gap && !(page_layer.tombstones - stored_below).IsEmpty()) return true;
    stored_below = (stored_below - page_layer.tombstones) | page_layer.stored;
  }
  return false;
}

void IndexPage::Encode(ByteVector& output) const {
  AppendValues(output, static_cast<uint32_t>(layers_.size()));
  for (const PageLayer& page_layer : layers_) {
    AppendValues(output, page_layer.layer);
    page_layer.stored.Encode(output);
    page_layer.tombstones.Encode(output);
    page_layer.entries.ForEachChunk([&output](auto entries) { AppendArray(output, entries); });
  }
}

std::optional<IndexPage> IndexPage::Decode(ByteReader& reader) {
  IndexPage page;
  const auto layer_count = reader.Read<uint32_t>();
  if (layer_count == 0 || layer_count > reader.GetRemainingSize()) return std::nullopt;
  page.layers_.reserve(layer_count);
  for (uint32_t i = 0; i < layer_count; ++i) {
    PageLayer page_layer;
    page_layer.layer = reader.Read<Layer>();
    page_layer.stored = BlockMask::Decode(reader);
    page_layer.tombstones = BlockMask::Decode(reader);
    page_layer.entries =
        EntryArray(reader.ReadBytes(page_layer.stored.GetCount() * sizeof(IndexEntry)));
    if (!reader.IsValid() || page_layer.GetRecordMask().IsEmpty() ||
        !(page_layer.stored & page_layer.tombstones).IsEmpty() ||
        (i > 0 && page_layer.layer <= page.layers_.back().layer)) {
      return std::nullopt;
    }
    page_layer.entries.ForEachChunk([&page_layer](auto entries) {
      page_layer.data_block_count +=
          std::ranges::count_if(entries, [](IndexEntry entry) { return entry.HasData(); });
    });
    page.data_block_count_ += page_layer.data_block_count;
    page.encoded_size_ += page_layer.GetEncodedSize();
    page.layers_.push_back(std::move(page_layer));
  }
  return page;
}

}  // namespace petal::blockstore
