#include "storage/repair/lost_records.h"

#include <algorithm>

#include "blockstore/index/layer_groups.h"
#include "storage/replica/change_log.h"

namespace petal {
namespace {

// One block, as one live layer sees it.
struct VisibleBlock {
  uint64_t block = 0;
  Layer layer = 0;

  bool IsWithin(BlockRange blocks) const { return block >= blocks.begin && block < blocks.end; }
};

bool HasChangeAfter(const RecordBatch& replica, VisibleBlock key, Version version,
                    bool counts_repairs) {
  return std::ranges::any_of(replica.changes, [&](const Change& change) {
    return key.IsWithin(change.blocks) && change.version > version &&
           (change.layer <= key.layer || change.layer == kSalvageLayer) &&
           (counts_repairs || change.kind != ChangeKind::kRepair);
  });
}

bool IsWrittenInRun(const RecordBatch& replica, VisibleBlock key) {
  return HasChangeAfter(replica, key, replica.progress.run_start, /*counts_repairs=*/false);
}

// As in a delta sync, that holds if neither has changed the block since a version that both share.
bool IsContentShared(const RecordBatch& target, const RecordBatch& witness,
                     const SegmentConfig& config, VisibleBlock key) {
  // Layers only grow, so a write leaves no earlier one missing in its layer or above.
  Version shared =
      std::min(target.progress.last, IsWrittenInRun(witness, key)
                                         ? witness.progress.last
                                         : GetSyncedVersion(witness.progress, key.block));
  shared = std::min(shared, config.FindGenerationEnd(shared.generation).value_or(shared));
  // Only repairs show the writes that the target has skipped, and only once it is complete.
  const bool precedes_run = shared < target.progress.run_start;
  return shared != Version() && config.IsOnHistory(shared) &&
         std::max(target.progress.last, witness.progress.last).generation <= config.generation &&
         shared >= std::max(target.progress.horizon, witness.progress.horizon) &&
         (!precedes_run || target.progress.IsComplete()) &&
         !HasChangeAfter(target, key, shared, precedes_run) &&
         !HasChangeAfter(witness, key, shared, /*counts_repairs=*/true);
}

// A spare has no records but those of its logged writes.
bool IsProvablyAbsent(const RecordBatch& replica, VisibleBlock key) {
  return replica.progress.HoldsOnlyRun() &&
         replica.progress.horizon <= replica.progress.run_start && !IsWrittenInRun(replica, key);
}

// Returns the record that `witness` shows for `key`, without its data; a tombstone if it has none.
BlockRecord CopyVisibleRecord(const RecordBatch& witness, VisibleBlock key) {
  BlockRecord copy = {key.block, 0, RecordKind::kZero};
  for (const BlockRecord& record :
       std::ranges::equal_range(witness.records.records, key.block, {}, &BlockRecord::block)) {
    if (record.layer > key.layer) break;
    copy = record;
  }
  if (copy.kind == RecordKind::kData) copy.kind = RecordKind::kDamaged;
  return copy;
}

// Returns whether `copy`, a result of CopyVisibleRecord, shows the same content as `lower`.
bool RepeatsRecord(const BlockRecord& copy, const BlockRecord& lower) {
  const RecordKind kind = lower.kind == RecordKind::kData ? RecordKind::kDamaged : lower.kind;
  return copy.kind == kind && copy.checksum == lower.checksum && kind != RecordKind::kLost;
}

}  // namespace

std::vector<BlockRange> ListLostBlocks(std::span<const BlockRecord> records) {
  std::vector<BlockRange> ranges;
  for (const BlockRecord& record : records) {
    if (record.kind == RecordKind::kLost) ranges.push_back({record.block, record.block + 1});
  }
  MergeRanges(ranges);
  return ranges;
}

std::vector<BlockRecord> ResolveLostRecords(const RecordBatch& target, const RecordBatch& witness,
                                            const SegmentConfig& config) {
  const LayerSet live_layers = target.layers.Intersect(witness.layers);
  const std::vector<BlockRecord>& records = target.records.records;
  std::vector<BlockRecord> resolved;
  for (auto record = records.begin(); record != records.end(); ++record) {
    const LayerRange group = GetLayerGroup(live_layers, record->layer);
    const VisibleBlock key = {record->block, group.end - 1};
    const auto contains_block = [key](BlockRange blocks) { return key.IsWithin(blocks); };
    if (record->kind != RecordKind::kLost || std::ranges::none_of(witness.ranges, contains_block)) {
      resolved.push_back(*record);
      continue;
    }
    const auto next = std::next(record);
    const bool is_hidden =
        next != records.end() && next->block == key.block && next->layer <= key.layer;
    const bool is_lowest = resolved.empty() || resolved.back().block != key.block;
    if (is_hidden || (is_lowest && IsProvablyAbsent(target, key))) continue;
    if (!IsContentShared(target, witness, config, key)) {
      resolved.push_back(*record);
      continue;
    }
    BlockRecord copy = CopyVisibleRecord(witness, key);
    // A replica with a gap keeps every tombstone, because lower layers may arrive later.
    const bool is_redundant =
        is_lowest ? copy.kind == RecordKind::kZero && target.progress.IsComplete()
                  : copy.layer < group.begin && RepeatsRecord(copy, resolved.back());
    copy.layer = std::max(copy.layer, record->layer);
    if (!is_redundant) resolved.push_back(copy);
  }
  return resolved;
}

}  // namespace petal
