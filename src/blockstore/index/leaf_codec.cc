#include "blockstore/index/leaf_codec.h"

#include "blockstore/index/index_queries.h"
#include "protocol/geometry.h"

namespace petal::blockstore {
namespace {

// The low bits of a run's header. The others hold its block count.
constexpr uint64_t kNewLayerFlag = 1;
constexpr uint64_t kTombstoneFlag = 2;
constexpr uint64_t kLostFlag = 4;
constexpr int kRunFlagCount = 3;

// Calls `function(begin, end)` for each maximal range of members.
template <typename Function>
void ForEachRange(const BlockMask& mask, Function function) {
  const BlockMask others = BlockMask::MakeRange(0, kPageBlockCount) - mask;
  for (uint32_t begin = mask.FindNext(0); begin < kPageBlockCount;) {
    const uint32_t end = others.FindNext(begin);
    function(begin, end);
    begin = mask.FindNext(end);
  }
}

// Returns the end of the first kLost records in [begin, end) that have one version bound.
uint32_t FindLostRunEnd(const PageLayer& layer, uint32_t begin, uint32_t end) {
  if (layer.entries.IsUniform()) return end;
  const uint32_t first_index = layer.GetEntryIndex(begin);
  uint32_t count = 1;
  while (begin + count < end &&
         layer.entries[first_index + count].checksum == layer.entries[first_index].checksum)
    ++count;
  return begin + count;
}

bool IsOneLostRun(const PageLayer& layer) {
  return layer.data_block_count == 0 &&
         layer.SelectRecords(RecordKind::kLost).GetCount() == kPageBlockCount &&
         FindLostRunEnd(layer, 0, kPageBlockCount) == kPageBlockCount;
}

// A copy continues from the same state, once the output has its former size again.
class PatchEncoder {
 public:
  PatchEncoder(BlockRange blocks, Layer first_layer, ByteVector& output)
      : output_(&output), first_layer_(first_layer), layer_(first_layer), block_(blocks.begin) {
    AppendVarint(output, blocks.begin);
    AppendVarint(output, blocks.GetCount());
    AppendVarint(output, first_layer);
  }

  void AddPages(const IndexPage& page, BlockRange blocks) {
    for (const PageLayer& layer : page.GetLayers()) {
      if (layer.layer < first_layer_) continue;
      if (layer.entries.IsEmpty() && layer.tombstones.GetCount() == kPageBlockCount) {
        AddRun(blocks, layer.layer, kTombstoneFlag);
        continue;
      }
      if (IsOneLostRun(layer)) {
        AddLostRun(blocks, layer.layer, layer.entries[0].checksum);
        continue;
      }
      for (uint64_t start = GetPageStart(blocks.begin); start < blocks.end;
           start += kPageBlockCount) {
        AddPageLayer(layer, start, BlockIndex::GetPageMask(start, blocks));
      }
    }
  }

 private:
  void AddPageLayer(const PageLayer& layer, uint64_t page_start, const BlockMask& mask) {
    BlockMask stored = layer.stored & mask;
    if (layer.entries.GetSize() != layer.data_block_count) {
      const BlockMask lost = layer.SelectRecords(RecordKind::kLost) & mask;
      ForEachRange(lost, [&](uint32_t begin, uint32_t end) {
        while (begin < end) {
          const uint32_t run_end = FindLostRunEnd(layer, begin, end);
          AddLostRun({page_start + begin, page_start + run_end}, layer.layer,
                     layer.entries[layer.GetEntryIndex(begin)].checksum);
          begin = run_end;
        }
      });
      stored = stored - lost;
    }
    ForEachRange(stored, [&](uint32_t begin, uint32_t end) {
      AddRun({page_start + begin, page_start + end}, layer.layer, 0);
      size_t offset = output_->size();
      output_->resize(offset + (end - begin) * sizeof(IndexEntry));
      for (uint32_t i = layer.GetEntryIndex(begin); offset < output_->size();
           ++i, offset += sizeof(IndexEntry)) {
        const IndexEntry entry = layer.entries[i];
        std::memcpy(&(*output_)[offset], &entry, sizeof(IndexEntry));
      }
    });
    if (layer.tombstones.IsEmpty()) return;
    ForEachRange(layer.tombstones & mask, [&](uint32_t begin, uint32_t end) {
      AddRun({page_start + begin, page_start + end}, layer.layer, kTombstoneFlag);
    });
  }

  void AddLostRun(BlockRange blocks, Layer layer, uint32_t version_bound) {
    AddRun(blocks, layer, kLostFlag);
    AppendVarint(*output_, version_bound);
  }

  void AddRun(BlockRange blocks, Layer layer, uint64_t flags) {
    const bool is_new_layer = std::exchange(layer_, layer) != layer;
    AppendVarint(*output_,
                 blocks.GetCount() << kRunFlagCount | flags | (is_new_layer ? kNewLayerFlag : 0));
    AppendDifference(*output_, std::exchange(block_, blocks.end), blocks.begin);
    if (is_new_layer) AppendVarint(*output_, layer);
  }

