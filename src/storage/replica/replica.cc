#include "storage/replica/replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/coverage.h"
#include "protocol/conversions.h"
#include "protocol/geometry.h"
#include "storage/repair/abandoned_blocks.h"
#include "storage/repair/deferred_merge.h"
#include "storage/repair/merger.h"
#include "storage/repair/record_transfer.h"
#include "storage/repair/salvage.h"
#include "storage/repair/sync.h"
#include "storage/repair/tail_replay.h"
#include "storage/replica/change_log.h"
#include "storage/replica/clone_records.h"
#include "storage/scrub/block_repairer.h"

namespace petal {
namespace {

constexpr Duration kDroppedRetention = 60s;
constexpr Duration kMinRepairRetryDelay = 10ms;
constexpr Duration kMaxRepairRetryDelay = 500ms;
constexpr Duration kStallTimeout = 2s;

// Returns the gap of a replica whose run ends. The blocks that it has copied have also received the
// writes of that run.
Gap GetGapAfterRun(const ReplicaProgress& progress) {
  if (!progress.gap) return {.base = progress.last, .watermark = progress.acknowledged};
  Gap gap = *progress.gap;
  const Version watermark = std::max(progress.acknowledged, progress.run_start);
  if (progress.GetSyncedBlockLimit() != 0) gap.delta_watermark = watermark;
  if (gap.copy_cursor != kSegmentBlockLimit && gap.watermark == progress.run_start) {
    gap.base = progress.last;
    gap.watermark = watermark;
  }
  return gap;
}

// Prepares a full copy. The records stay until it replaces them, because the source's may be
// damaged.
void ResetProgress(BlockStore& blocks, SegmentId id) {
  ReplicaProgress progress = blocks.GetProgress(id);
  // The first step empties the change log.
  progress.gap = Gap{.copy_cursor = 0};
  progress.horizon = progress.last;
  blocks.SetProgress(id, progress);
  blocks.SetProgress(id, {.gap = progress.gap});
}

// Returns whether no block of the replica can ever have had two records. Only such a block made a
// version before 0.5.0 store kOnlyRun wrongly.
bool HasAlwaysHadOneLayer(const BlockStore& blocks, SegmentId id) {
  // Layers start at 1. The stored ones can be older than the records.
  return blocks.GetLayers(id).head <= 1 && blocks.FindRecordBounds(id).highest_layer <= 1;
}

// Returns whether the answer to the read depends on records that request.layer does not see.
bool ReadsLowerLayers(const IoRequest& request) {
  return request.tag.operation == IoOperation::kPrepareFill ||
         (request.flags & IoRequest::kChangesFlag) != 0;
}

Status StoreWrite(BlockStore& store, const IoRequest& request, const WriteStamp& stamp,
                  ByteSpan data) {
  const SegmentId id = request.tag.segment;
  const BlockRange blocks = request.blocks;
  switch (request.tag.operation) {
    case IoOperation::kZero:
      return store.Zero(id, stamp, blocks);
    case IoOperation::kWhiteout:
      return store.WriteRecords(id, stamp, blocks, MakeWhiteouts(blocks, stamp.layer));
    case IoOperation::kFill: {
      PETAL_ASSIGN_OR_RETURN(RecordSet content, DecodeFill(id, blocks, data));
      return StoreFill(store, id, stamp, blocks, std::move(content));
    }
    default:
      return store.Write(id, stamp, blocks.begin, data);
  }
}

}  // namespace

Replica::Replica(LocalStore& store, SegmentId id) : store_(store), id_(id) {}

Replica::~Replica() = default;

bool Replica::IsActive() const {
  return entry_ != nullptr && entry_->IsInWriteSet() &&
         entry_->incarnation == store_.GetIncarnation() &&
         !store_.GetConflictGuard().HasConflict(id_);
}

bool Replica::IsAttached() const {
  return IsActive() && !entry_->IsCurrent() && GetProgress().join_epoch == entry_->join_epoch &&
         GetProgress().last.generation == view_.config.generation;
}

void Replica::ApplyView(const SegmentView& view) {
  if (view.config.epoch <= view_.config.epoch) return;
  const ReplicaEntry* new_entry = view.config.FindReplica(store_.GetId());
  const bool keeps_membership = new_entry != nullptr && entry_ != nullptr && *new_entry == *entry_;
  const bool changes_generation = view.config.generation != view_.config.generation;
  if (!keeps_membership || !is_syncing_) CancelRepair();
  const bool was_member = IsMember();
  // A catch-up in the present membership clears the join_epoch too.
  const bool may_be_in_catch_up = GetProgress().join_epoch == 0 && !GetProgress().IsComplete();
  const bool has_missed_drop = new_entry != nullptr && new_entry->is_new_replica &&
                               view_.config.epoch < new_entry->join_epoch &&
                               GetProgress().join_epoch < new_entry->join_epoch &&
                               GetProgress() != ReplicaProgress() && !may_be_in_catch_up;
  if (has_missed_drop) MarkCovered("storage.missed_drop");
  view_ = view;
  logged_writes_ = std::vector<ZeroRun>();
  logged_versions_ = {};
  entry_ = view_.config.FindReplica(store_.GetId());
  // A lease that an earlier write set granted ends within one period from now.
  view_time_ = lease_time_ = store_.GetContext().node.loop.GetTime();
  is_faulty_ = false;
  if (entry_ == nullptr || !entry_->IsMerging()) merge_.reset();
  if (entry_ == nullptr || has_missed_drop) {
    block_repairer_.reset();
    if (!store_.GetConflictGuard().HasConflict(id_)) store_.GetBlocks().DeleteReplica(id_);
  }
  if (entry_ != nullptr) {
    VerifyStoredRun();
    EnterGeneration();
    // A sync continues with its run. A finished one is reported again, for the new generation.
    if (changes_generation && (!IsAttached() || GetProgress().IsComplete())) CancelRepair();
    const bool needs_no_owner = !view_.config.has_owner && !IsSealed();
    if (needs_no_owner && IsActive() && !entry_->IsCurrent()) {
      Attach(view_.config.GetStartVersion());
    }
    if (IsCurrent() && GetProgress().last < view_.config.GetStartVersion()) MarkFaulty();
    if (!was_member) {
      for (const BlockRange blocks : BlockRepairer::LoadDamage(*this))
        GetBlockRepairer().AddDamagedBlocks(blocks);
    }
    if (block_repairer_ != nullptr) block_repairer_->HandleViewChange();
    UpdateRepair();
  }
  UpdateReport();
}

void Replica::VerifyStoredRun() {
  ReplicaProgress progress = GetProgress();
  if (!progress.gap || progress.gap->content != Gap::Content::kUnverifiedRun) return;
  const bool is_verifiable =
      (progress.horizon == Version() || HasAlwaysHadOneLayer(store_.GetBlocks(), id_)) &&
      progress.gap->copy_cursor == kSegmentBlockLimit;
  const auto is_in_run = [&](const Change& change) {
    return change.blocks.GetCount() == 0 ||
           (change.kind != ChangeKind::kRepair && change.version > progress.run_start);
  };
  const bool holds_only_run = is_verifiable && std::ranges::all_of(GetChanges(), is_in_run);
  progress.gap->content = holds_only_run ? Gap::Content::kOnlyRun : Gap::Content::kUnknown;
  store_.GetBlocks().SetProgress(id_, progress);
}

void Replica::EnterGeneration() {
  const SegmentConfig& config = view_.config;
  BlockStore& blocks = store_.GetBlocks();
  ReplicaProgress progress = GetProgress();
  if (progress.last.generation >= config.generation) return;

  if (progress.last.generation < config.reset_generation) {
    // Another recovery can still salvage it.
    if (!entry_->IsInWriteSet()) return;
    MarkCovered("storage.reset_after_data_loss");
    if (entry_->state == ReplicaState::kSyncing && blocks.GetUsedBytes(id_) != 0) {
      return ResetProgress(blocks, id_);
    }
    if (!entry_->IsCurrent() || progress.last != config.base) return blocks.DeleteReplica(id_);
    progress.gap.reset();
    progress.horizon = progress.run_start = config.GetStartVersion();
    blocks.SetProgress(id_, progress);
  }
  // Generations without a write start from the same content as the last write before them.
  const bool is_at_base =
      progress.last == config.base || (progress.last.sequence == 0 && progress.last > config.base);
  if (!is_at_base) return;
  const WriteStamp stamp{config.GetStartVersion(), config.GetStartVersion()};
  // If the store has failed or is full, the replica stays behind and refuses requests.
  blocks.Zero(id_, stamp, {}).IgnoreError();
}

void Replica::ApplyLayers(const LayerSet& layers) {
  if (!IsMember() || !store_.GetBlocks().HasSpaceForReplica(id_)) return;
  const LayerSet& known = store_.GetBlocks().GetLayers(id_);
  const LayerSet merged = known.Intersect(layers);
  if (merged != known) store_.GetBlocks().SetLayers(id_, merged);
}

void Replica::SkipTo(Version version) {
  ReplicaProgress progress = GetProgress();
  const bool is_run_on_history = progress.last.generation == version.generation
                                     ? progress.last <= version
                                     : view_.config.IsOnHistory(progress.last);
  const bool has_linear_history =
      is_run_on_history && (!progress.gap || progress.gap->has_linear_history);
  progress.gap = GetGapAfterRun(progress);
  progress.gap->has_linear_history = has_linear_history;
  const bool holds_only_run = store_.GetBlocks().GetUsedBytes(id_) == 0 &&
                              !store_.GetBlocks().FindRecordBounds(id_).has_records;
  progress.gap->content = holds_only_run ? Gap::Content::kOnlyRun : Gap::Content::kUnknown;
  progress.last = progress.run_start = version;
  progress.join_epoch = 0;
  store_.GetBlocks().SetProgress(id_, progress);
}

void Replica::ForgetHistory() {
  BlockStore& blocks = store_.GetBlocks();
  if (GetProgress().HoldsOnlyRun()) {
    const LayerSet layers = blocks.GetLayers(id_);
    blocks.DeleteReplica(id_);
    return ApplyLayers(layers);
  }
  ResetProgress(blocks, id_);
}

void Replica::Attach(Version watermark) {
  if (!store_.GetBlocks().HasSpaceForReplica(id_)) {
    MarkCovered("storage.no_space_for_replica");
    return MarkFaulty();
  }
  ReplicaProgress progress = GetProgress();
  const bool is_attached = IsAttached();
  // A run that starts above the watermark would acknowledge writes that it does not hold.
  const bool is_unbroken = progress.last >= watermark && (is_attached || progress.IsComplete() ||
                                                          progress.run_start <= watermark);
  if (is_unbroken && is_attached) return;
  if (!is_unbroken) {
    MarkCovered("storage.skip_writes");
    if (progress.last > watermark) {
      // An interrupted merge has left data of writes that may never be acknowledged.
      MarkCovered("storage.discard_merge");
      ForgetHistory();
    }
    // A run from the base also covers a replica that left before this generation began.
    const bool starts_at_base = watermark.sequence == 0 && progress.last <= view_.config.base &&
                                view_.config.base.generation >= view_.config.reset_generation;
    SkipTo(starts_at_base ? view_.config.base : watermark);
    EnterGeneration();
    progress = GetProgress();
    progress.acknowledged = std::max(progress.acknowledged, watermark);
  }
  attach_watermark_ = watermark;
  progress.join_epoch = entry_->join_epoch;
  store_.GetBlocks().SetProgress(id_, progress);
  CancelRepair();
  UpdateRepair();
  UpdateReport();
}

IoResult Replica::AdmitRequest(const IoRequest& request, const std::string& gateway) {
  if (request.tag.epoch < view_.config.epoch) return IoResult::kStaleEpoch;
  if (request.tag.epoch > view_.config.epoch || !IsActive()) return IoResult::kRetry;
  const IoOperation operation = request.tag.operation;
  const bool is_read = IsReadOperation(operation);
  const bool is_snapshot_read = is_read && (request.flags & IoRequest::kSnapshotFlag) != 0;
  if (!is_snapshot_read && (!view_.config.has_owner || gateway != view_.owner)) {
    return IoResult::kRetry;
  }
  // A seal stops writes and lease renewals. Reads stay correct until the lease ends.
  if (IsSealed() && !is_read) return IoResult::kRetry;

  const Version watermark{view_.config.generation, is_snapshot_read ? 0 : request.watermark};
  highest_watermark_ = std::max(highest_watermark_, watermark);
  if (entry_->IsCurrent()) {
    const ReplicaProgress& progress = GetProgress();
    if ((!progress.IsComplete() && merge_ == nullptr) || progress.last < highest_watermark_) {
      MarkCovered("storage.behind_watermark");
      MarkFaulty();
      return IoResult::kRetry;
    }
    if (is_read && merge_ != nullptr &&
        (!merge_->AdmitRead(request.blocks, request.layer) ||
         (ReadsLowerLayers(request) && merge_->HasAbandonedBlocks(request.blocks)))) {
      return IoResult::kRetry;
    }
  } else if (is_read) {
    return IoResult::kRetry;
  } else {
    Attach(watermark);
    if (!IsAttached()) {
      MarkFaulty();
      return IoResult::kRetry;
    }
  }
  if (is_snapshot_read) {
    return store_.GetBlocks().GetLayers(id_).IsLive(request.layer) ? IoResult::kOk
                                                                   : IoResult::kRetry;
  }
  if (!IsSealed()) lease_time_ = store_.GetContext().node.loop.GetTime();
  if (operation == IoOperation::kRenewLease && NeedsWatermark()) StoreWatermark();
  return IoResult::kOk;
}

bool Replica::NeedsWatermark() const {
  // A few overwritten blocks can wait for the next write, which saves a commit.
  const bool ends_with_trim =
      !GetChanges().empty() && GetChanges().back().kind == ChangeKind::kZero;
  return store_.GetBlocks().GetKeptBlockCount(id_) > (ends_with_trim ? 0 : kStripeBlocks) ||
         store_.GetBlocks().NeedsKeptBlocks();
}

void Replica::StoreWatermark() {
  ReplicaProgress progress = GetProgress();
  const bool is_on_run = (IsCurrent() || IsAttached()) && highest_watermark_ <= progress.last &&
                         highest_watermark_.generation == progress.last.generation;
  if (!is_on_run || IsSealed() || highest_watermark_ <= progress.acknowledged ||
      store_.GetBlocks().GetKeptBlockCount(id_) == 0) {
    return;
  }
  progress.acknowledged = highest_watermark_;
  store_.GetBlocks().SetProgress(id_, progress);
}

void Replica::ReleaseReplacedBlocks() {
  if (store_.GetBlocks().GetKeptBlockCount(id_) == 0) return;
  StoreWatermark();
  if (IsAttached() && !GetProgress().IsComplete() && release_.GetTaskCount() == 0)
    release_.Spawn(RunRelease());
}

Task<> Replica::RunRelease() {
  const Status status = co_await ReleaseAbandonedBlocks(*this);
  if (!status.ok()) co_await Sleep(store_.GetContext().node.loop, kMaxRepairRetryDelay);
}

IoResult Replica::ApplyWrite(const IoRequest& request, ByteSpan data) {
  const uint64_t last_sequence = GetProgress().last.sequence;
  if (request.tag.sequence <= last_sequence) return IoResult::kOk;
  if (request.tag.sequence != last_sequence + 1) return IoResult::kRetry;
  if (request.tag.operation == IoOperation::kPatch && !patch_queue_.AdmitPatch(request, data))
    return IoResult::kNeedsBlock;

  store_.TrimChangesIfScarce();
  if (entry_->IsMerging() && !GetProgress().IsComplete() && store_.IsMetadataScarce()) {
    // Its change log cannot be trimmed. The leader has the rest merged under a seal.
    MarkCovered("storage.merge_lacks_metadata_space");
    MarkFaulty();
    return IoResult::kRetry;
  }
  const Generation generation = view_.config.generation;
  const WriteStamp stamp{
      .version = {generation, request.tag.sequence},
      .acknowledged = std::max(GetProgress().acknowledged, Version{generation, request.watermark}),
      .layer = request.layer,
      .is_deferrable = request.tag.sequence > request.watermark + 1 ||
                       (request.flags & IoRequest::kOutOfOrderFlag) != 0};
  Status status = StoreWrite(store_.GetBlocks(), request, stamp, data);
  if (absl::IsUnavailable(status) && store_.ReleaseNeededBlocks())
    status = StoreWrite(store_.GetBlocks(), request, stamp, data);
  if (status.ok() && block_repairer_ != nullptr)
    block_repairer_->HandleWrite(request.blocks, request.layer);
  if (status.ok()) return IoResult::kOk;
  if (absl::IsResourceExhausted(status)) {
    MarkCovered("storage.out_of_space");
    MarkFaulty();
    return IoResult::kNoSpace;
  }
  return IoResult::kRetry;
}

void Replica::MarkFaulty() {
  if (std::exchange(is_faulty_, true)) return;
  UpdateReport();
}

Status Replica::Seal(Epoch epoch) {
  if (epoch <= view_.config.epoch || epoch < seal_epoch_) {
    return absl::AbortedError("a later epoch supersedes the seal");
  }
  // A catch-up of an earlier seal must not move the replica after this one has reported it.
  if (epoch != seal_epoch_ && !is_syncing_) CancelRepair();
  seal_epoch_ = epoch;
  return absl::OkStatus();
}

pb::SealReports::Report Replica::BuildSealReport() const {
  pb::SealReports::Report report;
  *report.mutable_progress() = Encode(GetProgress());
  *report.mutable_highest_watermark() =
      Encode(std::max(highest_watermark_, GetProgress().acknowledged));
  report.set_lease_age_ns((store_.GetContext().node.loop.GetTime() - lease_time_).count());
  return report;
}

void Replica::CancelRepair() {
  repair_.CancelAll();
  release_.CancelAll();
  is_syncing_ = is_synced_ = is_stalled_ = false;
}

void Replica::UpdateRepair() {
  if (is_syncing_ || !IsActive() || (entry_->IsCurrent() && !IsMerging())) return;
  is_syncing_ = true;
  repair_.Spawn(IsMerging() ? RunMerge() : RunSync());
}

Task<> Replica::RunSync() {
  EventLoop& loop = store_.GetContext().node.loop;
  Duration delay = kMinRepairRetryDelay;
  while (!IsAttached() || !GetProgress().IsComplete()) {
    if (entry_->state == ReplicaState::kSpare) co_return;
    if (IsAttached()) {
      const Status status = co_await SyncReplica(*this);
      if (status.ok()) break;
      spdlog::debug("sync of segment {}.{} interrupted: {}", id_.disk, id_.index,
                    GetMessage(status));
    } else {
      SetStalled(loop.GetTime() - view_time_ > kStallTimeout);
    }
    co_await Sleep(loop, delay);
    delay = std::min(kMaxRepairRetryDelay, delay * 2);
  }
  co_await ReportSynced();
}

Task<> Replica::RunMerge() {
  EventLoop& loop = store_.GetContext().node.loop;
  Duration delay = kMinRepairRetryDelay;
  while (!GetProgress().IsComplete()) {
    // The leader then seals the segment again, and looks for another way to complete a replica.
    if (merge_ == nullptr || delay == kMaxRepairRetryDelay) MarkFaulty();
    if (merge_ == nullptr) co_return;
    const Status status = co_await merge_->MergeNextBatch();
    if (status.ok()) {
      delay = kMinRepairRetryDelay;
      continue;
    }
    spdlog::debug("merge of segment {}.{} interrupted: {}", id_.disk, id_.index,
                  GetMessage(status));
    co_await Sleep(loop, delay);
    delay = std::min(kMaxRepairRetryDelay, delay * 2);
  }
  co_await ReportSynced();
}

Task<> Replica::ReportSynced() {
  // The leader may drop another replica as soon as it hears of this one.
  const Status durable = co_await store_.WaitDurable();
  is_synced_ = durable.ok();
  UpdateReport();
}

void Replica::StartCatchUp(const pb::CatchUp& request, Responder responder) {
  if (!IsMember() || !IsSealed() || request.seal_epoch() != seal_epoch_) return;
  CancelRepair();
  merge_.reset();
  repair_.Spawn(RunCatchUp(request, std::move(responder)));
}

Task<Status> Replica::DeferMerge(const pb::CatchUp& request) {
  const RepairSource source{request.source_store(), request.source_address()};
  Merger merger(*this, source, RepairUrgency::kBlocking);
  PETAL_CO_ASSIGN_OR_RETURN(
      MergePlan plan,
      co_await merger.PrepareMerge(Decode(request.target()), Decode(request.owner_watermark()),
                                   /*is_deferred=*/true));
  MarkCovered("repair.merge_deferred");
  plan.ranges = ClipRanges(plan.ranges, {GetProgress().GetSyncedBlockLimit(), kSegmentBlockLimit});
  merge_ = std::make_unique<DeferredMerge>(*this, source, std::move(plan));
  UpdateReport();
  co_return absl::OkStatus();
}

Task<> Replica::RunCatchUp(pb::CatchUp request, Responder responder) {
  const Version target = Decode(request.target());
  const RepairSource source{request.source_store(), request.source_address()};
  // The owner cannot have advanced its watermark before an attached replica had made it durable.
  const bool is_watermark_durable =
      IsAttached() && Decode(request.owner_watermark()) > attach_watermark_;
  std::vector<RepairSource> salvaged;
  std::set<size_t> given_up_indexes;
  for (const pb::CatchUp::Replica& replica : request.salvaged_replicas()) {
    if (replica.is_given_up()) given_up_indexes.insert(salvaged.size());
    salvaged.push_back({replica.store(), replica.address()});
  }
  std::vector<EarlierSource> earlier;
  for (const pb::CatchUp::Replica& replica : request.earlier_sources()) {
    earlier.push_back({{replica.store(), replica.address()}, Decode(replica.last())});
  }
  Merger merger(*this, source, RepairUrgency::kBlocking);
  Task<Status> catch_up =
      !salvaged.empty()               ? SalvageBlocks(*this, salvaged, given_up_indexes)
      : request.has_owner_watermark() ? DeferMerge(request)
      : request.is_sync()             ? SyncUnderSeal(*this, source)
      : request.is_merge()            ? merger.Merge(target, earlier)
      : request.has_run_start()
          ? SkipAndReplayTail(*this, source, Decode(request.run_start()), target)
          : ReplayTail(*this, source, target);
  const Status status = co_await catch_up;
  if (!status.ok()) {
    spdlog::info("catch-up of segment {}.{} failed: {}", id_.disk, id_.index, GetMessage(status));
  }
  // The report tells the leader how far the replica got.
  pb::Response response;
  pb::SealReports::Report& report = *response.mutable_seal_reports()->add_reports();
  report = BuildSealReport();
  report.set_has_deferred_merge(merge_ != nullptr);
  report.set_is_source_damaged(absl::IsDataLoss(status));
  if (!salvaged.empty()) {
    report.set_has_salvaged(status.ok());
    report.set_salvage_failure(GetMessage(status));
  }
  Status durable;
  if (merge_ == nullptr || !is_watermark_durable) durable = co_await store_.WaitDurable();
  responder.Send(durable.ok() ? CallResult(std::move(response)) : durable);
}

const std::vector<ZeroRun>& Replica::GetLoggedWrites() {
  const ReplicaProgress& progress = GetProgress();
  const std::pair versions(std::max(progress.run_start, progress.horizon), progress.last);
  if (std::exchange(logged_versions_, versions) != versions) {
    logged_writes_ = ListWrittenBlocks(GetChanges(), versions.first);
    MarkCovered("repair.logged_writes_listed");
  }
  return logged_writes_;
}

BlockRepairer& Replica::GetBlockRepairer() {
  if (block_repairer_ == nullptr) block_repairer_ = std::make_unique<BlockRepairer>(*this);
  return *block_repairer_;
}

void Replica::StartBlockRepair(BlockRange blocks) {
  if (IsMember()) GetBlockRepairer().AddSuspectBlocks(blocks);
}

void Replica::RecordDamage(std::span<const BlockRecord> records) {
  if (!IsMember()) return;
  for (const BlockRecord& record : records) {
    GetBlockRepairer().AddDamagedBlocks({record.block, record.block + 1});
  }
}

bool Replica::HasUnreportedDamage() const {
  return IsActive() && block_repairer_ != nullptr && block_repairer_->HasUnreportedDamage();
}

void Replica::TrimChanges() {
  const ChangeLog& changes = GetChanges();
  if (!IsMember() || IsSealed() || changes.empty()) return;
  if (NeedsWatermark()) StoreWatermark();
  // A merge may have to continue from the bypassed replica, which lacks every write of the run.
  if (entry_->IsMerging() && !GetProgress().IsComplete()) return;
  ReplicaProgress progress = GetProgress();
  Version horizon = progress.horizon;
  // Once a write sent after the sample is acknowledged, every replica has stored a watermark of at
  // least the sampled one.
  if (progress.acknowledged > sampled_last_) {
    const auto& replicas = view_.config.replicas;
    if (std::all_of(replicas.begin(), replicas.end(), std::mem_fn(&ReplicaEntry::IsCurrent))) {
      horizon = std::max(horizon, sampled_acknowledged_);
    }
    sampled_last_ = progress.last;
    sampled_acknowledged_ = progress.acknowledged;
  }
  const size_t max_count =
      store_.IsMetadataScarce() ? changes.size() / 2 : store_.GetContext().options.max_change_count;
  if (changes.size() > max_count) {
    MarkCovered("storage.change_log_overflow");
    const Version excess = changes[changes.size() - max_count / 2 - 1].version;
    horizon = std::max(horizon, std::min(excess, progress.acknowledged));
  }
  if (horizon == progress.horizon) return;
  progress.horizon = horizon;
  store_.GetBlocks().SetProgress(id_, progress);
}

bool Replica::IsLongDropped() const {
  return !IsMember() && store_.GetContext().node.loop.GetTime() - view_time_ > kDroppedRetention;
}

void Replica::SetStalled(bool is_stalled) {
  if (std::exchange(is_stalled_, is_stalled) != is_stalled) UpdateReport();
}

void Replica::UpdateReport() {
  // A seal may make an inactive replica current, so the leader must know of its damage too.
  store_.SetDamaged(id_, (block_repairer_ != nullptr && block_repairer_->HasDamage()) ||
                             (merge_ != nullptr && merge_->HasAbandonedBlocks()));
  store_.SetReported(id_, IsActive() && (is_synced_ || is_faulty_ || is_stalled_));
}

void Replica::ReportDamage(pb::ServerHeartbeat::Store& heartbeat) const {
  if (block_repairer_ != nullptr) block_repairer_->ReportDamage(heartbeat);
  if (merge_ != nullptr) merge_->ReportAbandonedBlocks(heartbeat);
}

void Replica::ReportCondition(pb::ServerHeartbeat::Store& heartbeat) const {
  if (!is_faulty_ && !is_stalled_ && !is_synced_) return;
  pb::ServerHeartbeat::Replica& report = is_faulty_    ? *heartbeat.add_faulty()
                                         : is_stalled_ ? *heartbeat.add_stalled()
                                                       : *heartbeat.add_synced();
  *report.mutable_segment() = Encode(id_);
  report.set_join_epoch(entry_->join_epoch);
  report.set_generation(view_.config.generation);
}

}  // namespace petal
