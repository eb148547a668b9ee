#include "storage/repair/repairer.h"

#include <algorithm>

#include "base/coverage.h"
#include "blockstore/index/layer_groups.h"
#include "protocol/conversions.h"
#include "storage/repair/merged_runs.h"
#include "storage/repair/record_transfer.h"
#include "storage/replica/change_log.h"

// The callers of these methods have checked that the replica has a gap.
// NOLINTBEGIN(bugprone-unchecked-optional-access)

namespace petal {
namespace {

constexpr Duration kOwnerTimeout = 2s;
constexpr Duration kOwnerPollInterval = 1ms;
constexpr Duration kDamagePollInterval = 10ms;
// A zero run may hide any amount of data. A merge applies it to this many records in one mutation,
// and waits for a commit after this many.
constexpr uint64_t kMaxOverlaidRecordCount = 1024;
constexpr uint64_t kMaxOverlaidRecordsPerCommit = 16 * kMaxOverlaidRecordCount;

// Removes the blocks below `end` from the front of `ranges`.
void RemovePrefix(std::span<BlockRange>& ranges, uint64_t end) {
  while (!ranges.empty() && ranges.front().end <= end) ranges = ranges.subspan(1);
  if (!ranges.empty()) ranges.front().begin = std::max(ranges.front().begin, end);
}

// Returns the end of the generation of `version` if that is known to lie below it.
Version OmitAbandonedWrites(const SegmentConfig& config, Version version) {
  return std::min(version, config.FindGenerationEnd(version.generation).value_or(version));
}

}  // namespace

Repairer::Repairer(Replica& replica, RepairUrgency urgency)
    : replica_(replica),
      store_(replica.GetStore()),
      context_(store_.GetContext()),
      urgency_(urgency) {}

Status Repairer::ChooseSource() {
  const SegmentView& view = replica_.GetView();
  std::vector<RepairSource> sources;
  for (const ReplicaEntry& entry : view.config.replicas) {
    if (entry.IsCurrent()) sources.push_back({entry.store, view.GetAddress(entry)});
  }
  if (sources.empty()) return absl::UnavailableError("no current replica");
  source_ = sources[context_.node.loop.GetRandom() % sources.size()];
  return absl::OkStatus();
}

RepairUrgency Repairer::GetUrgency() const {
  const bool has_two_copies =
      std::ranges::count_if(replica_.GetView().config.replicas, &ReplicaEntry::IsCurrent) >= 2;
  return has_two_copies && urgency_ != RepairUrgency::kBlocking ? RepairUrgency::kBackground
                                                                : urgency_;
}

void Repairer::LowerUrgency(RepairUrgency urgency) {
  if (urgency_ != RepairUrgency::kBlocking) urgency_ = std::max(urgency_, urgency);
}

Task<StatusOr<pb::MissedBlocks>> Repairer::ListMissed(Gap gap, Version run_start,
                                                      std::optional<Version> merge_end) {
  const ReplicaProgress& progress = replica_.GetProgress();
  pb::Request request;
  pb::ListMissed& list = *request.mutable_list_missed();
  list.set_store(source_.store);
  *list.mutable_segment() = Encode(replica_.GetId());
  *list.mutable_gap() = Encode(gap);
  *list.mutable_run_start() = Encode(run_start);
  list.set_is_merge(merge_end.has_value());
  if (merge_end) *list.mutable_merge_end() = Encode(*merge_end);
  list.set_generation(progress.last.generation);
  PETAL_CO_ASSIGN_OR_RETURN(
      pb::Response response,
      co_await CallSource(store_, source_, replica_.GetId(), std::move(request)));
  co_return std::move(*response.mutable_missed_blocks());
}

Task<StatusOr<RecordBatch>> Repairer::Fetch(std::span<const BlockRange> ranges,
                                            FetchContent content) {
  MarkCovered("repair.fetch");
  PETAL_CO_ASSIGN_OR_RETURN(
      RecordBatch batch,
      co_await FetchRecords(store_, source_, replica_.GetId(), ranges, GetUrgency(), content));
  // The source has freed the records that only its deleted snapshots saw.
  replica_.ApplyLayers(batch.layers);
  co_return batch;
}

Task<StatusOr<Repairer::InstallBatch>> Repairer::FetchForInstall(std::span<const BlockRange> ranges,
                                                                 Mode mode, FetchContent content) {
  if (mode != Mode::kMerge) {
    PETAL_CO_ASSIGN_OR_RETURN(RecordBatch batch, co_await Fetch(ranges, content));
    std::vector<Replacement> replacements;
    replacements.reserve(batch.ranges.size());
    for (const BlockRange range : batch.ranges) replacements.push_back({range});
    co_return InstallBatch{std::move(batch), std::move(replacements)};
  }
  PETAL_CO_ASSIGN_OR_RETURN(InstallBatch batch, co_await FetchRun(source_, ranges, content));
  PETAL_CO_RETURN_IF_ERROR(co_await AddEarlierRuns(batch, content));
  // The source may have been dropped and added again since the last batch.
  if (batch.progress.run_start >
      merge_start_.value_or(replica_.GetProgress().GetCompleteVersion())) {
    co_return absl::AbortedError("the source no longer covers this replica's gap");
  }
  co_return batch;
}

Task<StatusOr<Repairer::InstallBatch>> Repairer::FetchRun(RepairSource source,
                                                          std::span<const BlockRange> ranges,
                                                          FetchContent content) {
  MarkCovered("repair.fetch");
  PETAL_CO_ASSIGN_OR_RETURN(
      RecordBatch batch,
      co_await FetchRecords(store_, source, replica_.GetId(), ranges, GetUrgency(), content,
                            /*accepts_logged_writes=*/merge_start_.has_value()));
  replica_.ApplyLayers(batch.layers);
  if (batch.progress.IsMergeSource()) {
    if (!batch.progress.HoldsOnlyRun()) MarkCovered("repair.merge_from_copy");
    std::vector<Replacement> overlays = ListOverlays(batch.records.records, batch.zero_runs);
    co_return InstallBatch{std::move(batch), std::move(overlays)};
  }
  if (!batch.has_logged_writes)
    co_return absl::AbortedError("the source may have outdated records");
  MarkCovered("repair.merge_of_logged_writes");
  batch.progress.run_start = std::max(batch.progress.run_start, batch.progress.horizon);
  RunContent run{std::move(batch.records), ListOverlays({}, batch.zero_runs),
                 batch.ranges.back().end};
  // Compaction may have moved the records of those writes down.
  for (Replacement& overlay : run.overlays) {
    overlay.layers.begin = GetLayerGroup(batch.layers, overlay.layers.begin).begin;
  }
  batch.records = ListOverlaidRecords(run);
  co_return InstallBatch{std::move(batch), std::move(run.overlays)};
}

Task<Status> Repairer::AddEarlierRuns(InstallBatch& batch, FetchContent content) {
  for (size_t count = earlier_sources_.size(); count > 0; --count) {
    MarkCovered("repair.merge_of_several_runs");
    PETAL_CO_ASSIGN_OR_RETURN(
        InstallBatch earlier,
        co_await FetchRun(earlier_sources_[count - 1].source, batch.ranges, content));
    const SegmentConfig& config = replica_.GetView().config;
    const Version last = earlier.progress.last;
    const bool is_adjacent = last >= batch.progress.run_start && last <= batch.progress.last &&
                             config.IsOnHistory(last) && config.IsOnHistory(batch.progress.last);
    if (!is_adjacent) {
      co_return absl::AbortedError("the runs of the sources are no longer adjacent");
    }
    RunContent combined = CombineRuns(
        {std::move(earlier.records), std::move(earlier.replacements), earlier.ranges.back().end},
        {std::move(batch.records), std::move(batch.replacements), batch.ranges.back().end});
    batch.records = std::move(combined.records);
    batch.replacements = std::move(combined.overlays);
    batch.ranges = ClipRanges(batch.ranges, {0, combined.end_block});
    batch.progress.run_start = earlier.progress.run_start;
  }
  co_return absl::OkStatus();
}

Task<Status> Repairer::Sync() {
  PETAL_CO_RETURN_IF_ERROR(ChooseSource());
  co_return co_await CloseGap();
}

Task<Status> Repairer::SyncFrom(RepairSource source) {
  if (replica_.GetProgress().IsComplete()) co_return absl::OkStatus();
  MarkCovered("repair.sync_under_seal");
  ForgetDeltaCursor();
  // The source may hold parts of writes that this replica never logs.
  UpdateProgress([](ReplicaProgress& progress) { progress.gap->has_linear_history = false; });
  source_ = std::move(source);
  co_return co_await CloseGap();
}

Task<Status> Repairer::CloseGap() {
  PETAL_CO_RETURN_IF_ERROR(co_await CopyMissedBlocks());
  const uint64_t cursor = replica_.GetProgress().gap->copy_cursor;
  if (cursor != kSegmentBlockLimit) {
    LowerUrgency(RepairUrgency::kRedundancy);
    MarkCovered(cursor == 0 ? "repair.full_copy" : "repair.full_copy_resumed");
    std::vector<BlockRange> remainder(1, BlockRange{cursor, kSegmentBlockLimit});
    PETAL_CO_RETURN_IF_ERROR(co_await CopyRanges(std::move(remainder), Mode::kFullCopy));
  }
  // A seal may make a complete replica current, and drop the one with the last intact copy.
  while (replica_.HasUnreportedDamage()) co_await Sleep(context_.node.loop, kDamagePollInterval);
  UpdateProgress([](ReplicaProgress& progress) { progress.gap.reset(); });
  co_return absl::OkStatus();
}

// Moves the gap's watermark to the start of the run, by copying or by requiring a full copy.
Task<Status> Repairer::CopyMissedBlocks() {
  const Version run_start = replica_.GetProgress().run_start;
  const Gap gap = *replica_.GetProgress().gap;
  if (gap.watermark == run_start) co_return absl::OkStatus();
  PETAL_CO_ASSIGN_OR_RETURN(const pb::MissedBlocks missed,
                            co_await ListMissed(gap, run_start, std::nullopt));

  const Version from = Decode(missed.from());
  const bool is_log_trimmed = missed.needs_full_copy() || replica_.GetProgress().horizon > from;
  // A full copy forgets the gap, which a merge from a spare needs. A delta of all blocks keeps it.
  const auto may_be_merge_source = [&](const ReplicaEntry& entry) {
    return entry.IsInWriteSet() && !entry.IsCurrent() && entry.store != store_.GetId();
  };
  const bool has_spare =
      std::ranges::any_of(replica_.GetView().config.replicas, may_be_merge_source);
  const bool keeps_gap = (has_spare || gap.delta_cursor != 0) && MayStoreDeltaCursor() &&
                         replica_.GetProgress().GetCompleteVersion() != Version();
  const bool needs_full_copy = is_log_trimmed && !keeps_gap;
  // To a new replica, the changes since the beginning are everything.
  if (from.sequence == 0 || is_log_trimmed) LowerUrgency(RepairUrgency::kRedundancy);
  if (!needs_full_copy) {
    MarkCovered(is_log_trimmed ? "repair.full_copy" : "repair.delta");
    // The replica's own changes may be writes that were never acknowledged, and are reverted.
    std::vector<BlockRange> ranges = ListChangedBlocks(replica_.GetChanges(), from, run_start);
    if (!ranges.empty()) MarkCovered("repair.own_changes");
    const std::vector<BlockRange> missed_ranges = Decode(missed.ranges());
    ranges.insert(ranges.end(), missed_ranges.begin(), missed_ranges.end());
    if (is_log_trimmed) ranges.push_back({0, kSegmentBlockLimit});
    MergeRanges(ranges);
    ranges = ClipRanges(ranges, {0, gap.copy_cursor});
    PETAL_CO_RETURN_IF_ERROR(co_await UpdateCopiedBlocks());
    PETAL_CO_RETURN_IF_ERROR(co_await CopyRanges(std::move(ranges), Mode::kDelta));
  }
  UpdateProgress([&](ReplicaProgress& progress) {
    progress.gap->base = progress.gap->watermark = run_start;
    progress.gap->delta_cursor = 0;
    if (needs_full_copy) progress.gap->copy_cursor = 0;
  });
  co_return absl::OkStatus();
}

Task<Status> Repairer::UpdateCopiedBlocks() {
  const ReplicaProgress progress = replica_.GetProgress();
  const uint64_t cursor = progress.gap->delta_cursor;
  if (cursor == progress.GetSyncedBlockLimit()) co_return absl::OkStatus();
  const Gap gap{progress.gap->delta_watermark, progress.gap->delta_watermark};
  PETAL_CO_ASSIGN_OR_RETURN(const pb::MissedBlocks missed,
                            co_await ListMissed(gap, progress.run_start, std::nullopt));
  // The delta then starts from its first block.
  if (missed.needs_full_copy() || replica_.GetProgress().horizon > gap.watermark) {
    co_return absl::OkStatus();
  }
  MarkCovered("repair.delta_resumed_in_new_run");
  // Its kRepair changes need no second copy: it has itself logged each write that they contain.
  std::vector<BlockRange> ranges = Decode(missed.ranges());
  for (const Change& write : ListWritesAfter(replica_.GetChanges(), gap.watermark)) {
    if (write.version <= progress.run_start) ranges.push_back(write.blocks);
  }
  MergeRanges(ranges);
  ranges = ClipRanges(ranges, {0, cursor});
  PETAL_CO_RETURN_IF_ERROR(co_await CopyRanges(std::move(ranges), Mode::kBelowDeltaCursor));
  SetDeltaCursor(cursor);
  co_return absl::OkStatus();
}

bool Repairer::MayStoreDeltaCursor() const {
  // A sync under a seal may copy writes that this replica has not logged.
  return urgency_ != RepairUrgency::kBlocking;
}

void Repairer::SetDeltaCursor(uint64_t block) {
  if (!MayStoreDeltaCursor()) return;
  UpdateProgress([&](ReplicaProgress& progress) {
    progress.gap->delta_cursor = block;
    progress.gap->delta_watermark = progress.run_start;
  });
}

void Repairer::AdvanceCopyCursor(uint64_t block) {
  if (replica_.GetProgress().gap->copy_cursor == block) return;
  UpdateProgress([&](ReplicaProgress& progress) {
    progress.gap->copy_cursor = block;
    // The copy is not logged. Until it ends, the replica is no source, and a salvage needs the
    // changes of earlier runs.
    if (block == kSegmentBlockLimit) {
      progress.horizon = std::max(progress.horizon, progress.run_start);
    }
  });
}

void Repairer::ForgetDeltaCursor() {
  if (replica_.GetProgress().IsComplete()) return;
  UpdateProgress([](ReplicaProgress& progress) { progress.gap->delta_cursor = 0; });
}

Task<Status> Repairer::CopyRanges(std::vector<BlockRange> ranges, Mode mode) {
  std::span<BlockRange> remaining = ranges;
  if (mode != Mode::kFullCopy && replica_.GetProgress().GetSyncedBlockLimit() != 0) {
    MarkCovered("repair.delta_resumed");
    RemovePrefix(remaining, replica_.GetProgress().GetSyncedBlockLimit());
  }
  bool has_copied_trims = false;
  while (!remaining.empty()) {
    if (NeedsTrimsFirst() && !std::exchange(has_copied_trims, true)) {
      std::vector<BlockRange> uncopied(remaining.begin(), remaining.end());
      // The trims of a full copy lie beyond its cursor, so they are logged.
      const Mode trim_mode = mode == Mode::kFullCopy ? Mode::kDelta : mode;
      PETAL_CO_RETURN_IF_ERROR(co_await CopyTrims(std::move(uncopied), trim_mode));
    }
    const Semaphore::Permit permit =
        co_await store_.GetRepairBudget().AcquireFetchPermit(GetUrgency(), replica_.IsCovered());
    PETAL_CO_ASSIGN_OR_RETURN(const InstallBatch batch, co_await FetchForInstall(remaining, mode));
    PETAL_CO_RETURN_IF_ERROR(co_await InstallWhenReady(batch, mode));
    const uint64_t end = batch.ranges.back().end;
    RemovePrefix(remaining, end);
    if (mode == Mode::kDelta) SetDeltaCursor(end);
    if (mode == Mode::kFullCopy) AdvanceCopyCursor(end);
  }
  co_return absl::OkStatus();
}

bool Repairer::NeedsTrimsFirst() const {
  const StoreUsage usage = store_.GetBlocks().GetUsage();
  return !replica_.GetProgress().gap->started_empty &&
         static_cast<double>(usage.used_bytes) >
             context_.options.trims_first_fill * static_cast<double>(usage.capacity_bytes);
}

Task<Status> Repairer::CopyTrims(std::vector<BlockRange> ranges, Mode mode) {
  for (std::span<BlockRange> remaining = ranges; !remaining.empty();) {
    PETAL_CO_ASSIGN_OR_RETURN(InstallBatch batch,
                              co_await FetchForInstall(remaining, mode, FetchContent::kIndex));
    std::vector<BlockRecord>& records = batch.records.records;
    batch.replacements = ListTrimmedParts(batch.replacements, records);
    std::erase_if(batch.replacements, [&](const Replacement& part) {
      return !HasRecords(store_.GetBlocks(), replica_.GetId(), part.blocks, Tombstones::kHidingData,
                         1);
    });
    std::erase_if(records, [](const BlockRecord& each) { return each.kind != RecordKind::kZero; });
    if (!batch.replacements.empty()) {
      MarkCovered("repair.trims_first");
      PETAL_CO_RETURN_IF_ERROR(co_await InstallWhenReady(batch, mode));
    }
    RemovePrefix(remaining, batch.ranges.back().end);
  }
  co_return absl::OkStatus();
}

Task<Status> Repairer::InstallWhenReady(const InstallBatch& batch, Mode mode) {
  // Data from a write that this replica has not logged could not be reverted later.
  EventLoop& loop = context_.node.loop;
  const Time deadline = loop.GetTime() + kOwnerTimeout;
  // The exception is a sync under a seal from an interrupted merge. This replica then becomes the
  // only complete one, so the writes in flight that the source had merged may take effect.
  const bool is_last_source =
      urgency_ == RepairUrgency::kBlocking && mode != Mode::kMerge && !batch.progress.IsComplete();
  if (is_last_source) MarkCovered("repair.sync_from_interrupted_merge");
  while (!is_last_source && replica_.GetProgress().last < batch.progress.last) {
    MarkCovered("repair.source_ahead");
    if (loop.GetTime() > deadline) {
      replica_.SetStalled(true);
      co_return absl::UnavailableError("the owner has not sent the source's last writes");
    }
    co_await Sleep(loop, kOwnerPollInterval);
  }
  replica_.SetStalled(false);
  // The window may have shrunk since the batch was requested.
  for (uint64_t next_block = 0; next_block < kSegmentBlockLimit;) {
    PETAL_CO_ASSIGN_OR_RETURN(next_block, co_await InstallTransfer(batch, mode, next_block));
  }
  co_return absl::OkStatus();
}

Task<StatusOr<uint64_t>> Repairer::InstallTransfer(const InstallBatch& batch, Mode mode,
                                                   uint64_t next_block) {
  constexpr auto kWrite = RepairBudget::Direction::kWrite;
  RepairBudget& budget = store_.GetRepairBudget();
  const RepairUrgency urgency = GetUrgency();
  Semaphore::Permit turn = co_await budget.WaitForTurn(urgency, replica_.IsCovered());
  const std::vector<BlockRecord>& records = batch.records.records;
  const auto first = std::ranges::lower_bound(records, next_block, {}, &BlockRecord::block);
  uint64_t record_count = records.end() - first;
  BlockRange blocks{next_block, kSegmentBlockLimit};
  if (const uint64_t size = budget.GetTransferSize(kWrite, urgency, record_count);
      record_count > 2 * size) {
    record_count = size;
    blocks.end = first[static_cast<ptrdiff_t>(size) - 1].block + 1;
  }
  if (mode == Mode::kMerge || urgency == RepairUrgency::kBlocking)
    co_await store_.WaitForGrantedWrites(record_count * kBlockSize);
  const auto install = [&] { return Install(batch, mode, blocks); };
  PETAL_CO_RETURN_IF_ERROR(co_await RetryWhileBusy(store_, install));
  // A catch-up becomes durable as a whole before it is reported, which saves a commit per batch.
  if (urgency == RepairUrgency::kBlocking) co_return blocks.end;
  budget.HoldUntilDurable(std::move(turn), store_.WaitDurable(), urgency, record_count);
  // Within a window, the next fetch overlaps the commit. A cursor follows its data in the log.
  if (budget.GetWindow(urgency) == 0) PETAL_CO_RETURN_IF_ERROR(co_await store_.WaitDurable());
  co_return blocks.end;
}

std::vector<Replacement> Repairer::ExcludeOwnRecords(
    std::span<const Replacement> replacements) const {
  MarkCovered("repair.copy_below_run");
  const BlockStore& blocks = store_.GetBlocks();
  const SegmentId id = replica_.GetId();
  std::vector<Replacement> parts;
  for (const Replacement& replacement : replacements) {
    BlockRange rest = replacement.blocks;
    for (const Replacement& own :
         ListOverlays(blocks.ListRecords(id, rest), blocks.ListZeroRuns(id, rest, SIZE_MAX))) {
      if (rest.begin < own.blocks.begin) parts.push_back({{rest.begin, own.blocks.begin}});
      parts.push_back(
          {own.blocks, {.end = GetLayerGroup(blocks.GetLayers(id), own.layers.begin).begin}});
      rest.begin = own.blocks.end;
    }
    if (rest.begin < rest.end) parts.push_back({rest});
  }
  return parts;
}

void Repairer::AddTombstones(const Replacement& part, std::vector<BlockRecord>& records) const {
  const Layer layer = part.layers.begin;
  if (layer == 0 || layer == part.layers.end) return;
  std::vector<BlockRecord> tombstones;
  for (const AllocatedExtent& extent :
       store_.GetBlocks().GetExtents(replica_.GetId(), layer - 1, part.blocks)) {
    for (uint64_t block = extent.blocks.begin; block < extent.blocks.end; ++block) {
      tombstones.push_back({block, layer, RecordKind::kZero});
    }
  }
  const auto get_key = [](const BlockRecord& record) {
    return std::pair(record.block, record.layer);
  };
  std::vector<BlockRecord> combined;
  std::ranges::set_union(records, tombstones, std::back_inserter(combined), {}, get_key, get_key);
  records = std::move(combined);
}

Status Repairer::Install(const InstallBatch& batch, Mode mode, BlockRange& blocks) {
  const ReplicaProgress& own = replica_.GetProgress();
  const Version position =
      mode == Mode::kMerge ? batch.progress.last : batch.progress.GetCompleteVersion();
  // A change of owner since the fetch may have abandoned the source's last writes.
  const bool is_on_run = position.generation == own.last.generation ||
                         IsOnHistory(own, replica_.GetChanges(), batch.progress.last);
  const bool is_usable =
      (mode == Mode::kMerge || batch.progress.CanSync(own.run_start, position.generation)) &&
      is_on_run && position >= own.run_start && position >= own.horizon;
  if (!is_usable && mode != Mode::kSalvage) {
    return absl::AbortedError("the source is behind this replica");
  }

  if (is_usable && position.generation != own.last.generation) {
    MarkCovered("repair.batch_of_earlier_generation");
  }
  const bool is_overlay = mode == Mode::kMerge || mode == Mode::kSalvage;
  const bool keeps_run_records =
      own.IsMergeSource() && !is_overlay && urgency_ != RepairUrgency::kBlocking;
  if (own.HoldsOnlyRun() || own.IsMergeSource() != keeps_run_records) {
    UpdateProgress([&](ReplicaProgress& progress) {
      progress.gap->holds_only_run = false;
      progress.gap->keeps_run_records = keeps_run_records;
    });
  }
  // A full copy lies below the horizon, except for writes in flight that only the source has.
  const bool logs_change =
      mode == Mode::kFullCopy ? batch.progress.last > own.last : mode != Mode::kSalvage;
  auto record = batch.records.records.begin();
  ByteSpan data = AsBytes(batch.records.data);
  std::vector<BlockRecord> kept_records;
  std::string kept_data;
  const LayerSet& live_layers = store_.GetBlocks().GetLayers(replica_.GetId());
  std::vector<Replacement> replacements =
      keeps_run_records ? ExcludeOwnRecords(batch.replacements) : batch.replacements;
  // An install erases hidden records, so a tombstone in a dead layer below may not remain.
  for (Replacement& replacement : replacements) {
    replacement.layers.begin = GetLayerGroup(live_layers, replacement.layers.begin).begin;
  }
  std::vector<Change> newer_writes;
  if (mode != Mode::kSalvage) newer_writes = ListWritesAfter(replica_.GetChanges(), position);
  // Compaction may have moved their records down.
  for (Change& write : newer_writes) write.layer = GetLayerGroup(live_layers, write.layer).begin;
  const std::vector<Replacement> parts = ExcludeNewerWrites(replacements, newer_writes);
  uint64_t overlaid_count = 0;
  for (size_t index = 0; index < parts.size();) {
    Replacement part = parts[index];
    part.blocks = {std::max(part.blocks.begin, blocks.begin),
                   std::min(part.blocks.end, blocks.end)};
    // A part without layers is still logged, for a peer that lacks the write which replaced it.
    if (part.blocks.begin >= part.blocks.end ||
        (part.layers.begin == part.layers.end && !logs_change)) {
      ++index;
      continue;
    }
    if (is_overlay) {
      if (overlaid_count >= kMaxOverlaidRecordsPerCommit) {
        return absl::UnavailableError("the merge continues after a commit");
      }
      const BlockStore::RangeEnd prefix = store_.GetBlocks().FindRangeEnd(
          replica_.GetId(), part.blocks, Tombstones::kHidingData, kMaxOverlaidRecordCount);
      part.blocks.end = prefix.end;
      overlaid_count += prefix.record_count;
    }
    const LayerRange layers = part.layers;
    kept_records.clear();
    kept_data.clear();
    for (; record != batch.records.records.end() && record->block < part.blocks.end; ++record) {
      const size_t size = record->kind == RecordKind::kData ? kBlockSize : 0;
      if (record->block >= part.blocks.begin && record->layer >= layers.begin &&
          record->layer < layers.end) {
        kept_records.push_back(*record);
        kept_data.append(AsStringView(data.first(size)));
      }
      data = data.subspan(size);
    }
    if (is_overlay) AddTombstones(part, kept_records);
    const uint64_t data_count = kept_data.size() / kBlockSize;
    if (!is_overlay && store_.IsPastRepairLimit(GetUrgency()) &&
        !HasRecords(store_.GetBlocks(), replica_.GetId(), part.blocks, Tombstones::kHidingData,
                    data_count)) {
      return absl::ResourceExhaustedError("the device is full");
    }
    if (layers.end != LayerRange().end) MarkCovered("repair.newer_write");
    if (mode == Mode::kSalvage) {
      // This replaces nothing, and only logs the change.
      PETAL_RETURN_IF_ERROR(store_.GetBlocks().Install(replica_.GetId(), part.blocks,
                                                       {kSalvageLayer, kSalvageLayer}, {}, {},
                                                       /*log_change=*/true));
    }
    PETAL_RETURN_IF_ERROR(store_.GetBlocks().Install(
        replica_.GetId(), part.blocks, layers, kept_records, AsBytes(kept_data), logs_change));
    std::erase_if(kept_records,
                  [](const BlockRecord& each) { return each.kind != RecordKind::kDamaged; });
    if (!kept_records.empty()) MarkCovered("repair.damaged_source");
    replica_.RecordDamage(kept_records);
    blocks.begin = part.blocks.end;
    // Only the cursor tells a salvage that these records are new.
    if (mode == Mode::kFullCopy) AdvanceCopyCursor(blocks.begin);
  }
  return absl::OkStatus();
}

Task<Status> Repairer::Merge(RepairSource source, Version target,
                             std::vector<EarlierSource> earlier_sources) {
  earlier_sources_ = std::move(earlier_sources);
  PETAL_CO_ASSIGN_OR_RETURN(MergePlan plan, co_await PrepareMerge(std::move(source), target, target,
                                                                  /*is_deferred=*/false));
  PETAL_CO_ASSIGN_OR_RETURN(std::vector<BlockRange> ranges,
                            co_await ListUnmergedBlocks(std::move(plan.ranges)));
  PETAL_CO_RETURN_IF_ERROR(co_await CopyRanges(std::move(ranges), Mode::kMerge));
  UpdateProgress([](ReplicaProgress& merged) { merged.gap.reset(); });
  co_return absl::OkStatus();
}

StatusOr<OutdatedBlocks> Repairer::FindAbandonedBlocks(Version from, Version target) const {
  const ReplicaProgress& progress = replica_.GetProgress();
  const SegmentConfig& config = replica_.GetView().config;
  OutdatedBlocks abandoned;
  if (progress.gap && progress.gap->has_linear_history && from == progress.gap->base &&
      config.IsOnHistory(progress.last)) {
    return abandoned;
  }
  const Status unknown = absl::FailedPreconditionError(
      "the change log does not show which blocks have abandoned writes");
  if (progress.horizon > from && from.generation != target.generation) return unknown;
  const LayerSet& live_layers = store_.GetBlocks().GetLayers(replica_.GetId());
  for (const Change& change : replica_.GetChanges()) {
    if (change.version <= from) continue;
    if (change.version.generation == target.generation ||
        (change.kind != ChangeKind::kRepair && config.IsOnHistory(change.version))) {
      abandoned.RemoveBlocks(change.blocks, change.layer, live_layers);
    } else if (change.layer == kSalvageLayer) {
      return unknown;
    } else {
      abandoned.AddBlocks(change.blocks, change.layer);
    }
  }
  return abandoned;
}

Task<StatusOr<std::vector<BlockRange>>> Repairer::ListUnmergedBlocks(
    std::vector<BlockRange> ranges) {
  const ReplicaProgress progress = replica_.GetProgress();
  const auto is_repair_of_run = [&](const Change& change) {
    return change.kind == ChangeKind::kRepair && change.version >= progress.run_start &&
           change.version.generation == progress.last.generation;
  };
  if (std::ranges::none_of(replica_.GetChanges(), is_repair_of_run)) co_return ranges;
  MarkCovered("repair.merge_resumed");
  OutdatedBlocks unmerged;
  for (std::span<BlockRange> remaining = ranges; !remaining.empty();) {
    PETAL_CO_ASSIGN_OR_RETURN(
        const InstallBatch batch,
        co_await FetchForInstall(remaining, Mode::kMerge, FetchContent::kIndex));
    if (batch.progress.last < progress.run_start)
      co_return absl::AbortedError("the source is behind this replica");
    for (const Replacement& part : batch.replacements)
      unmerged.AddBlocks(part.blocks, part.layers.begin);
    RemovePrefix(remaining, batch.ranges.back().end);
  }
  const LayerSet& live_layers = store_.GetBlocks().GetLayers(replica_.GetId());
  for (const Change& change : replica_.GetChanges()) {
    if (is_repair_of_run(change)) unmerged.RemoveBlocks(change.blocks, change.layer, live_layers);
  }
  co_return unmerged.ListRanges();
}

Task<Status> Repairer::CheckReplacement(OutdatedBlocks abandoned) {
  std::vector<BlockRange> ranges = abandoned.ListRanges();
  for (std::span<BlockRange> remaining = ranges; !remaining.empty();) {
    PETAL_CO_ASSIGN_OR_RETURN(
        const InstallBatch batch,
        co_await FetchForInstall(remaining, Mode::kMerge, FetchContent::kIndex));
    for (const Replacement& part : batch.replacements) {
      abandoned.RemoveBlocks(part.blocks, part.layers.begin,
                             store_.GetBlocks().GetLayers(replica_.GetId()));
    }
    RemovePrefix(remaining, batch.ranges.back().end);
  }
  if (abandoned.IsEmpty()) co_return absl::OkStatus();
  co_return absl::FailedPreconditionError("the source cannot revert an abandoned write");
}

Task<StatusOr<MergePlan>> Repairer::PrepareMerge(RepairSource source, Version target,
                                                 Version version, bool is_deferred) {
  const ReplicaProgress progress = replica_.GetProgress();
  // The owner may send the writes after `version` again, and they are acknowledged as duplicates.
  const bool keeps_run = progress.last >= version;
  if (keeps_run && (progress.IsComplete() || progress.run_start > version)) {
    co_return absl::FailedPreconditionError("this replica has no gap that ends at the watermark");
  }
  if (progress.last > target && !replica_.GetView().config.IsOnHistory(progress.last)) {
    co_return absl::FailedPreconditionError("this replica's last write may have been abandoned");
  }
  Gap gap = progress.gap.value_or(Gap{progress.last, progress.acknowledged});
  for (const Version acknowledged : {gap.watermark, progress.acknowledged}) {
    if (OmitAbandonedWrites(replica_.GetView().config, acknowledged) != acknowledged) {
      co_return absl::FailedPreconditionError("this replica has writes of a conflicting history");
    }
  }
  gap.base = OmitAbandonedWrites(replica_.GetView().config, gap.base);
  // Only the oldest run can show that it contains the start of the gap.
  const EarlierSource oldest =
      earlier_sources_.empty() ? EarlierSource{source, target} : earlier_sources_.front();
  source_ = oldest.source;
  PETAL_CO_ASSIGN_OR_RETURN(
      const pb::MissedBlocks missed,
      co_await ListMissed(gap, oldest.last, keeps_run ? progress.run_start : version));
  source_ = std::move(source);
  if (missed.needs_full_copy() || gap.copy_cursor != kSegmentBlockLimit) {
    co_return absl::FailedPreconditionError("the source does not cover this replica's gap");
  }
  merge_start_ = gap.base;
  MergePlan plan;
  PETAL_CO_ASSIGN_OR_RETURN(plan.abandoned, FindAbandonedBlocks(Decode(missed.from()), target));
  if (keeps_run) plan.abandoned.RemoveBlocks({0, progress.GetSyncedBlockLimit()}, 0, {});
  if (!is_deferred) PETAL_CO_RETURN_IF_ERROR(co_await CheckReplacement(plan.abandoned));
  plan.ranges = plan.abandoned.ListRanges();
  if (!plan.ranges.empty()) MarkCovered("repair.merge_with_abandoned_write");
  std::ranges::copy(Decode(missed.ranges()), std::back_inserter(plan.ranges));
  if (!missed.has_ranges() || !earlier_sources_.empty())
    plan.ranges.push_back({0, kSegmentBlockLimit});
  MergeRanges(plan.ranges);

  MarkCovered("repair.merge");
  if (keeps_run) {
    MarkCovered("repair.merge_below_run");
  } else {
    ForgetDeltaCursor();
    replica_.SkipTo(version);
  }
  co_return plan;
}

Task<Status> Repairer::RevertBlocks(RepairSource source, std::vector<BlockRange> ranges) {
  source_ = std::move(source);
  // The source is probably down, and a fetch would hold a permit until its timeout.
  const Version run_start = replica_.GetProgress().run_start;
  const Gap gap{run_start, run_start};
  const StatusOr<pb::MissedBlocks> missed = co_await ListMissed(gap, run_start, std::nullopt);
  PETAL_CO_RETURN_IF_ERROR(missed.status());
  co_return co_await CopyRanges(std::move(ranges), Mode::kBelowDeltaCursor);
}

Task<StatusOr<uint64_t>> Repairer::MergeBatch(RepairSource source, std::vector<BlockRange> ranges) {
  source_ = std::move(source);
  // A blocking permit would pause the rest of the merge for as long as reads keep arriving.
  Semaphore::Permit permit;
  if (urgency_ != RepairUrgency::kBlocking) {
    permit =
        co_await store_.GetRepairBudget().AcquireFetchPermit(GetUrgency(), replica_.IsCovered());
  }
  PETAL_CO_ASSIGN_OR_RETURN(const InstallBatch batch,
                            co_await FetchForInstall(ranges, Mode::kMerge));
  PETAL_CO_RETURN_IF_ERROR(co_await InstallWhenReady(batch, Mode::kMerge));
  co_return batch.ranges.back().end;
}

Task<Status> Repairer::MergeTrims(RepairSource source, std::vector<BlockRange> ranges) {
  source_ = std::move(source);
  return CopyTrims(std::move(ranges), Mode::kMerge);
}

Task<Status> Repairer::BeginSalvage(Version last, std::vector<Replacement> trimmed_parts) {
  ForgetDeltaCursor();
  if (replica_.GetProgress().last < last || replica_.GetProgress().IsComplete()) {
    replica_.SkipTo(last);
  }
  UpdateProgress([](ReplicaProgress& progress) {
    progress.gap->started_empty = progress.gap->holds_only_run = false;
    progress.gap->has_linear_history = progress.gap->keeps_run_records = false;
  });
  InstallBatch batch;
  batch.replacements = std::move(trimmed_parts);
  co_return co_await InstallWhenReady(batch, Mode::kSalvage);
}

Task<Status> Repairer::SalvageParts(RepairSource source, std::vector<Replacement> parts) {
  source_ = std::move(source);
  std::vector<BlockRange> ranges(parts.size());
  std::ranges::transform(parts, ranges.begin(), &Replacement::blocks);
  for (std::span<BlockRange> remaining = ranges; !remaining.empty();) {
    PETAL_CO_ASSIGN_OR_RETURN(InstallBatch batch,
                              co_await FetchForInstall(remaining, Mode::kSalvage));
    auto part = parts.end() - std::ssize(remaining);
    for (Replacement& replacement : batch.replacements) replacement.layers = (part++)->layers;
    PETAL_CO_RETURN_IF_ERROR(co_await InstallWhenReady(batch, Mode::kSalvage));
    RemovePrefix(remaining, batch.ranges.back().end);
  }
  co_return absl::OkStatus();
}

Task<Status> Repairer::ReplayTail(RepairSource source, Version target) {
  source_ = std::move(source);
  pb::Request request;
  pb::ListTail& list = *request.mutable_list_tail();
  list.set_store(source_.store);
  *list.mutable_segment() = Encode(replica_.GetId());
  *list.mutable_after() = Encode(replica_.GetProgress().last);
  *list.mutable_target() = Encode(target);
  PETAL_CO_ASSIGN_OR_RETURN(
      const pb::Response response,
      co_await CallSource(store_, source_, replica_.GetId(), std::move(request)));

  MarkCovered("repair.replay_tail");
  WriteStamp stamp;
  stamp.acknowledged =
      std::max(replica_.GetProgress().acknowledged, Decode(response.tail().acknowledged()));
  for (const pb::Tail::Write& write : response.tail().writes()) {
    stamp.version = {target.generation, write.sequence()};
    stamp.layer = write.layer();
    if (write.sequence() != replica_.GetProgress().last.sequence + 1) {
      co_return absl::FailedPreconditionError("the source's writes are not consecutive");
    }
    PETAL_CO_RETURN_IF_ERROR(co_await ReplayWrite(write, stamp, target));
  }
  co_return absl::OkStatus();
}

// The writes of a tail were in flight together, so none overlaps another: the source's highest
// record is the write's data. Compaction may have moved it below the write's layer.
Task<Status> Repairer::ReplayWrite(pb::Tail::Write write, WriteStamp stamp, Version target) {
  std::vector<BlockRange> ranges(1,
                                 {write.first_block(), write.first_block() + write.block_count()});
  const BlockRange blocks = ranges.front();
  std::string data;
  const auto apply = [&] {
    BlockStore& store = store_.GetBlocks();
    return write.is_zero() ? store.Zero(replica_.GetId(), stamp, blocks)
                           : store.Write(replica_.GetId(), stamp, blocks.begin, AsBytes(data));
  };
  if (write.is_zero()) co_return co_await RetryWhileBusy(store_, apply);

  std::span<BlockRange> remaining = ranges;
  while (!remaining.empty()) {
    PETAL_CO_ASSIGN_OR_RETURN(const RecordBatch batch, co_await Fetch(remaining));
    if (batch.progress.last != target || batch.progress.run_start >= stamp.version) {
      co_return absl::AbortedError("the source has moved on");
    }
    size_t offset = 0;
    const std::vector<BlockRecord>& records = batch.records.records;
    for (size_t i = 0; i < records.size(); ++i) {
      if (records[i].kind != RecordKind::kData) continue;
      const bool is_highest = i + 1 == records.size() || records[i + 1].block != records[i].block;
      if (is_highest) data.append(batch.records.data, offset, kBlockSize);
      offset += kBlockSize;
    }
    RemovePrefix(remaining, batch.ranges.back().end);
  }
  if (data.size() != blocks.GetCount() * kBlockSize) {
    co_return absl::DataLossError("the source's copy of a write is damaged");
  }
  co_return co_await RetryWhileBusy(store_, apply);
}

}  // namespace petal

// NOLINTEND(bugprone-unchecked-optional-access)