  ByteVector* output_;
  Layer first_layer_;
  // Of the last run, and its end.
  Layer layer_;
  uint64_t block_;
};

struct PatchRun {
  BlockRange blocks;
  Layer layer = 0;
  bool is_lost = false;
  uint32_t version_bound = 0;  // Of kLost records.
  ByteSpan entries;            // Empty for tombstones and kLost records.

  // Returns false at the end of the patch.
  bool ReadNext(ByteReader& reader) {
    const uint64_t header = reader.ReadVarint();
    if (header == 0) return false;
    blocks.begin = reader.ReadDifference(blocks.end);
    blocks.end = blocks.begin + (header >> kRunFlagCount);
    if ((header & kNewLayerFlag) != 0) layer = reader.ReadVarint();
    is_lost = (header & kLostFlag) != 0;
    if (is_lost) version_bound = static_cast<uint32_t>(reader.ReadVarint());
    entries = reader.ReadBytes(
        (header & (kTombstoneFlag | kLostFlag)) != 0 ? 0 : blocks.GetCount() * sizeof(IndexEntry));
    return true;
  }
};

}  // namespace

void EncodePatch(const IndexView& index, BlockRange blocks, Layer first_layer, ByteVector& output) {
  PatchEncoder encoder(blocks, first_layer, output);
  index.VisitRuns(blocks, [&](const IndexPage& page, BlockRange run_blocks) {
    encoder.AddPages(page, run_blocks);
    return true;
  });
  AppendVarint(output, 0);
}

uint64_t FindPatchEnd(const IndexView& index, BlockRange blocks, size_t max_size) {
  ByteVector bytes;
  PatchEncoder encoder(blocks, 0, bytes);
  uint64_t end = blocks.end;
  index.VisitRuns(blocks, [&](const IndexPage& page, BlockRange run_blocks) {
    const auto measure_patch = [&, start = encoder, size = bytes.size()](uint64_t end_block) {
      bytes.resize(size);
      encoder = start;
      encoder.AddPages(page, {run_blocks.begin, end_block});
      return bytes.size() + 1;
    };
    if (measure_patch(run_blocks.end) <= max_size) return true;
    const uint64_t min_end =
        run_blocks.begin == blocks.begin ? FindLostRunEnd(index, run_blocks).end : run_blocks.begin;
    end = min_end;
    for (uint64_t limit = run_blocks.end; limit - end > 1;) {
      const uint64_t middle = end + (limit - end) / 2;
      (measure_patch(middle) <= max_size ? end : limit) = middle;
    }
    const uint64_t stripe_start = end - end % kStripeBlocks;
    if (stripe_start >= min_end && measure_patch(stripe_start) >= max_size / 2) end = stripe_start;
    return false;
  });
  return std::max(end, blocks.begin + 1);
}

bool ApplyPatch(ByteReader& reader, BlockRange bounds, BlockRange needed, BlockIndex& index,
                FreeQueue& replaced) {
  BlockRange blocks = {reader.ReadVarint()};
  blocks.end = blocks.begin + reader.ReadVarint();
  const auto first_layer = static_cast<Layer>(reader.ReadVarint());
  if (!ContainsRange(bounds, blocks)) return false;
  PatchRun run = {{blocks.begin, blocks.begin}, first_layer};
  bool has_run = run.ReadNext(reader);
  if (index.GetEncodedSize() > 0 && AreOverlapping(blocks, needed)) {
    // Most patches overwrite records in place, which is much faster than erasing them.
    const bool overwrites_layer = has_run && run.blocks == blocks && run.layer >= first_layer;
    bool has_other_layers = false;
    index.VisitRuns(blocks, [&](const IndexPage& page, BlockRange) {
      has_other_layers = std::ranges::any_of(page.GetLayers(), [&](const PageLayer& layer) {
        return layer.layer >= first_layer && layer.layer != run.layer;
      });
      return !has_other_layers;
    });
    if (!overwrites_layer || has_other_layers)
      index.Erase(blocks, {.begin = first_layer}, replaced);
  }
  for (; has_run; has_run = run.ReadNext(reader)) {
    if (!reader.IsValid() || !ContainsRange(blocks, run.blocks)) return false;
    if (!AreOverlapping(run.blocks, needed)) continue;
    if (run.is_lost) {
      index.PutLostRecords(IntersectRanges(run.blocks, needed), run.layer, run.version_bound);
    } else if (run.entries.empty()) {
      index.PutTombstones(IntersectRanges(run.blocks, needed), run.layer, replaced);
    } else if (run.blocks.end <= GetPageStart(run.blocks.begin) + kPageBlockCount) {
      index.PutEntries(run.blocks.begin, run.layer, run.entries);
    } else {
      return false;
    }
  }
  return reader.IsValid();
}

}  // namespace petal::blockstore
