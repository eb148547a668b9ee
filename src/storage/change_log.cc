#include "storage/change_log.h"

#include <algorithm>
#include <limits>

namespace petal {

void MergeRanges(std::vector<BlockRange>& ranges) {
  std::sort(ranges.begin(), ranges.end());
  size_t merged_count = 0;
  for (const BlockRange range : ranges) {
    if (range.begin == range.end) continue;
    if (merged_count != 0 && range.begin <= ranges[merged_count - 1].end) {
      ranges[merged_count - 1].end = std::max(ranges[merged_count - 1].end, range.end);
    } else {
      ranges[merged_count++] = range;
    }
  }
  ranges.resize(merged_count);
}

std::vector<BlockRange> ClipRanges(std::span<const BlockRange> ranges, BlockRange bounds) {
  std::vector<BlockRange> parts;
  for (const BlockRange range : ranges) {
    const BlockRange part{std::max(range.begin, bounds.begin), std::min(range.end, bounds.end)};
    if (part.begin < part.end) parts.push_back(part);
  }
  return parts;
}

bool IsOnHistory(const ReplicaProgress& progress, const ChangeLog& log, Version version) {
  // Entries at or below run_start may be writes that a later generation abandoned.
  const Version floor = std::max(progress.run_start, progress.horizon);
  if (version <= floor) return version == floor;
  // The start of a generation is on every later history.
  if (version.sequence == 0) return version <= progress.last;
  return std::any_of(log.begin(), log.end(), [&](const Change& change) {
    return change.version == version && change.kind != ChangeKind::kRepair;
  });
}

std::vector<BlockRange> ListChangedBlocks(const ChangeLog& log, Version from, Version until) {
  std::vector<BlockRange> ranges;
  for (const Change& change : log) {
    // A repair is stamped later than the write that it copies.
    const bool is_too_new = change.version > until && change.kind != ChangeKind::kRepair;
    if (change.version > from && !is_too_new) ranges.push_back(change.blocks);
  }
  MergeRanges(ranges);
  return ranges;
}

std::vector<Change> ListWritesAfter(const ChangeLog& log, Version version) {
  std::vector<Change> writes;
  for (auto change = log.rbegin(); change != log.rend(); ++change) {
    if (change->kind == ChangeKind::kRepair) continue;
    if (change->version <= version) break;
    writes.push_back(*change);
  }
  std::reverse(writes.begin(), writes.end());
  return writes;
}

std::vector<LayerLimit> SplitByWrites(BlockRange blocks, std::span<const Change> writes) {
  std::vector<const Change*> overlapping;
  std::vector<uint64_t> boundaries{blocks.begin, blocks.end};
  for (const Change& write : writes) {
    if (write.blocks.begin >= blocks.end || write.blocks.end <= blocks.begin) continue;
    overlapping.push_back(&write);
    boundaries.push_back(std::max(write.blocks.begin, blocks.begin));
    boundaries.push_back(std::min(write.blocks.end, blocks.end));
  }
  std::sort(boundaries.begin(), boundaries.end());
  boundaries.erase(std::unique(boundaries.begin(), boundaries.end()), boundaries.end());

  std::vector<LayerLimit> parts;
  for (size_t i = 0; i + 1 < boundaries.size(); ++i) {
    LayerLimit part{{boundaries[i], boundaries[i + 1]}, std::numeric_limits<Layer>::max()};
    for (const Change* write : overlapping) {
      if (write->blocks.begin <= part.blocks.begin && part.blocks.end <= write->blocks.end) {
        part.end_layer = std::min(part.end_layer, write->layer);
      }
    }
    parts.push_back(part);
  }
  return parts;
}

}  // namespace petal
