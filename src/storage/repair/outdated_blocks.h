#pragma once

#include <map>
#include <vector>

#include "protocol/range_set.h"
#include "protocol/replica_progress.h"

namespace petal {

// The blocks of a replica that a merge has yet to replace.
class OutdatedBlocks {
 public:
  // The records of `blocks` from `layer` up may be wrong.
  void AddBlocks(BlockRange blocks, Layer layer);
  // The records of `blocks` from the group of `layer` up have been replaced.
  void RemoveBlocks(BlockRange blocks, Layer layer, const LayerSet& live_layers);
  // Removes the blocks whose outdated records only deleted snapshots saw.
  void ApplyLayers(const LayerSet& live_layers);

  bool IsEmpty() const { return blocks_.empty(); }
  // Returns whether any layer may have an outdated record within `blocks`.
  bool Overlaps(BlockRange blocks) const;
  // Returns whether `layer` may see an outdated record within `blocks`.
  bool IsVisible(BlockRange blocks, Layer layer, const LayerSet& live_layers) const;
  // Ascending and disjoint.
  std::vector<BlockRange> ListRanges() const;

 private:
  // No set is empty.
  std::map<Layer, RangeSet> blocks_;
  // Outdated blocks that have been replaced only from a higher layer up.
  std::map<Layer, RangeSet> hidden_blocks_;
};

}  // namespace petal
