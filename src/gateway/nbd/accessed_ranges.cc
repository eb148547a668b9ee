#include "gateway/nbd/accessed_ranges.h"

#include <algorithm>

#include "base/units.h"

namespace petal {

void AccessedRanges::Add(uint64_t offset, uint64_t length) {
  AddAligned({offset, offset + length});
  while (ranges_.GetRangeCount() > kMaxRangeCount) {
    alignment_ = std::max<uint64_t>(2 * alignment_, kBlockSize);
    for (const BlockRange bytes : ListRanges()) AddAligned(bytes);
  }
}

void AccessedRanges::AddAligned(BlockRange bytes) {
  ranges_.Add({bytes.begin / alignment_ * alignment_,
               DivideRoundingUp(bytes.end, alignment_) * alignment_});
}

std::vector<BlockRange> AccessedRanges::ListRanges() const {
  if (ranges_.IsEmpty()) return {};
  return ranges_.ListRanges(ranges_.GetBounds(), ranges_.GetRangeCount());
}

}  // namespace petal
