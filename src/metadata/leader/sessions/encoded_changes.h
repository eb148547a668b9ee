#pragma once

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

namespace petal {

// The part of a map update whose size depends on the disks and segments.
struct EncodedChanges {
  // A serialized pb::Request.
  std::string bytes;
  int view_count = 0;
};

// Empties `ids`, and returns its distinct elements in ascending order.
template <typename Id>
std::vector<Id> TakeDistinct(std::vector<Id>& ids) {
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  return std::exchange(ids, {});
}

}  // namespace petal
