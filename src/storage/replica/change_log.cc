#include "storage/replica/change_log.h"

#include <algorithm>

#include "protocol/range_set.h"

namespace petal {
namespace {

// Appends `blocks` from `layer` up to the ascending `parts`, unless the last one has them.
void AppendOverlay(BlockRange blocks, Layer layer, std::vector<Replacement>& parts) {
  Replacement* last = parts.empty() ? nullptr : &parts.back();
  if (last != nullptr && blocks.begin < last->blocks.end) return;
  if (last != nullptr && blocks.begin == last->blocks.end && layer == last->layers.begin) {
    last->blocks.end = blocks.end;
  } else {
    parts.push_back({blocks, {.begin = layer}});
  }
}

}  // namespace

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
  if (version <= progress.run_start) return version == progress.run_start;
  // The start of a generation is on every later history, and a generation's writes form one line.
  const auto is_at_or_after = [&](Version known) {
    return known >= version && (version.sequence == 0 || known.generation == version.generation);
  };
  return is_at_or_after(progress.last) || is_at_or_after(progress.horizon) ||
         std::any_of(log.begin(), log.end(), [&](const Change& change) {
           return change.kind != ChangeKind::kRepair && is_at_or_after(change.version);
         });
}

Version GetSyncedVersion(const ReplicaProgress& progress, uint64_t block) {
  if (!progress.gap) return progress.last;
  const Gap& gap = *progress.gap;
  if (block >= gap.copy_cursor) return {};
  if (gap.watermark == progress.run_start || block < progress.GetSyncedBlockLimit()) {
    return progress.last;
  }
  return block < gap.delta_cursor ? gap.delta_watermark : gap.base;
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

std::vector<ZeroRun> ListWrittenBlocks(const ChangeLog& log, Version version) {
  RangeSet unwritten;
  unwritten.Add({0, kSegmentBlockLimit});
  std::vector<Change> writes;
  std::ranges::copy_if(log, std::back_inserter(writes), [&](const Change& change) {
    return change.kind != ChangeKind::kRepair && change.version > version &&
           change.blocks.GetCount() != 0;
  });
  std::ranges::stable_sort(writes, {}, &Change::layer);
  std::vector<ZeroRun> parts;
  for (const Change& write : writes) {
    for (const BlockRange blocks : unwritten.ListRanges(write.blocks, SIZE_MAX)) {
      parts.push_back({blocks, write.layer});
    }
    unwritten.Remove(write.blocks);
  }
  std::ranges::sort(parts, {}, &ZeroRun::blocks);
  return parts;
}

std::vector<Replacement> ExcludeNewerWrites(std::span<const Replacement> replacements,
                                            std::span<const Change> newer_writes) {
  std::vector<Replacement> parts;
  for (const auto& [range, layers] : replacements) {
    std::vector<const Change*> overlapping;
    std::vector<uint64_t> boundaries{range.begin, range.end};
    for (const Change& write : newer_writes) {
      if (write.blocks.begin >= range.end || write.blocks.end <= range.begin) continue;
      overlapping.push_back(&write);
      boundaries.push_back(std::max(write.blocks.begin, range.begin));
      boundaries.push_back(std::min(write.blocks.end, range.end));
    }
    std::sort(boundaries.begin(), boundaries.end());
    boundaries.erase(std::unique(boundaries.begin(), boundaries.end()), boundaries.end());
    for (size_t i = 0; i + 1 < boundaries.size(); ++i) {
      Replacement& part =
          parts.emplace_back(Replacement{{boundaries[i], boundaries[i + 1]}, layers});
      for (const Change* write : overlapping) {
        if (write->blocks.begin <= part.blocks.begin && part.blocks.end <= write->blocks.end) {
          part.layers.end = std::clamp(write->layer, layers.begin, part.layers.end);
        }
      }
    }
  }
  return parts;
}

std::vector<Replacement> ListTrimmedParts(std::span<const Replacement> replacements,
                                          std::span<const BlockRecord> records) {
  std::vector<Replacement> parts;
  auto record = records.begin();
  for (Replacement rest : replacements) {
    for (; record != records.end() && record->block < rest.blocks.end; ++record) {
      const uint64_t block = record->block;
      if (rest.blocks.begin < block) parts.push_back({{rest.blocks.begin, block}, rest.layers});
      rest.blocks.begin = block + 1;
      const bool is_highest = record + 1 == records.end() || (record + 1)->block != block;
      if (is_highest && IsTrim(record->kind))
        AppendOverlay({block, block + 1}, record->layer, parts);
    }
    if (rest.blocks.begin < rest.blocks.end) parts.push_back(rest);
  }
  return parts;
}

std::vector<Replacement> ListOverlays(std::span<const BlockRecord> records,
                                      std::span<const ZeroRun> zero_runs) {
  std::vector<Replacement> parts;
  auto run = zero_runs.begin();
  for (const BlockRecord& record : records) {
    for (; run != zero_runs.end() && run->blocks.begin <= record.block; ++run) {
      AppendOverlay(run->blocks, run->layer, parts);
    }
    AppendOverlay({record.block, record.block + 1}, record.layer, parts);
  }
  for (; run != zero_runs.end(); ++run) AppendOverlay(run->blocks, run->layer, parts);
  return parts;
}

}  // namespace petal
