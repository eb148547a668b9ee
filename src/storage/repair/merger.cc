#include "storage/repair/merger.h"

#include <algorithm>

#include "base/coverage.h"
#include "blockstore/index/layer_groups.h"
#include "protocol/conversions.h"
#include "storage/repair/gap_closing.h"
#include "storage/repair/merged_runs.h"
#include "storage/repair/record_transfer.h"

namespace petal {
namespace {

// Returns the end of the generation of `version` if that is known to lie below it.
Version OmitAbandonedWrites(const SegmentConfig& config, Version version) {
  return std::min(version, config.FindGenerationEnd(version.generation).value_or(version));
}

}  // namespace

Task<StatusOr<InstallBatch>> Merger::FetchBatch(std::span<const BlockRange> ranges,
                                                FetchContent content) {
  PETAL_CO_ASSIGN_OR_RETURN(InstallBatch batch, co_await FetchRun(source_, ranges, content));
  PETAL_CO_RETURN_IF_ERROR(co_await AddEarlierRuns(batch, content));
  // The source may have been dropped and added again since the last batch.
  if (batch.progress.run_start >
      merge_start_.value_or(replica_.GetProgress().GetCompleteVersion())) {
    co_return absl::AbortedError("the source no longer covers this replica's gap");
  }
  co_return batch;
}

Task<StatusOr<InstallBatch>> Merger::FetchRun(RepairSource source,
                                              std::span<const BlockRange> ranges,
                                              FetchContent content) {
  PETAL_CO_ASSIGN_OR_RETURN(
      RecordBatch batch,
      co_await FetchForReplica(replica_, source, ranges, GetUrgency(), content,
                               /*accepts_logged_writes=*/merge_start_.has_value()));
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

Task<Status> Merger::AddEarlierRuns(InstallBatch& batch, FetchContent content) {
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
    std::ranges::copy(earlier.unproven_records, std::back_inserter(batch.unproven_records));
    // The later run may have replaced them.
    std::erase_if(batch.unproven_records, [&](const BlockRecord& record) {
      return std::ranges::count(batch.records.records, record) == 0;
    });
    batch.progress.run_start = earlier.progress.run_start;
  }
  co_return absl::OkStatus();
}

StatusOr<Merger::InstallPlan> Merger::PlanInstall(const InstallBatch& batch) {
  PETAL_RETURN_IF_ERROR(CheckPosition(batch, batch.progress.last));
  SetKeepsRunRecords(false);
  return InstallPlan{.parts = ListReplacedParts(batch.replacements, batch.progress.last),
                     .is_overlay = true};
}

Task<Status> Merger::Merge(Version target, std::vector<EarlierSource> earlier_sources) {
  earlier_sources_ = std::move(earlier_sources);
  PETAL_CO_ASSIGN_OR_RETURN(MergePlan plan, co_await PrepareMerge(target, target,
                                                                  /*is_deferred=*/false));
  PETAL_CO_ASSIGN_OR_RETURN(std::vector<BlockRange> ranges,
                            co_await ListUnmergedBlocks(std::move(plan.ranges)));
  PETAL_CO_RETURN_IF_ERROR(co_await CopyRanges(OmitSyncedBlocks(std::move(ranges))));
  co_return co_await CloseReplicaGap(replica_);
}

StatusOr<OutdatedBlocks> Merger::FindAbandonedBlocks(Version from, Version target) const {
  const ReplicaProgress& progress = replica_.GetProgress();
  const SegmentConfig& config = replica_.GetView().config;
  OutdatedBlocks abandoned;
  if (progress.gap && progress.gap->has_linear_history && from == progress.gap->base &&
      config.IsOnHistory(progress.last)) {
    return abandoned;
  }
  Status unknown = absl::FailedPreconditionError(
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

Task<StatusOr<std::vector<BlockRange>>> Merger::ListUnmergedBlocks(std::vector<BlockRange> ranges) {
  const ReplicaProgress progress = replica_.GetProgress();
  const auto is_repair_of_run = [&](const Change& change) {
    return change.kind == ChangeKind::kRepair && change.version >= progress.run_start &&
           change.version.generation == progress.last.generation;
  };
  if (std::ranges::none_of(replica_.GetChanges(), is_repair_of_run)) co_return ranges;
  MarkCovered("repair.merge_resumed");
  OutdatedBlocks unmerged;
  for (std::span<BlockRange> remaining = ranges; !remaining.empty();) {
    PETAL_CO_ASSIGN_OR_RETURN(const InstallBatch batch,
                              co_await FetchBatch(remaining, FetchContent::kIndex));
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

Task<Status> Merger::CheckReplacement(OutdatedBlocks abandoned) {
  std::vector<BlockRange> ranges = abandoned.ListRanges();
  for (std::span<BlockRange> remaining = ranges; !remaining.empty();) {
    PETAL_CO_ASSIGN_OR_RETURN(const InstallBatch batch,
                              co_await FetchBatch(remaining, FetchContent::kIndex));
    for (const Replacement& part : batch.replacements) {
      abandoned.RemoveBlocks(part.blocks, part.layers.begin,
                             store_.GetBlocks().GetLayers(replica_.GetId()));
    }
    RemovePrefix(remaining, batch.ranges.back().end);
  }
  if (abandoned.IsEmpty()) co_return absl::OkStatus();
  co_return absl::FailedPreconditionError("the source cannot revert an abandoned write");
}

Task<StatusOr<MergePlan>> Merger::PrepareMerge(Version target, Version version, bool is_deferred) {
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
      earlier_sources_.empty() ? EarlierSource{source_, target} : earlier_sources_.front();
  RepairSource newest_source = std::exchange(source_, oldest.source);
  PETAL_CO_ASSIGN_OR_RETURN(
      const pb::MissedBlocks missed,
      co_await ListMissed(gap, oldest.last, keeps_run ? progress.run_start : version));
  source_ = std::move(newest_source);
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

Task<StatusOr<uint64_t>> Merger::MergeBatch(std::vector<BlockRange> ranges) {
  // A blocking permit would pause the rest of the merge for as long as reads keep arriving.
  Semaphore::Permit permit;
  if (urgency_ != RepairUrgency::kBlocking) {
    permit =
        co_await store_.GetRepairBudget().AcquireFetchPermit(GetUrgency(), replica_.IsCovered());
  }
  PETAL_CO_ASSIGN_OR_RETURN(const InstallBatch batch,
                            co_await FetchBatch(ranges, FetchContent::kData));
  PETAL_CO_RETURN_IF_ERROR(co_await InstallWhenReady(batch));
  co_return batch.ranges.back().end;
}

}  // namespace petal
