#include "storage/repair/sync.h"

#include <algorithm>

#include "base/coverage.h"
#include "blockstore/index/layer_groups.h"
#include "protocol/conversions.h"
#include "protocol/copy_count.h"
#include "storage/repair/gap_closing.h"
#include "storage/repair/merged_runs.h"
#include "storage/repair/record_transfer.h"
#include "storage/repair/repairer.h"

namespace petal {
namespace {

// Outlasts a pause or a false alarm, after which the leader drops the substitute again.
constexpr Duration kSubstituteCopyDelay = 1s;

// Returns whether `replica` has replaced two absent ones of three, and has copied nothing yet.
bool IsNewSubstitute(const Replica& replica) {
  const SegmentConfig& config = replica.GetView().config;
  return config.copy_count == kMaxCopyCount && config.IsExtraReplica(replica.GetStore().GetId()) &&
         replica.GetProgress().HoldsOnlyRun() &&
         std::ranges::count_if(config.replicas, &ReplicaEntry::IsInWriteSet) == 2;
}

std::vector<RepairSource> ListCurrentReplicas(const SegmentView& view) {
  std::vector<RepairSource> sources;
  for (const ReplicaEntry& entry : view.config.replicas) {
    if (entry.IsCurrent()) sources.push_back({entry.store, view.GetAddress(entry)});
  }
  return sources;
}

// Replaces blocks in all layers, except for the replica's newer writes.
class SyncCopier : public Repairer {
 public:
  using Repairer::Repairer;

 protected:
  // A third copy is fetched from both current replicas, for equal times, so the faster sends more.
  Task<StatusOr<InstallBatch>> FetchBatch(std::span<const BlockRange> ranges,
                                          FetchContent content) override;
  bool MustReachSource(const InstallBatch& batch) const override;
  StatusOr<InstallPlan> PlanInstall(const InstallBatch& batch) override;
  // A catch-up under a seal keeps its urgency.
  void LowerUrgency(RepairUrgency urgency);

 private:
  // Returns the parts of `replacements` that lie below all records of this replica.
  std::vector<Replacement> ExcludeOwnRecords(std::span<const Replacement> replacements) const;
  std::optional<RepairSource> FindSecondSource() const;

  // How much longer the fetches from `source_` have taken than those from the second source.
  Duration source_time_lead_{};
  bool has_second_source_failed_ = false;
};

class DeltaCopier final : public SyncCopier {
 public:
  using SyncCopier::SyncCopier;

  // Continues with a FullCopier if a delta does not suffice.
  Task<Status> CloseGap();
  Task<Status> CloseGapUnderSeal();
  Task<Status> RevertBlocks(std::vector<BlockRange> ranges);

 private:
  void FinishBatch(uint64_t end) override {
    if (advances_cursor_) SetDeltaCursor(end);
  }
  Task<Status> CopyMissedBlocks();
  // As ListMissed. If the change log of the source is too short, it changes to a current replica
  // with a sufficient one.
  Task<StatusOr<pb::MissedBlocks>> ChooseSource(Gap gap, Version run_start);
  // Copies what the blocks below the delta cursor have missed since an earlier run copied them.
  Task<Status> UpdateCopiedBlocks();
  bool MayStoreDeltaCursor() const;
  void SetDeltaCursor(uint64_t block);

  // False while it copies blocks below the delta cursor.
  bool advances_cursor_ = false;
};

class FullCopier final : public SyncCopier {
 public:
  using SyncCopier::SyncCopier;

  // Copies the blocks from the copy cursor on.
  Task<Status> CopyRemainder();
  Task<Status> CopyTrims(std::vector<BlockRange> ranges) override;

