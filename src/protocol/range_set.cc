#include "protocol/range_set.h"

#include <algorithm>

namespace petal {

void RangeSet::Add(BlockRange blocks) {
  if (blocks.begin >= blocks.end) return;
  auto entry = begins_.lower_bound(blocks.begin);
  for (; entry != begins_.end() && entry->second <= blocks.end; entry = begins_.erase(entry)) {
    blocks = {std::min(blocks.begin, entry->second), std::max(blocks.end, entry->first)};
  }
  begins_.emplace_hint(entry, blocks.end, blocks.begin);
}

void RangeSet::Remove(BlockRange blocks) {
  while (Overlaps(blocks)) {
    const auto entry = begins_.upper_bound(blocks.begin);
    const auto [end, begin] = *entry;
    begins_.erase(entry);
    if (begin < blocks.begin) begins_.emplace(blocks.begin, begin);
    if (end > blocks.end) begins_.emplace(end, blocks.end);
  }
}

bool RangeSet::Contains(BlockRange blocks) const {
  const auto entry = begins_.lower_bound(blocks.end);
  return entry != begins_.end() && entry->second <= blocks.begin;
}

bool RangeSet::Overlaps(BlockRange blocks) const {
  const auto entry = begins_.upper_bound(blocks.begin);
  return blocks.begin < blocks.end && entry != begins_.end() && entry->second < blocks.end;
}

std::vector<BlockRange> RangeSet::ListRanges(BlockRange bounds, size_t max_range_count) const {
  std::vector<BlockRange> ranges;
  for (auto entry = begins_.upper_bound(bounds.begin);
       entry != begins_.end() && ranges.size() < max_range_count; ++entry) {
    const BlockRange part{std::max(entry->second, bounds.begin),
                          std::min(entry->first, bounds.end)};
    if (part.begin >= part.end) break;
    ranges.push_back(part);
  }
  return ranges;
}

}  // namespace petal
