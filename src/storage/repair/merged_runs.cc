#include "storage/repair/merged_runs.h"

#include <algorithm>
#include <string_view>

namespace petal {
namespace {

constexpr Layer kNoLayer = LayerRange().end;

// Reads a RunContent in the order of its blocks.
class RunReader {
 public:
  explicit RunReader(const RunContent& content)
      : records_(content.records.records),
        data_(content.records.data),
        overlays_(content.overlays) {}

  uint64_t GetNextRecordBlock() const {
    return records_.empty() ? kSegmentBlockLimit : records_.front().block;
  }

  // Returns the overlay from `block` on; between two overlays, one that begins at kNoLayer.
  Replacement FindOverlay(uint64_t block) {
    while (!overlays_.empty() && overlays_.front().blocks.end <= block) {
      overlays_ = overlays_.subspan(1);
    }
    if (overlays_.empty()) return {{block, kSegmentBlockLimit}, {.begin = kNoLayer}};
    const Replacement& next = overlays_.front();
    if (block < next.blocks.begin) return {{block, next.blocks.begin}, {.begin = kNoLayer}};
    return {{block, next.blocks.end}, next.layers};
  }

  bool HasNextRecord(uint64_t block, Layer layer) const {
    return GetNextRecordBlock() == block && records_.front().layer <= layer;
  }

  // Consumes the records of `block`, and appends those within `layers` to `output`.
  void CopyRecords(uint64_t block, LayerRange layers, RecordSet& output) {
    for (; GetNextRecordBlock() == block; records_ = records_.subspan(1)) {
      const BlockRecord& record = records_.front();
      const std::string_view data =
          data_.substr(0, record.kind == RecordKind::kData ? kBlockSize : 0);
      data_.remove_prefix(data.size());
      if (record.layer < layers.begin || record.layer >= layers.end) continue;
      output.records.push_back(record);
      output.data.append(data);
    }
  }

 private:
  std::span<const BlockRecord> records_;
  std::string_view data_;
  std::span<const Replacement> overlays_;
};

std::vector<Replacement> CombineOverlays(RunReader earlier, RunReader later, uint64_t end_block) {
  std::vector<Replacement> overlays;
  for (uint64_t block = 0; block < end_block;) {
    const Replacement lower = earlier.FindOverlay(block);
    const Replacement upper = later.FindOverlay(block);
    const uint64_t end = std::min({lower.blocks.end, upper.blocks.end, end_block});
    const Layer layer = std::min(lower.layers.begin, upper.layers.begin);
    if (layer != kNoLayer) overlays.push_back({{block, end}, {.begin = layer}});
    block = end;
  }
  return overlays;
}

}  // namespace

RecordSet ListOverlaidRecords(const RunContent& content) {
  RecordSet records;
  for (RunReader reader(content); reader.GetNextRecordBlock() < content.end_block;) {
    const uint64_t block = reader.GetNextRecordBlock();
    reader.CopyRecords(block, reader.FindOverlay(block).layers, records);
  }
  return records;
}

RunContent CombineRuns(const RunContent& earlier, const RunContent& later) {
  RunContent combined{.end_block = std::min(earlier.end_block, later.end_block)};
  std::vector<BlockRecord>& records = combined.records.records;
  const size_t max_count = std::max(earlier.records.records.size(), later.records.records.size());
  RunReader lower(earlier);
  RunReader upper(later);
  while (true) {
    const uint64_t block = std::min(lower.GetNextRecordBlock(), upper.GetNextRecordBlock());
    if (block >= combined.end_block) break;
    const Layer layer = upper.FindOverlay(block).layers.begin;
    RecordSet content;
    lower.CopyRecords(block, {.end = layer}, content);
    // The later run omits the tombstones that hide none of its own data.
    if (!content.records.empty() && layer != kNoLayer && !upper.HasNextRecord(block, layer)) {
      content.records.push_back({block, layer, RecordKind::kZero});
    }
    upper.CopyRecords(block, LayerRange(), content);
    if (!records.empty() && records.size() + content.records.size() > max_count) {
      combined.end_block = block;
      break;
    }
    records.insert(records.end(), content.records.begin(), content.records.end());
    combined.records.data += content.data;
  }
  combined.overlays = CombineOverlays(RunReader(earlier), RunReader(later), combined.end_block);
  return combined;
}

}  // namespace petal
