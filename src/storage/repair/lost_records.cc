#include "storage/repair/lost_records.h"

#include <algorithm>
#include <set>

#include "blockstore/index/layer_groups.h"
#include "blockstore/version_bound.h"
#include "storage/replica/change_log.h"

namespace petal {
namespace {

// One block, as one live layer sees it.
struct VisibleBlock {
  uint64_t block = 0;
  Layer layer = 0;

  bool IsWithin(BlockRange blocks) const { return block >= blocks.begin && block < blocks.end; }
};

VisibleBlock GetVisibleBlock(const BlockRecord& record, const LayerSet& live_layers) {
  return {record.block, GetLayerGroup(live_layers, record.layer).end - 1};
}

// Returns the highest version in the change log of `replica` that affects `key`.
Version FindLastChange(const RecordBatch& replica, VisibleBlock key, bool counts_repairs) {
  Version last;
  for (const Change& change : replica.changes) {
    if (key.IsWithin(change.blocks) &&
        (change.layer <= key.layer || change.layer == kSalvageLayer) &&
        (counts_repairs || change.kind != ChangeKind::kRepair))
      last = std::max(last, change.version);
  }
  return last;
}

Version FindLastWrite(const RecordBatch& replica, VisibleBlock key) {
  return FindLastChange(replica, key, /*counts_repairs=*/false);
}

// Returns null if no run contains `block`.
const ZeroRun* FindZeroRun(const RecordBatch& replica, uint64_t block) {
  const auto run = std::ranges::partition_point(
      replica.zero_runs, [block](const ZeroRun& each) { return each.blocks.end <= block; });
  return run != replica.zero_runs.end() && run->blocks.begin <= block ? &*run : nullptr;
}

// Returns nothing if `replica` has no record for `key`, not even a tombstone.
std::optional<BlockRecord> FindVisibleRecord(const RecordBatch& replica, VisibleBlock key) {
  const auto records =
      std::ranges::equal_range(replica.records.records, key.block, {}, &BlockRecord::block);
  const auto above = std::ranges::upper_bound(records, key.layer, {}, &BlockRecord::layer);
  if (above != records.begin()) return *std::prev(above);
  const ZeroRun* run = FindZeroRun(replica, key.block);
  if (run == nullptr || run->layer > key.layer) return std::nullopt;
  return BlockRecord{key.block, 0, RecordKind::kZero};
}

// Returns the last version up to `version` that is provably on the history; Version() if none is.
Version ClipToHistory(const SegmentConfig& config, Version version) {
  version = std::min(version, config.FindGenerationEnd(version.generation).value_or(version));
  return config.IsOnHistory(version) ? version : Version();
}

// Returns a version after which no write up to the last one of `replica` has changed `key`.
Version FindWriteBound(const RecordBatch& replica, VisibleBlock key) {
  const ReplicaProgress& progress = replica.progress;
  const std::optional<BlockRecord> record = FindVisibleRecord(replica, key);
  // Unlike the change log, the index never forgets a write.
  Version index_bound = progress.last;
  if (record && record->kind == RecordKind::kLost) {
    index_bound = DecodeVersionBound(record->checksum, progress.last.generation);
  } else if (!record && progress.IsMergeSource()) {
    index_bound = progress.run_start;
  }
  const Version run_bound =
      std::min(index_bound, std::max(progress.horizon, FindLastWrite(replica, key)));
  if (run_bound > progress.run_start || GetSyncedVersion(progress, key.block) != progress.last)
    return std::max(run_bound, progress.run_start);
  // Only repairs show the writes that the replica has skipped, and only once it is complete.
  const Version log_bound =
      progress.IsComplete()
          ? std::max(progress.horizon, FindLastChange(replica, key, /*counts_repairs=*/true))
          : progress.run_start;
  return std::min({progress.run_start, index_bound, log_bound});
}

// Returns a version up to which `replica` has every write of `key`.
Version FindSyncedVersion(const RecordBatch& replica, VisibleBlock key) {
  const ReplicaProgress& progress = replica.progress;
  // Layers only grow, so a write leaves no earlier one missing in its layer or above.
  const Version last_write = FindLastWrite(replica, key);
  if (last_write > progress.run_start ||
      (progress.IsMergeSource() && FindVisibleRecord(replica, key)))
    return progress.last;
  return std::max(last_write, GetSyncedVersion(progress, key.block));
}

// Returns whether `witness` has the content that `key` has had from `write_bound` up to `last`.
bool HasContent(const RecordBatch& witness, const SegmentConfig& config, VisibleBlock key,
                Version write_bound, Version last) {
  const ReplicaProgress& progress = witness.progress;
  const Version shared = ClipToHistory(config, std::min(last, FindSyncedVersion(witness, key)));
  // Without abandoned writes, its changes up to `last` have only copied the same content.
  const bool is_linear =
      progress.gap && progress.gap->has_linear_history && config.IsOnHistory(progress.last);
  const Version max_change = is_linear ? std::max(shared, ClipToHistory(config, last)) : shared;
  return shared != Version() && shared >= write_bound &&
         std::max(last, progress.last).generation <= config.generation &&
         std::max(progress.horizon, FindLastChange(witness, key, /*counts_repairs=*/true)) <=
             max_change;
}

// Returns whether a hole at `key` tells nothing: the replica has skipped every write of the block,
// or has only the state of a new segment.
bool PrecedesFirstWrite(const RecordBatch& replica, VisibleBlock key) {
  const ReplicaProgress& progress = replica.progress;
  const Version synced = FindSyncedVersion(replica, key);
  const bool has_earlier_write = FindLastWrite(replica, key) != Version() ||
                                 (progress.horizon != Version() && progress.horizon <= synced);
  return synced == Version() || (synced.sequence == 0 && progress.gap &&
                                 progress.gap->StartedEmpty() && !has_earlier_write);
}

// Returns false if `witness` provably lacks the content of `key` that `target` has lost.
bool MayHaveContent(const RecordBatch& target, const RecordBatch& witness,
                    const SegmentConfig& config, VisibleBlock key, Version write_bound) {
  const std::optional<BlockRecord> record = FindVisibleRecord(witness, key);
  const Version synced = FindSyncedVersion(witness, key);
  if (record ? record->kind == RecordKind::kLost : PrecedesFirstWrite(witness, key)) return false;
  // `disk recover` has already taken what it could.
  if (synced.generation < config.reset_generation &&
      write_bound <= Version{config.reset_generation, 0})
    return false;
  const Version write = FindLastWrite(target, key);
  const bool has_missed_write =
      synced != Version() &&
      write <= std::max(target.progress.acknowledged, witness.progress.acknowledged) &&
      config.IsOnHistory(write) &&
      write > std::max({synced, witness.progress.horizon,
                        FindLastChange(witness, key, /*counts_repairs=*/true)});
  return !has_missed_write;
}

// A spare has no records but those of its logged writes.
bool IsProvablyAbsent(const RecordBatch& replica, VisibleBlock key) {
  return replica.progress.HoldsOnlyRun() &&
         replica.progress.horizon <= replica.progress.run_start &&
         FindLastWrite(replica, key) <= replica.progress.run_start;
}

// Returns the record that `witness` shows for `key`, without its data; a tombstone if it has none.
BlockRecord CopyVisibleRecord(const RecordBatch& witness, VisibleBlock key) {
  BlockRecord copy =
      FindVisibleRecord(witness, key).value_or(BlockRecord{key.block, 0, RecordKind::kZero});
  if (copy.kind == RecordKind::kData) copy.kind = RecordKind::kDamaged;
  return copy;
}

// Returns whether `copy`, a result of CopyVisibleRecord, shows the same content as `lower`.
bool RepeatsRecord(const BlockRecord& copy, const BlockRecord& lower) {
  const RecordKind kind = lower.kind == RecordKind::kData ? RecordKind::kDamaged : lower.kind;
  return copy.kind == kind && copy.checksum == lower.checksum;
}

// Returns the first layers of the groups within `layers` in which `block` of either replica may
// differ from the group below, ascending.
std::set<Layer> ListChangedGroups(const RecordBatch& target, const RecordBatch& witness,
                                  const LayerSet& live_layers, uint64_t block, LayerRange layers) {
  std::set<Layer> groups;
  const auto add_group = [&](BlockRange blocks, Layer layer) {
    if (layer >= layers.begin && layer < layers.end && VisibleBlock{block}.IsWithin(blocks))
      groups.insert(GetLayerGroup(live_layers, layer).begin);
  };
  if (layers.begin >= layers.end) return groups;
  for (const BlockRecord& record :
       std::ranges::equal_range(witness.records.records, block, {}, &BlockRecord::block))
    add_group({block, block + 1}, record.layer);
  if (const ZeroRun* run = FindZeroRun(witness, block)) add_group(run->blocks, run->layer);
  for (const RecordBatch* replica : {&target, &witness}) {
    for (const Change& change : replica->changes) add_group(change.blocks, change.layer);
  }
  return groups;
}

// Resolves the kLost records of one replica, in ascending order.
struct LostRecordResolver {
  // `is_implied` if `target` lacks `lost`, for which the kLost record below it stands.
  void ResolveRecord(BlockRecord lost, bool is_implied);

