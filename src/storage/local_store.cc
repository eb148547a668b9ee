#include "storage/local_store.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "protocol/conversions.h"
#include "protocol/fill_limits.h"
#include "storage/replica.h"
#include "storage/scrubber.h"

namespace petal {
namespace {

constexpr int kMaxBootCount = 64;

}  // namespace

LocalStore::LocalStore(StorageContext& context, StorageDevice device)
    : context_(context),
      device_(std::move(device)),
      scheduler_(context.node.loop, load_),
      repair_budget_(context.node.loop, load_) {}

LocalStore::~LocalStore() = default;

Status LocalStore::BeginBoot() {
  const StorageOptions& options = context_.options;
  if (!properties_.ParseFromString(GetBlocks().GetProperties())) {
    return absl::DataLossError(
        fmt::format("device {} has malformed properties; format it again", device_.label));
  }
  if (properties_.boots().empty()) {
    properties_.set_cluster_id(options.cluster.cluster_id);
    properties_.set_server(options.name);
  } else {
    properties_.mutable_boots()->rbegin()->set_commit_counter(GetBlocks().GetCommitCounter());
  }
  if (properties_.cluster_id() != options.cluster.cluster_id) {
    return absl::FailedPreconditionError(fmt::format(
        "device {} belongs to another cluster; remove it from the configuration or format it",
        device_.label));
  }
  if (properties_.server() != options.name) {
    return absl::FailedPreconditionError(
        fmt::format("device {} belongs to server {:?}; start it under that name or format it",
                    device_.label, properties_.server()));
  }
  // The first entry is the last that is known to be registered.
  if (properties_.boots_size() >= kMaxBootCount) properties_.mutable_boots()->DeleteSubrange(1, 1);
  properties_.add_boots()->set_id(context_.node.loop.GetRandom());
  SaveProperties();
  scrubber_ = std::make_unique<Scrubber>(*this);
  return absl::OkStatus();
}

pb::RegisterServer::Store LocalStore::DescribeBoot() const {
  pb::RegisterServer::Store message;
  message.set_uuid(GetBlocks().GetUuid());
  message.set_label(device_.label);
  message.set_capacity_bytes(GetBlocks().GetUsage().capacity_bytes);
  message.set_was_registered(properties_.highest_epoch() != 0);
  *message.mutable_last_update() = properties_.last_update();
  message.set_boot_id(properties_.boots().rbegin()->id());
  message.mutable_earlier_boots()->Add(properties_.boots().begin(), properties_.boots().end() - 1);
  return message;
}

void LocalStore::SetRegistration(StoreId id, Epoch incarnation) {
  if (id == id_ && incarnation == incarnation_) return;
  id_ = id;
  incarnation_ = incarnation;
  properties_.mutable_boots()->DeleteSubrange(0, properties_.boots_size() - 1);
  properties_.set_highest_epoch(std::max(properties_.highest_epoch(), incarnation));
  SaveProperties();
}

void LocalStore::RecordUpdate(const pb::MapUpdate& update, bool affects_store) {
  if (id_ == 0) return;
  properties_.mutable_last_update()->set_epoch(update.epoch());
  properties_.mutable_last_update()->set_term_id(update.term_id());
  if (affects_store) SaveProperties();
}

void LocalStore::SaveProperties() { GetBlocks().SetProperties(properties_.SerializeAsString()); }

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
    if (id_ == 0 || view.config.FindReplica(id_) == nullptr) return nullptr;
    replica = (replicas_[view.id] = std::make_unique<Replica>(*this, view.id)).get();
  }
  replica->ApplyView(view);
  return replica;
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
  if (id_ == 0) return;
  std::vector<SegmentId> segments = GetBlocks().ListReplicas();
  for (const auto& [segment, replica] : replicas_) segments.push_back(segment);
  for (const SegmentId segment : segments) {
    const Replica* replica = FindReplica(segment);
    // An owner may have passed on a view that is newer than the map.
    const bool is_newer = replica != nullptr && replica->GetView().config.epoch > epoch;
    if (listed.contains(segment) || is_newer) continue;
    MarkCovered("storage.delete_unlisted");
    DeleteReplica(segment);
  }
}

void LocalStore::CheckHealth() {
  Status health = GetBlocks().GetHealth();
  const Duration timeout = context_.node.GetTiming().device_timeout;
  if (health.ok() && GetBlocks().GetOldestOperationAge() > timeout) {
    health = absl::UnavailableError(
        fmt::format("a device operation has taken over {:g} s", ToSeconds(timeout)));
  }
  if (health.ok() == health_.ok()) return;
  health_ = health;
  if (health.ok()) {
    spdlog::info("device {} responds again", device_.label);
  } else {
    MarkCovered("storage.device_offline");
    spdlog::error("device {} is offline: {}", device_.label, GetMessage(health));
  }
  context_.request_heartbeat();
}

