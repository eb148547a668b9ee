#pragma once

#include <vector>

#include "metadata/global_state.h"

namespace petal {

inline constexpr size_t kDisksPerRange = 128;

struct DiskRange {
  using Iterator = IdMap<DiskId, DiskState>::const_iterator;

  Iterator begin() const { return first; }
  Iterator end() const { return limit; }

  Iterator first;
  Iterator limit;
};

// Divides the disks into ascending ranges, each a thread's unit of work. It reads few of them.
inline std::vector<DiskRange> DivideDisks(const GlobalState& state) {
  const size_t range_count = 1 + state.disks.size() / kDisksPerRange;
  std::vector<DiskRange> ranges(range_count, {state.disks.begin(), state.disks.end()});
  for (size_t index = 1; index < range_count; ++index) {
    const auto first_id = static_cast<DiskId>(state.last_disk_id * index / range_count);
    ranges[index - 1].limit = ranges[index].first = state.disks.lower_bound(first_id);
  }
  return ranges;
}

}  // namespace petal
