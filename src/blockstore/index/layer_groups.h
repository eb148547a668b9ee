#pragma once

#include <algorithm>

#include "blockstore/store_types.h"

namespace petal {

// A layer group is a live layer and the dead layers directly below it. No read can tell in which
// layer of its group a record lies, so index compaction moves records down within their group, and
// two replicas may hold the same record in different layers.
//
// Returns the group of `layer`.
inline LayerRange GetLayerGroup(const LayerSet& live_layers, Layer layer) {
  if (layer > live_layers.head) return {layer, layer + 1};
  const std::vector<Layer>& snapshots = live_layers.snapshots;
  const auto snapshot = std::ranges::lower_bound(snapshots, layer);
  return {snapshot == snapshots.begin() ? 0 : *std::prev(snapshot) + 1,
          (snapshot == snapshots.end() ? live_layers.head : *snapshot) + 1};
}

}  // namespace petal
