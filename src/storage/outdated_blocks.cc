#include "storage/outdated_blocks.h"

#include <algorithm>

#include "blockstore/layer_groups.h"
#include "storage/change_log.h"

namespace petal {

void OutdatedBlocks::AddBlocks(BlockRange blocks, Layer layer) {
  if (blocks.GetCount() != 0) blocks_[layer].Add(blocks);
}

void OutdatedBlocks::RemoveBlocks(BlockRange blocks, Layer layer, const LayerSet& live_layers) {
  for (auto entry = blocks_.lower_bound(GetLayerGroup(live_layers, layer).begin);
       entry != blocks_.end();) {
    entry->second.Remove(blocks);
    entry = entry->second.IsEmpty() ? blocks_.erase(entry) : std::next(entry);
  }
}

bool OutdatedBlocks::Overlaps(BlockRange blocks) const {
  return std::ranges::any_of(blocks_,
                             [&](const auto& entry) { return entry.second.Overlaps(blocks); });
}

std::vector<BlockRange> OutdatedBlocks::ListRanges() const {
  std::vector<BlockRange> ranges;
  for (const auto& [layer, blocks] : blocks_) {
    std::ranges::copy(blocks.ListRanges({0, kSegmentBlockLimit}, SIZE_MAX),
                      std::back_inserter(ranges));
  }
  MergeRanges(ranges);
  return ranges;
}

}  // namespace petal
