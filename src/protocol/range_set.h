#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "protocol/identifiers.h"

namespace petal {

// A set of blocks, stored as disjoint ranges that do not touch.
class RangeSet {
 public:
  void Add(BlockRange blocks);
  void Remove(BlockRange blocks);

  bool IsEmpty() const { return begins_.empty(); }
  size_t GetRangeCount() const { return begins_.size(); }
  bool Contains(BlockRange blocks) const;
  bool Overlaps(BlockRange blocks) const;
  // Returns the shortest range that contains the set, which must not be empty.
  BlockRange GetBounds() const { return {begins_.begin()->second, begins_.rbegin()->first}; }
  // Returns the first `max_range_count` ranges of the set within `bounds`, ascending.
  std::vector<BlockRange> ListRanges(BlockRange bounds, size_t max_range_count) const;

 private:
  // The beginning of each range, by its end.
  absl::btree_map<uint64_t, uint64_t> begins_;
};

}  // namespace petal
