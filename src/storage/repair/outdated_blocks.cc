#include "storage/repair/outdated_blocks.h"

#include <algorithm>
#include <utility>

#include "blockstore/index/layer_groups.h"
#include "storage/replica/change_log.h"

namespace petal {

void OutdatedBlocks::AddBlocks(BlockRange blocks, Layer layer) {
  if (blocks.GetCount() != 0) blocks_[layer].Add(blocks);
  for (auto& entry : hidden_blocks_) entry.second.Remove(blocks);
}

void OutdatedBlocks::RemoveBlocks(BlockRange blocks, Layer layer, const LayerSet& live_layers) {
  for (auto entry = blocks_.lower_bound(GetLayerGroup(live_layers, layer).begin);
       entry != blocks_.end();) {
    entry->second.Remove(blocks);
    entry = entry->second.IsEmpty() ? blocks_.erase(entry) : std::next(entry);
  }
  if (Overlaps(blocks)) hidden_blocks_[layer].Add(blocks);
}

bool OutdatedBlocks::Overlaps(BlockRange blocks) const {
  return std::ranges::any_of(blocks_,
                             [&](const auto& entry) { return entry.second.Overlaps(blocks); });
}

void OutdatedBlocks::ApplyLayers(const LayerSet& live_layers) {
  for (const auto& [layer, blocks] : std::exchange(hidden_blocks_, {})) {
    for (const BlockRange range : blocks.ListRanges({0, kSegmentBlockLimit}, SIZE_MAX)) {
      RemoveBlocks(range, layer, live_layers);
    }
  }
}

bool OutdatedBlocks::IsVisible(BlockRange blocks, Layer layer, const LayerSet& live_layers) const {
  RangeSet visible;
  for (const auto& [outdated_layer, outdated] : blocks_) {
    if (GetLayerGroup(live_layers, outdated_layer).begin > layer) break;
    for (const BlockRange range : outdated.ListRanges(blocks, SIZE_MAX)) visible.Add(range);
  }
  for (const auto& [replaced_layer, hidden] : hidden_blocks_) {
    if (replaced_layer > layer) break;
    for (const BlockRange range : hidden.ListRanges(blocks, SIZE_MAX)) visible.Remove(range);
  }
  return !visible.IsEmpty();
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
