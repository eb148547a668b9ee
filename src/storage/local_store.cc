#include "storage/local_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "base/coverage.h"
#include "protocol/conversions.h"
#include "protocol/fill_limits.h"
#include "protocol/problem_kinds.h"
#include "storage/replica/replica.h"
#include "storage/scrub/scrubber.h"

namespace petal {
LocalStore::LocalStore(StorageContext& context, StorageDevice device)
    : context_(context),
      device_(std::move(device)),
      properties_(context, device_),
      monitor_(
          context, device_, load_, properties_, statistics_,
          [this] { return CountOnlyCopies() != 0; }, [this] { scheduler_.FlushQueues(); }),
      scheduler_(context.node.loop, load_, *this),
      repair_budget_(context.node.loop, load_) {
  GetBlocks().SetDamageHandler(
      std::bind_front(&IntegrityReporter::RecordDamagedBlock, &integrity_reporter_));
}

LocalStore::~LocalStore() = default;

Status LocalStore::BeginBoot() {
  PETAL_RETURN_IF_ERROR(properties_.BeginBoot());
  monitor_.DeleteTestData();
  scrubber_ = std::make_unique<Scrubber>(*this);
  return absl::OkStatus();
}

void LocalStore::Retire() {
  device_.closable_layer->RefuseOperations();
  properties_.SetRegistration(0, 0);
  while (!replicas_.empty()) DeleteReplica(replicas_.begin()->first);
  scheduler_.FlushQueues();
  memory_.SetUsedBytes(0);
}

Replica* LocalStore::FindReplica(SegmentId segment) {
  const auto replica = replicas_.find(segment);
  return replica == replicas_.end() ? nullptr : replica->second.get();
}

Replica* LocalStore::FindReplicaFrom(SegmentId segment) {
  const auto replica = replicas_.lower_bound(segment);
  return replica == replicas_.end() ? nullptr : replica->second.get();
}

Replica* LocalStore::ApplyView(const SegmentView& view) {
  Replica* replica = FindReplica(view.id);
  if (replica == nullptr) {
    if (GetId() == 0 || view.config.FindReplica(GetId()) == nullptr) return nullptr;
    replica = (replicas_[view.id] = std::make_unique<Replica>(*this, view.id)).get();
  }
  replica->ApplyView(view);
  quota_.SetExtra(view.id, replica->GetView().config.IsExtraReplica(GetId()));
  const SegmentConfig& config = replica->GetView().config;
  const ReplicaEntry* entry = config.FindReplica(GetId());
  SetUnmirrored(view.id,
                entry != nullptr && entry->IsCurrent() && !config.HasOtherCurrentReplica(GetId()));
  return replica;
}

void LocalStore::AllowIntentLog() {
  is_intent_log_allowed_ = true;
  GetBlocks().SetIntentLogEnabled(unmirrored_.empty());
}

void LocalStore::SetUnmirrored(SegmentId segment, bool is_unmirrored) {
  if (is_unmirrored) {
    unmirrored_.insert(segment);
  } else {
    unmirrored_.erase(segment);
  }
  if (is_intent_log_allowed_) AllowIntentLog();
}

void LocalStore::CheckConflicts(const pb::MapUpdate& update) {
  if (GetId() == 0) return;
  for (const SegmentId segment : conflict_guard_.CheckUpdate(GetId(), update))
    DeleteReplica(segment);
}

void LocalStore::ApplyLayers(DiskId disk, const LayerSet& layers) {
  for (auto entry = replicas_.lower_bound(SegmentId{disk, 0});
       entry != replicas_.end() && entry->first.disk == disk; ++entry) {
    entry->second->ApplyLayers(layers);
  }
}

void LocalStore::DeleteReplica(SegmentId segment) {
  replicas_.erase(segment);
  reported_.erase(segment);
  damaged_.erase(segment);
  quota_.SetExtra(segment, false);
  SetUnmirrored(segment, false);
  GetBlocks().DeleteReplica(segment);
}

void LocalStore::DeleteDisk(DiskId disk) {
  while (true) {
    const auto entry = replicas_.lower_bound(SegmentId{disk, 0});
    if (entry == replicas_.end() || entry->first.disk != disk) return;
    DeleteReplica(entry->first);
  }
}

void LocalStore::DeleteUnlisted(const std::set<SegmentId>& listed, Epoch epoch) {
  if (GetId() == 0) return;
  std::vector<SegmentId> segments = GetBlocks().ListReplicas();
  for (const auto& [segment, replica] : replicas_) segments.push_back(segment);
  for (const SegmentId segment : segments) {
    const Replica* replica = FindReplica(segment);
    // An owner may have passed on a view that is newer than the map.
    const bool is_newer = replica != nullptr && replica->GetView().config.epoch > epoch;
    if (listed.contains(segment) || is_newer || conflict_guard_.HasConflict(segment)) continue;
    MarkCovered("storage.delete_unlisted");
    DeleteReplica(segment);
  }
}

void LocalStore::LimitIndexMemory() {
  is_index_memory_limited_ = true;
  GetBlocks().LimitIndexMemory(memory_.UpdateTarget(GetBlocks().GetUsage().capacity_bytes));
}

void LocalStore::Sweep(Epoch epoch) {
  if (is_index_memory_limited_) LimitIndexMemory();
  memory_.SetUsedBytes(GetBlocks().GetUsage().memory_bytes);
  if (!GetHealth().ok()) return;
  ReleaseNeededBlocks();
  properties_.RaiseHighestEpoch(epoch);
  GetMonitor().StartIdleRead();
  if (epoch != 0 && context_.node.feature_level >= kFeatureLevelV06) GetBlocks().StartGrowth();
  auto& mismatched = *properties_.GetScrubState().mutable_mismatched_segments();
  const auto is_dropped = [&](const pb::SegmentId& segment) {
    return epoch != 0 && FindReplica(Decode(segment)) == nullptr;
  };
  mismatched.erase(std::remove_if(mismatched.begin(), mismatched.end(), is_dropped),
                   mismatched.end());
  for (auto entry = replicas_.begin(); entry != replicas_.end();) {
    entry->second->TrimChanges();
    const bool may_forget = epoch != 0 && entry->second->IsLongDropped();
    entry = may_forget ? replicas_.erase(entry) : std::next(entry);
  }
}

bool LocalStore::ReleaseNeededBlocks() {
  if (!GetBlocks().NeedsKeptBlocks()) return false;
  const uint64_t former_count = GetBlocks().GetKeptBlockCount();
  for (const auto& [segment, replica] : replicas_) replica->ReleaseReplacedBlocks();
  return GetBlocks().GetKeptBlockCount() < former_count;
}

bool LocalStore::IsMetadataScarce() const {
  const StoreUsage usage = GetBlocks().GetUsage();
  return usage.change_log_bytes > usage.change_log_budget_bytes;
}

void LocalStore::TrimChangesIfScarce() {
  const StoreUsage usage = GetBlocks().GetUsage();
  trimmed_change_bytes_ = std::min(trimmed_change_bytes_, usage.change_log_bytes);
  // Some changes cannot be trimmed, so the replicas are visited only after further growth.
  const uint64_t growth_bytes = usage.change_log_bytes - trimmed_change_bytes_;
  if (growth_bytes < usage.change_log_budget_bytes / 32 || !IsMetadataScarce()) return;
  for (const auto& [segment, replica] : replicas_) replica->TrimChanges();
  trimmed_change_bytes_ = GetBlocks().GetUsage().change_log_bytes;
}

void LocalStore::SetReported(SegmentId segment, bool is_reported) {
  if (!is_reported) {
    reported_.erase(segment);
    return;
  }
  reported_.insert(segment);
  unsent_reports_.insert(segment);
  context_.request_heartbeat();
}

void LocalStore::SetDamaged(SegmentId segment, bool is_damaged) {
  if (!is_damaged) {
    damaged_.erase(segment);
    return;
  }
  damaged_.insert(segment);
  context_.request_heartbeat();
}

uint32_t LocalStore::CountMissingCopies(const Replica& replica) const {
  const SegmentConfig& config = replica.GetView().config;
  const auto first = std::ranges::find_if(config.replicas, &ReplicaEntry::IsCurrent);
  if (first == config.replicas.end() || first->store != GetId()) return 0;
  const auto current_count =
      static_cast<uint32_t>(std::ranges::count_if(config.replicas, &ReplicaEntry::IsCurrent));
  return config.copy_count - std::min<uint32_t>(config.copy_count, current_count);
}

void LocalStore::ScanReplicas() {
  constexpr Duration kIntervalPerReplica = 50us;
  next_scan_time_ = context_.node.loop.GetTime() + kIntervalPerReplica * std::ssize(replicas_);
  quota_.CountExtraBytes();
  unsent_reports_ = reported_;
  syncing_bytes_ = 0;
  lagging_copy_count_ = 0;
  for (const auto& [segment, replica] : replicas_) {
    if (!replica->IsCurrent()) syncing_bytes_ += GetBlocks().GetUsedBytes(segment);
    lagging_copy_count_ += replica->IsCurrent() ? CountMissingCopies(*replica) : 1;
  }
}

pb::ServerHeartbeat::Store LocalStore::BuildHeartbeat(bool includes_disk_usage) {
  pb::ServerHeartbeat::Store message;
  message.set_id(GetId());
  message.set_commit_counter(GetBlocks().GetCommitCounter());
  message.set_used_bytes(GetBlocks().GetUsage().used_bytes);
  message.set_capacity_bytes(GetBlocks().GetUsage().capacity_bytes);
  // A bulk change causes many heartbeats a second, and few of them may visit every replica.
  const Time now = context_.node.loop.GetTime();
  if (includes_disk_usage || now >= next_scan_time_) ScanReplicas();
  message.set_extra_bytes(quota_.GetExtraBytes());
  message.set_syncing_bytes(syncing_bytes_);
  message.set_repair_bytes(repair_bytes_);
  message.set_failure(GetMessage(GetHealth()));
  message.set_has_repair_headroom(repair_budget_.HasHeadroom());
  message.set_utilization(static_cast<float>(load_.GetLoad(context_.node.loop.GetTime())));
  for (const SegmentId segment : std::exchange(unsent_reports_, {})) {
    if (reported_.contains(segment)) FindReplica(segment)->ReportCondition(message);
  }
  for (const SegmentId segment : damaged_) FindReplica(segment)->ReportDamage(message);
  integrity_reporter_.AddProblems(!replicas_.empty(), message);
  conflict_guard_.ReportConflicts(message);
  memory_.SetUsedBytes(GetBlocks().GetUsage().memory_bytes);
  if (memory_.GetServerFraction() > kMaxFill) {
    AddProblemReport(message, ProblemKind::kMemoryFull,
                     fmt::format("{:.0f}%", 100 * memory_.GetServerFraction()));
  }
  message.set_scrub_progress(static_cast<float>(scrubber_->GetProgress()));
  *message.mutable_mismatched_segments() = properties_.GetScrubState().mismatched_segments();
  if (std::exchange(reported_lagging_copy_count_, lagging_copy_count_) != lagging_copy_count_)
    includes_disk_usage = true;
  if (!quota_.TakeUsageChange() && !includes_disk_usage) return message;
  message.set_includes_disk_usages(true);
  activity_.ReportBusySegments(message);
  pb::ServerHeartbeat::DiskUsage* usage = nullptr;
  for (const auto& [segment, replica] : replicas_) {
    if (!replica->IsCurrent()) continue;
    if (usage == nullptr || usage->disk() != segment.disk) usage = message.add_disk_usages();
    usage->set_disk(segment.disk);
    const uint64_t used_bytes = GetBlocks().GetUsedBytes(segment);
    usage->set_used_bytes(usage->used_bytes() + used_bytes);
    usage->set_replica_count(usage->replica_count() + 1);
    const uint32_t missing_count = CountMissingCopies(*replica);
    usage->set_missing_copy_count(usage->missing_copy_count() + missing_count);
    usage->set_missing_copy_bytes(usage->missing_copy_bytes() + missing_count * used_bytes);
  }
  return message;
}

bool LocalStore::HasReplaceableReplica() const {
  return std::any_of(replicas_.begin(), replicas_.end(), [&](const auto& entry) {
    const SegmentConfig& config = entry.second->GetView().config;
    const ReplicaEntry* own = config.FindReplica(GetId());
    const auto is_successor = [&](const ReplicaEntry& peer) {
      return peer.store != GetId() && (peer.IsCurrent() || peer.state == ReplicaState::kSyncing);
    };
    return own != nullptr && own->IsInWriteSet() &&
           std::ranges::any_of(config.replicas, is_successor);
  });
}

size_t LocalStore::CountOnlyCopies() const {
  return std::count_if(replicas_.begin(), replicas_.end(), [&](const auto& entry) {
    return entry.second->IsCurrent() &&
           !entry.second->GetView().config.HasOtherCurrentReplica(GetId());
  });
}

double LocalStore::GetUsedFraction() const {
  const StoreUsage usage = GetBlocks().GetUsage();
  return std::max(memory_.GetServerFraction(), static_cast<double>(usage.used_bytes) /
                                                   static_cast<double>(usage.capacity_bytes));
}

bool LocalStore::IsPastRepairLimit(RepairUrgency urgency) const {
  // The writes that hold a grant may be waiting for a blocking repair.
  const uint64_t granted_bytes = urgency == RepairUrgency::kBlocking
                                     ? 0
                                     : quota_.GetGrantedBytes(context_.node.loop.GetEventTime());
  const auto capacity_bytes = static_cast<double>(GetBlocks().GetUsage().capacity_bytes);
  const double fill = GetUsedFraction();
  // Most of a grant stays unused, so it only has to fit, and may take the space above the limit.
  return fill > (RestoresSecondCopy(urgency) ? kMaxUrgentRepairFill : kMaxBackgroundRepairFill) ||
         fill + static_cast<double>(granted_bytes) / capacity_bytes > kMaxTombstoneFill;
}

Task<> LocalStore::WaitForGrantedWrites(uint64_t byte_count) {
  constexpr Duration kPollInterval = 10ms;
  EventLoop& loop = context_.node.loop;
  while (quota_.IsSpaceGranted(byte_count, loop.GetTime())) co_await Sleep(loop, kPollInterval);
}

// A failed store commits nothing more, and refuses each write for that reason.
bool LocalStore::IsAtPendingLimit() const {
  return (is_retry_pending_ || GetBlocks().IsAtPendingLimit()) && GetBlocks().GetHealth().ok();
}

void LocalStore::RetryBeforeClientWrites(Callback retry) {
  if (is_retry_pending_ || !IsAtPendingLimit()) return;
  is_retry_pending_ = true;
  WaitForCommit([this, retry = std::move(retry)]() mutable {
    is_retry_pending_ = false;
    if (!IsRetired()) retry();
  });
}

void LocalStore::WaitForCommit(Callback on_done) {
  GetBlocks().WaitDurable([on_done = std::move(on_done)](const Status&) mutable { on_done(); });
}

Future<Status> LocalStore::WaitDurable() {
  Future<Status> durable(context_.node.loop);
  GetBlocks().WaitDurable(durable.GetSetter());
  return durable;
}

}  // namespace petal
