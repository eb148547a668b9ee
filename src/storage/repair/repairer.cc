#include "storage/repair/repairer.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/coverage.h"
#include "blockstore/index/layer_groups.h"
#include "protocol/conversions.h"
#include "storage/repair/lost_record_repair.h"
#include "storage/repair/lost_records.h"
#include "storage/repair/record_transfer.h"

namespace petal {
namespace {

constexpr Duration kOwnerTimeout = 2s;
constexpr Duration kOwnerPollInterval = 1ms;
// A zero run may hide any amount of data. A merge applies it to this many records in one mutation,
// and waits for a commit after this many.
constexpr uint64_t kMaxOverlaidRecordCount = 1024;
constexpr uint64_t kMaxOverlaidRecordsPerCommit = 16 * kMaxOverlaidRecordCount;
// An install frees replaced blocks only after it has stored their data again, so twice this many
// must fit in the smallest reserve for overwrites.
constexpr uint64_t kMaxRevertedRecordCount = 16;

}  // namespace

void RemovePrefix(std::span<BlockRange>& ranges, uint64_t end) {
  while (!ranges.empty() && ranges.front().end <= end) ranges = ranges.subspan(1);
  if (!ranges.empty()) ranges.front().begin = std::max(ranges.front().begin, end);
}

Task<StatusOr<RecordBatch>> FetchForReplica(Replica& replica, RepairSource source,
                                            std::span<const BlockRange> ranges,
                                            RepairUrgency urgency, FetchContent content,
                                            bool accepts_logged_writes) {
  MarkCovered("repair.fetch");
  PETAL_CO_ASSIGN_OR_RETURN(
      RecordBatch batch, co_await FetchRecords(replica.GetStore(), source, replica.GetId(), ranges,
                                               urgency, content, accepts_logged_writes));
  replica.ApplyLayers(batch.layers);
  const bool lacks_history = content == FetchContent::kData || content == FetchContent::kIndex;
  if (lacks_history && !ListLostBlocks(batch.records.records).empty()) {
    content = content == FetchContent::kData ? FetchContent::kDataAndHistory
                                             : FetchContent::kIndexAndHistory;
    PETAL_CO_ASSIGN_OR_RETURN(batch, co_await FetchForReplica(replica, source, ranges, urgency,
                                                              content, accepts_logged_writes));
    PETAL_CO_RETURN_IF_ERROR(
        co_await SubstituteOwnRecords(replica, UnprovenContent::kReject, batch));
  }
  co_return batch;
}

Repairer::Repairer(Replica& replica, RepairSource source, RepairUrgency urgency)
    : replica_(replica),
      store_(replica.GetStore()),
      context_(store_.GetContext()),
      source_(std::move(source)),
      urgency_(urgency) {}

RepairUrgency Repairer::GetUrgency() const {
  const SegmentConfig& config = replica_.GetView().config;
  const size_t current_count = std::ranges::count_if(config.replicas, &ReplicaEntry::IsCurrent);
  if (urgency_ == RepairUrgency::kBlocking || current_count < 2) return urgency_;
  if (current_count >= config.copy_count) return RepairUrgency::kBackground;
  return urgency_ == RepairUrgency::kDelta ? RepairUrgency::kThirdCopyDelta
                                           : RepairUrgency::kThirdCopy;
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

Task<StatusOr<InstallBatch>> Repairer::FetchBatch(std::span<const BlockRange> ranges,
                                                  FetchContent content) {
  return FetchBatchFrom(source_, ranges, content);
}

Task<StatusOr<InstallBatch>> Repairer::FetchBatchFrom(RepairSource source,
                                                      std::span<const BlockRange> ranges,
                                                      FetchContent content) {
  PETAL_CO_ASSIGN_OR_RETURN(
      RecordBatch batch, co_await FetchForReplica(replica_, source, ranges, GetUrgency(), content));
  std::vector<Replacement> replacements;
  replacements.reserve(batch.ranges.size());
  for (const BlockRange range : batch.ranges) replacements.push_back({range});
  co_return InstallBatch{std::move(batch), std::move(replacements)};
}

void Repairer::ForgetDeltaCursor() {
  if (replica_.GetProgress().IsComplete()) return;
  UpdateProgress([](ReplicaProgress& progress) { progress.gap->delta_cursor = 0; });
}

std::vector<BlockRange> Repairer::OmitSyncedBlocks(std::vector<BlockRange> ranges) const {
  const uint64_t limit = replica_.GetProgress().GetSyncedBlockLimit();
  if (limit == 0) return ranges;
  MarkCovered("repair.delta_resumed");
  std::span<BlockRange> remaining = ranges;
  RemovePrefix(remaining, limit);
  return {remaining.begin(), remaining.end()};
}

Task<Status> Repairer::CopyRanges(std::vector<BlockRange> ranges) {
  std::span<BlockRange> remaining = ranges;
  bool has_copied_trims = false;
  while (!remaining.empty()) {
    if (NeedsTrimsFirst() && !std::exchange(has_copied_trims, true)) {
      std::vector<BlockRange> uncopied(remaining.begin(), remaining.end());
      PETAL_CO_RETURN_IF_ERROR(co_await CopyTrims(std::move(uncopied)));
    }
    const Semaphore::Permit permit =
        co_await store_.GetRepairBudget().AcquireFetchPermit(GetUrgency(), replica_.IsCovered());
    PETAL_CO_ASSIGN_OR_RETURN(const InstallBatch batch,
                              co_await FetchBatch(remaining, FetchContent::kData));
    PETAL_CO_RETURN_IF_ERROR(co_await InstallWhenReady(batch));
    const uint64_t end = batch.ranges.back().end;
    RemovePrefix(remaining, end);
    FinishBatch(end);
  }
  co_return absl::OkStatus();
}

bool Repairer::NeedsTrimsFirst() const {
  const StoreUsage usage = store_.GetBlocks().GetUsage();
  return !replica_.GetProgress().gap->StartedEmpty() &&
         static_cast<double>(usage.used_bytes) >
             context_.options.trims_first_fill * static_cast<double>(usage.capacity_bytes);
}

Task<Status> Repairer::CopyTrims(std::vector<BlockRange> ranges) {
  for (std::span<BlockRange> remaining = ranges; !remaining.empty();) {
    PETAL_CO_ASSIGN_OR_RETURN(InstallBatch batch,
                              co_await FetchBatch(remaining, FetchContent::kIndex));
    std::vector<BlockRecord>& records = batch.records.records;
    batch.replacements = ListTrimmedParts(batch.replacements, records);
    std::erase_if(batch.replacements, [&](const Replacement& part) {
      return !HasRecords(store_.GetBlocks(), replica_.GetId(), part.blocks, Tombstones::kHidingData,
                         1);
    });
    std::erase_if(records, [](const BlockRecord& each) { return !IsTrim(each.kind); });
    if (!batch.replacements.empty()) {
      MarkCovered("repair.trims_first");
      PETAL_CO_RETURN_IF_ERROR(co_await InstallWhenReady(batch));
    }
    RemovePrefix(remaining, batch.ranges.back().end);
  }
  co_return absl::OkStatus();
}

Task<Status> Repairer::InstallWhenReady(const InstallBatch& batch) {
  EventLoop& loop = context_.node.loop;
  const Time deadline = loop.GetTime() + kOwnerTimeout;
  const bool must_reach_source = MustReachSource(batch);
  while (must_reach_source && replica_.GetProgress().last < batch.progress.last) {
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
    PETAL_CO_ASSIGN_OR_RETURN(next_block, co_await InstallTransfer(batch, next_block));
  }
  co_return absl::OkStatus();
}

Task<StatusOr<uint64_t>> Repairer::InstallTransfer(const InstallBatch& batch, uint64_t next_block) {
  constexpr auto kWrite = RepairBudget::Direction::kWrite;
  RepairBudget& budget = store_.GetRepairBudget();
  const RepairUrgency urgency = GetUrgency();
  Semaphore::Permit turn = co_await budget.WaitForTurn(urgency, replica_.IsCovered());
  const std::vector<BlockRecord>& records = batch.records.records;
  const auto first = std::ranges::lower_bound(records, next_block, {}, &BlockRecord::block);
  uint64_t record_count = records.end() - first;
  BlockRange blocks{next_block, kSegmentBlockLimit};
  uint64_t size = budget.GetTransferSize(kWrite, urgency, record_count);
  if (store_.GetBlocks().NeedsKeptBlocks()) size = std::min(size, kMaxRevertedRecordCount);
  if (record_count > 2 * size) {
    record_count = size;
    blocks.end = first[static_cast<ptrdiff_t>(size) - 1].block + 1;
  }
  if (BlocksRequests()) co_await store_.WaitForGrantedWrites(record_count * kBlockSize);
  const auto install = [&] { return Install(batch, blocks); };
  PETAL_CO_RETURN_IF_ERROR(co_await RetryWhileBusy(store_, install));
  // A catch-up becomes durable as a whole before it is reported, which saves a commit per batch.
  if (urgency == RepairUrgency::kBlocking) co_return blocks.end;
  budget.HoldUntilDurable(std::move(turn), store_.WaitDurable(), urgency, record_count);
  // Within a window, and in re-mirroring, the next fetch overlaps the commit. A cursor follows its
  // data in the log.
  if (budget.GetWindow(urgency) == 0 && !IsRemirroring(urgency))
    PETAL_CO_RETURN_IF_ERROR(co_await store_.WaitDurable());
  co_return blocks.end;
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
  records = UniteRecords(records, tombstones);
}

Status Repairer::CheckPosition(const InstallBatch& batch, Version position) const {
  const ReplicaProgress& own = replica_.GetProgress();
  // A change of owner since the fetch may have abandoned the source's last writes.
  const bool is_on_run = position.generation == own.last.generation ||
                         IsOnHistory(own, replica_.GetChanges(), batch.progress.last);
  const bool is_usable = is_on_run && position >= own.run_start && position >= own.horizon;
  if (!is_usable) return absl::AbortedError("the source is behind this replica");
  if (position.generation != own.last.generation) MarkCovered("repair.batch_of_earlier_generation");
  return absl::OkStatus();
}

void Repairer::SetKeepsRunRecords(bool keeps_run_records) {
  const ReplicaProgress& own = replica_.GetProgress();
  if (own.HoldsOnlyRun() || own.IsMergeSource() != keeps_run_records) {
    UpdateProgress([&](ReplicaProgress& progress) {
      progress.gap->content =
          keeps_run_records ? Gap::Content::kRunAboveCopies : Gap::Content::kRunAndCopies;
    });
  }
}

std::vector<Replacement> Repairer::ListReplacedParts(std::vector<Replacement> replacements,
                                                     std::optional<Version> position) const {
  const LayerSet& live_layers = store_.GetBlocks().GetLayers(replica_.GetId());
  // An install erases hidden records, so a tombstone in a dead layer below may not remain.
  for (Replacement& replacement : replacements) {
    replacement.layers.begin = GetLayerGroup(live_layers, replacement.layers.begin).begin;
  }
  std::vector<Change> newer_writes;
  if (position) newer_writes = ListWritesAfter(replica_.GetChanges(), *position);
  // Compaction may have moved their records down.
  for (Change& write : newer_writes) write.layer = GetLayerGroup(live_layers, write.layer).begin;
  return ExcludeNewerWrites(replacements, newer_writes);
}

Status Repairer::CheckUnprovenRecords(const InstallBatch& batch,
                                      std::span<const Replacement> parts) {
  unproven_blocks_.clear();
  for (const BlockRecord& record : batch.unproven_records) {
    const auto part = std::ranges::partition_point(
        parts, [&](const Replacement& each) { return each.blocks.end <= record.block; });
    if (part != parts.end() && part->blocks.begin <= record.block &&
        record.layer >= part->layers.begin && record.layer < part->layers.end)
      unproven_blocks_.push_back({record.block, record.block + 1});
  }
  if (unproven_blocks_.empty()) return absl::OkStatus();
  MarkCovered("repair.unproven_block_kept");
  MergeRanges(unproven_blocks_);
  return absl::FailedPreconditionError(
      fmt::format("the source has lost the index of block {}, of which this replica may have the "
                  "only intact copy",
                  unproven_blocks_.front().begin));
}

Status Repairer::Install(const InstallBatch& batch, BlockRange& blocks) {
  PETAL_ASSIGN_OR_RETURN(const InstallPlan plan, PlanInstall(batch));
  PETAL_RETURN_IF_ERROR(CheckUnprovenRecords(batch, plan.parts));
  const auto& [parts, is_overlay, logs_change] = plan;
  auto record = batch.records.records.begin();
  ByteSpan data = AsBytes(batch.records.data);
  std::vector<BlockRecord> kept_records;
  std::string kept_data;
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
    const bool is_past_limit = !is_overlay && store_.IsPastRepairLimit(GetUrgency());
    if (is_overlay || is_past_limit) {
      PETAL_RETURN_IF_ERROR(store_.GetBlocks().RequestIndex(
          replica_.GetId(), store_.GetBlocks().GetIndexPrefix(replica_.GetId(), part.blocks)));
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
    if (is_past_limit && !HasRecords(store_.GetBlocks(), replica_.GetId(), part.blocks,
                                     Tombstones::kHidingData, data_count)) {
      return absl::ResourceExhaustedError("the device is full");
    }
    if (layers.end != LayerRange().end) MarkCovered("repair.newer_write");
    PETAL_RETURN_IF_ERROR(PreparePart(part.blocks));
    PETAL_RETURN_IF_ERROR(store_.GetBlocks().Install(
        replica_.GetId(), part.blocks, layers, kept_records, AsBytes(kept_data), logs_change));
    std::erase_if(kept_records, [](const BlockRecord& each) { return !IsUnreadable(each.kind); });
    if (!kept_records.empty()) MarkCovered("repair.damaged_source");
    replica_.RecordDamage(kept_records);
    blocks.begin = part.blocks.end;
    FinishPart(blocks.begin);
  }
  return absl::OkStatus();
}

}  // namespace petal