void LocalStore::CheckSpeed() {
  EventLoop& loop = context_.node.loop;
  const Time now = loop.GetTime();
  const bool was_slow = speed_.IsSlow();
  speed_.AddSample(now, load_.GetTotals(now));
  if (!speed_.IsSlow() || !health_.ok()) return;
  if (!was_slow) {
    MarkCovered("storage.device_slow");
    spdlog::warn("device {} has become much slower", device_.label);
    context_.request_heartbeat();
  }
  if (std::exchange(is_testing_speed_, true)) return;
  SaveProperties();
  GetBlocks().WaitDurable([this, &loop, now](const Status&) {
    is_testing_speed_ = false;
    speed_.AddTestWrite(loop.GetTime() - now);
    if (!speed_.IsSlow()) context_.request_heartbeat();
  });
}

void LocalStore::Sweep(Epoch epoch) {
  if (!health_.ok()) return;
  if (epoch > properties_.highest_epoch()) {
    properties_.set_highest_epoch(epoch);
    SaveProperties();
  }
  auto& mismatched = *GetScrubState().mutable_mismatched_segments();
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

void LocalStore::SetReported(SegmentId segment, bool is_reported) {
  if (!is_reported) {
    reported_.erase(segment);
    return;
  }
  reported_.insert(segment);
  context_.request_heartbeat();
}

pb::ServerHeartbeat::Store LocalStore::BuildHeartbeat(bool includes_disk_usage) {
  pb::ServerHeartbeat::Store message;
  message.set_id(id_);
  message.set_commit_counter(GetBlocks().GetCommitCounter());
  message.set_used_bytes(GetBlocks().GetUsage().used_bytes);
  message.set_repair_bytes(repair_bytes_);
  message.set_is_slow(speed_.IsSlow());
  message.set_failure(GetMessage(health_));
  message.set_utilization(static_cast<float>(load_.GetLoad(context_.node.loop.GetTime())));
  for (const SegmentId segment : reported_) FindReplica(segment)->ReportCondition(message);
  message.set_scrub_progress(static_cast<float>(scrubber_->GetProgress()));
  *message.mutable_mismatched_segments() = GetScrubState().mismatched_segments();
  for (const auto& [segment, replica] : replicas_) {
    if (replica->IsCurrent()) continue;
    message.set_syncing_bytes(message.syncing_bytes() + GetBlocks().GetUsedBytes(segment));
  }
  if (!includes_disk_usage) return message;
  message.set_includes_disk_usages(true);
  pb::ServerHeartbeat::DiskUsage* usage = nullptr;
  for (const auto& [segment, replica] : replicas_) {
    if (!replica->IsCurrent()) continue;
    if (usage == nullptr || usage->disk() != segment.disk) usage = message.add_disk_usages();
    usage->set_disk(segment.disk);
    usage->set_used_bytes(usage->used_bytes() + GetBlocks().GetUsedBytes(segment));
    usage->set_replica_count(usage->replica_count() + 1);
  }
  return message;
}

bool LocalStore::HasReplaceableReplica() const {
  return std::any_of(replicas_.begin(), replicas_.end(), [&](const auto& entry) {
    const SegmentConfig& config = entry.second->GetView().config;
    const ReplicaEntry* own = config.FindReplica(id_);
    const auto is_successor = [&](const ReplicaEntry& peer) {
      return peer.store != id_ && (peer.IsCurrent() || peer.state == ReplicaState::kSyncing);
    };
    return own != nullptr && own->IsInWriteSet() &&
           std::ranges::any_of(config.replicas, is_successor);
  });
}

size_t LocalStore::CountOnlyCopies() const {
  return std::count_if(replicas_.begin(), replicas_.end(), [&](const auto& entry) {
    return entry.second->IsCurrent() && !entry.second->GetView().config.HasOtherCurrentReplica(id_);
  });
}

double LocalStore::GetUsedFraction() const {
  const StoreUsage usage = GetBlocks().GetUsage();
  return static_cast<double>(usage.used_bytes) / static_cast<double>(usage.capacity_bytes);
}

bool LocalStore::IsPastSoftLimit() const { return GetUsedFraction() > kMaxWriteFill; }

bool LocalStore::IsPastRepairLimit(RepairUrgency urgency) const {
  return GetUsedFraction() >
         (urgency == RepairUrgency::kBackground ? kMaxBackgroundRepairFill : kMaxUrgentRepairFill);
}

Future<Status> LocalStore::WaitDurable() {
  Future<Status> durable(context_.node.loop);
  GetBlocks().WaitDurable(durable.GetSetter());
  return durable;
}

}  // namespace petal
