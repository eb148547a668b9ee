#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <set>

#include "protocol/segment_config.h"
#include "storage/device_monitor.h"
#include "storage/replica/conflict_guard.h"
#include "storage/scheduling/fair_scheduler.h"
#include "storage/scheduling/load_meter.h"
#include "storage/scheduling/repair_budget.h"
#include "storage/scheduling/segment_activity.h"
#include "storage/scrub/integrity_reporter.h"
#include "storage/space_quota.h"
#include "storage/storage_context.h"
#include "storage/store_properties.h"
#include "storage/store_statistics.h"

namespace petal {

class Replica;
class Scrubber;

// One device of this server: its replicas, and the objects that they share.
class LocalStore final : private FairScheduler::Backend {
 public:
  LocalStore(StorageContext& context, StorageDevice device);
  ~LocalStore() override;

  // Records a new boot in the store. Fails if it belongs to another cluster or server.
  Status BeginBoot();
  // Stops using the device, and frees the memory of the replicas. Their stored data is unchanged.
  void Retire();
  bool IsRetired() const { return device_.closable_layer->IsRefusingOperations(); }

  // 0 until the store is registered. It serves nothing before.
  StoreId GetId() const { return properties_.GetId(); }
  Epoch GetIncarnation() const { return properties_.GetIncarnation(); }
  const Status& GetHealth() const { return monitor_.GetHealth(); }

  // Returns null if the store has no view of `segment`.
  Replica* FindReplica(SegmentId segment);
  // Returns the first replica at or after `segment`, or null.
  Replica* FindReplicaFrom(SegmentId segment);
  size_t GetReplicaCount() const { return replicas_.size(); }
  // Call it before the views of `update` are applied.
  void CheckConflicts(const pb::MapUpdate& update);
  // Returns the replica if the view names this store or replaces one that did; otherwise null.
  Replica* ApplyView(const SegmentView& view);
  // From now on, the store uses its intent log while each of its current replicas has a current
  // peer. A destroyed frame makes all of them need a witness.
  void AllowIntentLog();
  void ApplyLayers(DiskId disk, const LayerSet& layers);
  void DeleteReplica(SegmentId segment);
  void DeleteDisk(DiskId disk);
  // Deletes the replicas that a complete map of `epoch` omits.
  void DeleteUnlisted(const std::set<SegmentId>& listed, Epoch epoch);

  // Trims change logs and does other periodic work. `epoch` is 0 if the leader is unreachable.
  void Sweep(Epoch epoch);
  // From now on, the index stays within its part of the MemoryBudget. Needs kFeatureLevelV06.
  void LimitIndexMemory();
  // Trims the change logs if fast writes make them exceed their budget before a sweep.
  void TrimChangesIfScarce();
  // Calls Replica::ReleaseReplacedBlocks for every replica, if BlockStore::NeedsKeptBlocks. Returns
  // whether that has freed any.
  bool ReleaseNeededBlocks();
  // The change logs exceed their budget.
  bool IsMetadataScarce() const;

  // Replicas whose condition goes into every heartbeat until it ends.
  void SetReported(SegmentId segment, bool is_reported);
  // Every heartbeat lists the damaged replicas, because the leader takes an omitted one for intact.
  void SetDamaged(SegmentId segment, bool is_damaged);
  pb::ServerHeartbeat::Store BuildHeartbeat(bool includes_disk_usage);

  // Returns whether a replica is in a write set that could do without it, now or once a peer has
  // finished syncing.
  bool HasReplaceableReplica() const;
  // Counts the segments that would be unavailable without this store.
  size_t CountOnlyCopies() const;

  // Repair allocates nothing more. Restoring redundancy may use most of the reserve.
  bool IsPastRepairLimit(RepairUrgency urgency) const;
  // Returns once a blocking repair may store `byte_count` bytes; see SpaceQuota::IsSpaceGranted.
  Task<> WaitForGrantedWrites(uint64_t byte_count);

  StorageContext& GetContext() { return context_; }
  const StorageDevice& GetDevice() const { return device_; }
  StoreStatistics& GetStatistics() { return statistics_; }
  BlockStore& GetBlocks() const { return *device_.store; }
  StoreProperties& GetProperties() { return properties_; }
  DeviceMonitor& GetMonitor() { return monitor_; }
  SegmentActivity& GetActivity() { return activity_; }
  const ConflictGuard& GetConflictGuard() const { return conflict_guard_; }
  SpaceQuota& GetQuota() { return quota_; }
  LoadMeter& GetLoadMeter() { return load_; }
  FairScheduler& GetScheduler() { return scheduler_; }
  RepairBudget& GetRepairBudget() { return repair_budget_; }
  void AddRepairBytes(uint64_t byte_count) { repair_bytes_ += byte_count; }
  uint64_t GetRepairBytes() const { return repair_bytes_; }

  // Valid after BeginBoot.
  Scrubber& GetScrubber() { return *scrubber_; }

  Future<Status> WaitDurable();
  // If the store is at its limit of pending bytes, runs `retry` once those are durable, and queues
  // the clients' writes until then. Does nothing while an earlier `retry` waits.
  void RetryBeforeClientWrites(Callback retry);

 private:
  void SetUnmirrored(SegmentId segment, bool is_unmirrored);
  bool IsAtPendingLimit() const override;
  void WaitForCommit(Callback on_done) override;

  // See pb::ServerHeartbeat::DiskUsage::missing_copy_count.
  uint32_t CountMissingCopies(const Replica& replica) const;
  // Updates the parts of a heartbeat that take O(replicas).
  void ScanReplicas();
  // Of the device or of the server's memory, whichever is fuller.
  double GetUsedFraction() const;

  StorageContext& context_;
  StorageDevice device_;
  StoreProperties properties_;
  uint64_t repair_bytes_ = 0;
  // The least size of the change logs since TrimChangesIfScarce last trimmed.
  uint64_t trimmed_change_bytes_ = 0;
  StoreStatistics statistics_;
  IntegrityReporter integrity_reporter_{context_.node, properties_, statistics_};
  bool is_index_memory_limited_ = false;
  MemoryShare memory_{context_.options.memory_budget};
  SegmentActivity activity_;
  SpaceQuota quota_{*device_.store, memory_, context_.request_heartbeat};
  LoadMeter load_;
  DeviceMonitor monitor_;
  FairScheduler scheduler_;
  RepairBudget repair_budget_;
  std::set<SegmentId> reported_;
  std::set<SegmentId> damaged_;
  // The segments whose config has no current replica but this store's.
  std::set<SegmentId> unmirrored_;
  bool is_intent_log_allowed_ = false;
  // See RetryBeforeClientWrites.
  bool is_retry_pending_ = false;
  // Those for the next heartbeat. ScanReplicas adds all again.
  std::set<SegmentId> unsent_reports_;
  Time next_scan_time_;
  uint64_t syncing_bytes_ = 0;
  // The replicas that are not current, plus the sum of CountMissingCopies. A change outdates the
  // reported disk usages.
  size_t lagging_copy_count_ = 0;
  size_t reported_lagging_copy_count_ = 0;
  ConflictGuard conflict_guard_{*device_.store};
  absl::btree_map<SegmentId, std::unique_ptr<Replica>> replicas_;
  std::unique_ptr<Scrubber> scrubber_;
};

}  // namespace petal