 private:
  StatusOr<InstallPlan> PlanInstall(const InstallBatch& batch) override;
  // Only the cursor tells a salvage that the records of a part are new.
  void FinishPart(uint64_t end) override { AdvanceCopyCursor(end); }
  void FinishBatch(uint64_t end) override { AdvanceCopyCursor(end); }
  void AdvanceCopyCursor(uint64_t block);
};

void SyncCopier::LowerUrgency(RepairUrgency urgency) {
  if (urgency_ != RepairUrgency::kBlocking) urgency_ = std::max(urgency_, urgency);
}

std::optional<RepairSource> SyncCopier::FindSecondSource() const {
  if (GetUrgency() != RepairUrgency::kThirdCopy || has_second_source_failed_) return std::nullopt;
  for (RepairSource& source : ListCurrentReplicas(replica_.GetView())) {
    if (source.store != source_.store) return std::move(source);
  }
  return std::nullopt;
}

Task<StatusOr<InstallBatch>> SyncCopier::FetchBatch(std::span<const BlockRange> ranges,
                                                    FetchContent content) {
  EventLoop& loop = context_.node.loop;
  const Time start_time = loop.GetTime();
  const std::optional<RepairSource> second_source = FindSecondSource();
  if (second_source && source_time_lead_ > Duration::zero()) {
    MarkCovered("repair.second_source");
    StatusOr<InstallBatch> batch = co_await FetchBatchFrom(*second_source, ranges, content);
    source_time_lead_ -= loop.GetTime() - start_time;
    if (batch.ok()) co_return batch;
    has_second_source_failed_ = true;
  }
  StatusOr<InstallBatch> batch = co_await FetchBatchFrom(source_, ranges, content);
  if (second_source) source_time_lead_ += loop.GetTime() - start_time;
  co_return batch;
}

bool SyncCopier::MustReachSource(const InstallBatch& batch) const {
  if (urgency_ != RepairUrgency::kBlocking || batch.progress.IsComplete()) return true;
  // This replica becomes the only complete one, so the writes in flight that the source had merged
  // may take effect.
  MarkCovered("repair.sync_from_interrupted_merge");
  return false;
}

std::vector<Replacement> SyncCopier::ExcludeOwnRecords(
    std::span<const Replacement> replacements) const {
  MarkCovered("repair.copy_below_run");
  const BlockStore& blocks = store_.GetBlocks();
  const SegmentId id = replica_.GetId();
  std::vector<Replacement> parts;
  for (const Replacement& replacement : replacements) {
    BlockRange rest = replacement.blocks;
    const RecordSet own_records{blocks.ListRecords(id, rest)};
    // The copy omits their blocks, so it is not complete before their restoration.
    replica_.RecordDamage(ListDamagedRecords(own_records));
    for (const Replacement& own :
         ListOverlays(own_records.records, blocks.ListZeroRuns(id, rest, SIZE_MAX))) {
      if (rest.begin < own.blocks.begin) parts.push_back({{rest.begin, own.blocks.begin}});
      parts.push_back(
          {own.blocks, {.end = GetLayerGroup(blocks.GetLayers(id), own.layers.begin).begin}});
      rest.begin = own.blocks.end;
    }
    if (rest.begin < rest.end) parts.push_back({rest});
  }
  return parts;
}

StatusOr<SyncCopier::InstallPlan> SyncCopier::PlanInstall(const InstallBatch& batch) {
  const ReplicaProgress& own = replica_.GetProgress();
  const Version position = batch.progress.GetCompleteVersion();
  if (!batch.progress.CanSync(own.run_start, position.generation)) {
    return absl::AbortedError("the source lacks writes from before this replica's run");
  }
  PETAL_RETURN_IF_ERROR(CheckPosition(batch, position));
  const bool keeps_run_records = own.IsMergeSource() && urgency_ != RepairUrgency::kBlocking;
  if (keeps_run_records) {
    Status resident;
    for (const Replacement& replacement : batch.replacements) {
      resident.Update(store_.GetBlocks().RequestIndex(replica_.GetId(), replacement.blocks));
    }
    PETAL_RETURN_IF_ERROR(resident);
  }
  SetKeepsRunRecords(keeps_run_records);
  return InstallPlan{ListReplacedParts(
      keeps_run_records ? ExcludeOwnRecords(batch.replacements) : batch.replacements, position)};
}

Task<Status> DeltaCopier::CloseGapUnderSeal() {
  if (replica_.GetProgress().IsComplete()) co_return absl::OkStatus();
  MarkCovered("repair.sync_under_seal");
  ForgetDeltaCursor();
  // The source may hold parts of writes that this replica never logs.
  UpdateProgress([](ReplicaProgress& progress) { progress.gap->has_linear_history = false; });
  co_return co_await CloseGap();
}

Task<Status> DeltaCopier::CloseGap() {
  PETAL_CO_RETURN_IF_ERROR(co_await CopyMissedBlocks());
  FullCopier full_copier(replica_, source_, urgency_);
  PETAL_CO_RETURN_IF_ERROR(co_await full_copier.CopyRemainder());
  co_return co_await CloseReplicaGap(replica_);
}

Task<StatusOr<pb::MissedBlocks>> DeltaCopier::ChooseSource(Gap gap, Version run_start) {
  PETAL_CO_ASSIGN_OR_RETURN(pb::MissedBlocks missed,
                            co_await ListMissed(gap, run_start, std::nullopt));
  // The leader chooses the source of a catch-up, and a new replica copies everything anyway.
  if (!missed.needs_full_copy() || urgency_ == RepairUrgency::kBlocking || gap.StartedEmpty())
    co_return missed;
  const RepairSource first_source = source_;
  const std::vector<RepairSource> sources = ListCurrentReplicas(replica_.GetView());
  for (const RepairSource& source : sources) {
    if (source.store == first_source.store) continue;
    source_ = source;
    StatusOr<pb::MissedBlocks> other = co_await ListMissed(gap, run_start, std::nullopt);
    if (other.ok() && !other->needs_full_copy()) co_return other;
  }
  source_ = first_source;
  co_return missed;
}

// Moves the gap's watermark to the start of the run, by copying or by requiring a full copy.
Task<Status> DeltaCopier::CopyMissedBlocks() {
  const Version run_start = replica_.GetProgress().run_start;
  const Gap gap = *replica_.GetProgress().gap;
  if (gap.watermark == run_start) co_return absl::OkStatus();
  PETAL_CO_ASSIGN_OR_RETURN(const pb::MissedBlocks missed, co_await ChooseSource(gap, run_start));

  const Version from = Decode(missed.from());
  const bool is_log_trimmed = missed.needs_full_copy() || replica_.GetProgress().horizon > from;
  // A full copy forgets the gap, which a merge from a spare and the proof of a block that the
  // source has lost both need. A delta of all blocks keeps it.
  const bool keeps_gap = replica_.GetProgress().GetCompleteVersion() != Version() &&
                         (!gap.StartedEmpty() || gap.delta_cursor != 0);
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
    advances_cursor_ = true;
    PETAL_CO_RETURN_IF_ERROR(co_await CopyRanges(OmitSyncedBlocks(std::move(ranges))));
  }
  UpdateProgress([&](ReplicaProgress& progress) {
    progress.gap->base = progress.gap->watermark = run_start;
    progress.gap->delta_cursor = 0;
    if (needs_full_copy) progress.gap->copy_cursor = 0;
  });
  co_return absl::OkStatus();
}

Task<Status> DeltaCopier::UpdateCopiedBlocks() {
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
  PETAL_CO_RETURN_IF_ERROR(co_await CopyRanges(OmitSyncedBlocks(std::move(ranges))));
  SetDeltaCursor(cursor);
  co_return absl::OkStatus();
}

bool DeltaCopier::MayStoreDeltaCursor() const {
  // A sync under a seal may copy writes that this replica has not logged.
  return urgency_ != RepairUrgency::kBlocking;
}

void DeltaCopier::SetDeltaCursor(uint64_t block) {
  if (!MayStoreDeltaCursor()) return;
  UpdateProgress([&](ReplicaProgress& progress) {
    progress.gap->delta_cursor = block;
    progress.gap->delta_watermark = progress.run_start;
  });
}

Task<Status> DeltaCopier::RevertBlocks(std::vector<BlockRange> ranges) {
  // The source is probably down, and a fetch would hold a permit until its timeout.
  const Version run_start = replica_.GetProgress().run_start;
  const Gap gap{run_start, run_start};
  const StatusOr<pb::MissedBlocks> missed = co_await ListMissed(gap, run_start, std::nullopt);
  PETAL_CO_RETURN_IF_ERROR(missed.status());
  co_return co_await CopyRanges(OmitSyncedBlocks(std::move(ranges)));
}

Task<Status> FullCopier::CopyRemainder() {
  const uint64_t cursor = replica_.GetProgress().gap->copy_cursor;
  if (cursor == kSegmentBlockLimit) co_return absl::OkStatus();
  LowerUrgency(RepairUrgency::kRedundancy);
  MarkCovered(cursor == 0 ? "repair.full_copy" : "repair.full_copy_resumed");
  std::vector<BlockRange> remainder(1, BlockRange{cursor, kSegmentBlockLimit});
  co_return co_await CopyRanges(std::move(remainder));
}

// The trims of a full copy lie beyond its cursor, so they are logged like those of a delta.
Task<Status> FullCopier::CopyTrims(std::vector<BlockRange> ranges) {
  DeltaCopier delta_copier(replica_, source_, urgency_);
  co_return co_await delta_copier.CopyTrims(std::move(ranges));
}

StatusOr<FullCopier::InstallPlan> FullCopier::PlanInstall(const InstallBatch& batch) {
  PETAL_ASSIGN_OR_RETURN(InstallPlan plan, SyncCopier::PlanInstall(batch));
  // A full copy lies below the horizon, except for writes in flight that only the source has.
  plan.logs_change = batch.progress.last > replica_.GetProgress().last;
  return plan;
}

void FullCopier::AdvanceCopyCursor(uint64_t block) {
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

}  // namespace

Task<Status> SyncReplica(Replica& replica) {
  EventLoop& loop = replica.GetStore().GetContext().node.loop;
  if (IsNewSubstitute(replica)) {
    co_await Sleep(loop, kSubstituteCopyDelay);
    if (replica.GetView().config.lacks_spare_space) {
      co_return absl::ResourceExhaustedError("the substitute has space only for trims");
    }
  }
  const std::vector<RepairSource> sources = ListCurrentReplicas(replica.GetView());
  if (sources.empty()) co_return absl::UnavailableError("no current replica");
  const uint64_t index = loop.GetRandom() % sources.size();
  DeltaCopier copier(replica, sources[index], RepairUrgency::kDelta);
  co_return co_await copier.CloseGap();
}

Task<Status> SyncUnderSeal(Replica& replica, RepairSource source) {
  DeltaCopier copier(replica, std::move(source), RepairUrgency::kBlocking);
  co_return co_await copier.CloseGapUnderSeal();
}

Task<Status> RevertBlocks(Replica& replica, RepairSource source, std::vector<BlockRange> ranges) {
  DeltaCopier copier(replica, std::move(source), RepairUrgency::kDelta);
  co_return co_await copier.RevertBlocks(std::move(ranges));
}

}  // namespace petal
