#pragma once

#include <algorithm>
#include <vector>

#include "protocol/range_set.h"

namespace petal {

// A superset of the byte ranges that were added, in bounded memory. It is exact up to
// kMaxRangeCount separate ranges, and then rounds them outward.
class AccessedRanges {
 public:
  static constexpr size_t kMaxRangeCount = 16384;

  void Add(uint64_t offset, uint64_t length);
  bool Overlaps(uint64_t offset, uint64_t length) const {
    return ranges_.Overlaps({offset, offset + length});
  }
  bool Contains(uint64_t offset, uint64_t length) const {
    return ranges_.Contains({offset, offset + length});
  }
  // In bytes, ascending.
  std::vector<BlockRange> ListRanges() const;

  // A new object that is given another's alignment and then its ranges rounds as that one does.
  uint64_t GetAlignment() const { return alignment_; }
  void RaiseAlignment(uint64_t alignment) { alignment_ = std::max(alignment_, alignment); }

 private:
  void AddAligned(BlockRange bytes);

  RangeSet ranges_;
  uint64_t alignment_ = 1;
};

}  // namespace petal
