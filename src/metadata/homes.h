#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <vector>

#include "protocol/copy_count.h"
#include "protocol/identifiers.h"

// Which slots of a ring hold a segment. The first two homes of segment i are slots i and i + 1. The
// third is the next slot of the segment's window in a rack other than theirs, or else the next slot
// of the ring on a server other than theirs.
namespace petal {

// The window of segment i is slots i to i + 4. Five is the smallest size with which three racks
// cover any ring, and with which one move can add a missing rack. A bound keeps the only slot of a
// small rack from becoming a home of every segment.
inline constexpr uint32_t kHomeWindowSize = 5;

// Both are in ring order. A three-copy segment has two homes while its ring has two servers.
using Homes = absl::InlinedVector<StoreId, kMaxCopyCount>;
using HomeSlots = absl::InlinedVector<uint32_t, kMaxCopyCount>;

struct SlotLocation {
  uint32_t server = 0;
  uint32_t rack = 0;
};
using SlotLocator = absl::FunctionRef<SlotLocation(uint32_t slot)>;

// Returns the distance from slot `segment` to that segment's third home; 0 if it has none.
uint32_t FindThirdHomeOffset(uint32_t slot_count, uint32_t segment, SlotLocator locate_slot);

// The third homes of all segments of a ring.
class ThirdHomes {
 public:
  // For two copies: no segment has a third home.
  ThirdHomes() = default;
  ThirdHomes(uint32_t slot_count, SlotLocator locate_slot);

  // As FindThirdHomeOffset.
  uint32_t GetOffset(uint32_t segment) const { return offsets_.empty() ? 0 : offsets_[segment]; }

  // Returns how many segments have `slot` as a home within their window: 2 to kHomeWindowSize. The
  // planner omits more distant homes, because it replaces them.
  uint32_t CountSlotSegments(uint32_t slot) const {
    return segment_counts_.empty() ? kMinCopyCount : segment_counts_[slot];
  }

  // Returns whether CountSlotSegments omits a segment of `slot`. Takes O(slots).
  bool IsDistantHome(uint32_t slot) const;

 private:
  std::vector<uint16_t> offsets_;
  std::vector<uint8_t> segment_counts_;
};

}  // namespace petal