  const RecordBatch& target;
  const RecordBatch& witness;
  const SegmentConfig& config;
  const UnprovenContent unproven_content;
  const LayerSet live_layers = target.layers.Intersect(witness.layers);
  ResolvedRecords result;
};

void LostRecordResolver::ResolveRecord(BlockRecord lost, bool is_implied) {
  std::vector<BlockRecord>& resolved = result.records;
  const VisibleBlock key = GetVisibleBlock(lost, live_layers);
  const bool is_lowest = resolved.empty() || resolved.back().block != key.block;
  if (is_lowest && IsProvablyAbsent(target, key)) return;

  Version write_bound = FindWriteBound(target, key);
  if (const Version witness_bound = FindWriteBound(witness, key);
      witness_bound < write_bound && write_bound <= ClipToHistory(config, witness.progress.last)) {
    write_bound = witness_bound;
    lost.checksum = EncodeVersionBound(write_bound);
  }
  BlockRecord copy = CopyVisibleRecord(witness, key);
  if (copy.kind == RecordKind::kLost ||
      !HasContent(witness, config, key, write_bound, target.progress.last)) {
    const bool is_unproven = MayHaveContent(target, witness, config, key, write_bound);
    if (!is_unproven || unproven_content == UnprovenContent::kReject) {
      if (is_implied && !is_lowest && !is_unproven && RepeatsRecord(lost, resolved.back())) return;
      resolved.push_back(lost);
      if (is_unproven) result.unproven.push_back(lost);
      return;
    }
  }
  // A replica with a gap keeps every tombstone, because lower layers may arrive later.
  const bool is_redundant = is_lowest
                                ? copy.kind == RecordKind::kZero && target.progress.IsComplete()
                                : copy.layer < GetLayerGroup(live_layers, lost.layer).begin &&
                                      RepeatsRecord(copy, resolved.back());
  copy.layer = std::max(copy.layer, lost.layer);
  if (!is_redundant) resolved.push_back(copy);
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

void ApplyHistoryToLostRecords(RecordBatch& batch) {
  std::erase_if(batch.records.records, [&](const BlockRecord& record) {
    return record.kind == RecordKind::kLost &&
           IsProvablyAbsent(batch, GetVisibleBlock(record, batch.layers));
  });
  for (BlockRecord& record : batch.records.records) {
    if (record.kind != RecordKind::kLost) continue;
    record.checksum =
        EncodeVersionBound(FindWriteBound(batch, GetVisibleBlock(record, batch.layers)));
  }
}

ResolvedRecords ResolveLostRecords(const RecordBatch& target, const RecordBatch& witness,
                                   const SegmentConfig& config, UnprovenContent unproven_content) {
  LostRecordResolver resolver{target, witness, config, unproven_content};
  const LayerSet& live_layers = resolver.live_layers;
  const std::vector<BlockRecord>& records = target.records.records;
  for (auto record = records.begin(); record != records.end(); ++record) {
    const VisibleBlock key = GetVisibleBlock(*record, live_layers);
    const auto contains_block = [key](BlockRange blocks) { return key.IsWithin(blocks); };
    if (record->kind != RecordKind::kLost || std::ranges::none_of(witness.ranges, contains_block)) {
      resolver.result.records.push_back(*record);
      continue;
    }
    LayerRange higher_layers{.begin = key.layer + 1};
    if (const auto next = std::next(record); next != records.end() && next->block == key.block) {
      if (next->layer <= key.layer) continue;
      higher_layers.end = GetLayerGroup(live_layers, next->layer).begin;
    }
    resolver.ResolveRecord(*record, /*is_implied=*/false);
    // The leaf of a replica with a gap may have lacked these layers.
    for (const Layer layer :
         ListChangedGroups(target, witness, live_layers, key.block, higher_layers)) {
      resolver.ResolveRecord({key.block, layer, RecordKind::kLost, record->checksum},
                             /*is_implied=*/true);
    }
  }
  return std::move(resolver.result);
}

uint64_t FindUniformEnd(const RecordBatch& target, const RecordBatch& witness, BlockRange run) {
  const auto add_boundaries = [&run](uint64_t first, uint64_t second) {
    for (const uint64_t boundary : {first, second}) {
      if (boundary > run.begin) run.end = std::min(run.end, boundary);
    }
  };
  for (const RecordBatch* replica : {&target, &witness}) {
    for (const Change& change : replica->changes)
      add_boundaries(change.blocks.begin, change.blocks.end);
    if (const std::optional<Gap>& gap = replica->progress.gap)
      add_boundaries(gap->copy_cursor, gap->delta_cursor);
  }
  for (const BlockRange range : witness.ranges) add_boundaries(range.begin, range.end);
  for (const ZeroRun& zeros : witness.zero_runs)
    add_boundaries(zeros.blocks.begin, zeros.blocks.end);
  for (const BlockRecord& record : witness.records.records)
    add_boundaries(record.block, record.block + 1);
  return run.end;
}

}  // namespace petal
