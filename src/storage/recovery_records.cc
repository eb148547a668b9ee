#include "storage/recovery_records.h"

#include <spdlog/spdlog.h>

#include "protocol/conversions.h"
#include "storage/replica.h"

namespace petal {
namespace {

constexpr uint32_t kDisksPerKey = 32;
// Earlier deletions are in a backup.
constexpr int kMaxDeletedDiskCount = 16;

uint32_t GetDiskKey(DiskId disk) { return disk / kDisksPerKey % BlobTable::kKeyCount; }

bool HoldsDisk(LocalStore& store, DiskId disk) {
  const Replica* replica = store.FindReplicaFrom({disk, 0});
  return replica != nullptr && replica->GetId().disk == disk;
}

void UpdateHints(LocalStore& store, const pb::MapUpdate& update) {
  pb::RecoveryHints& hints = store.GetProperties().GetRecoveryHints();
  if (hints.store_id() == store.GetId() && hints.last_store_id() >= update.last_store_id() &&
      hints.feature_level() == update.feature_level() && update.deleted_disks().empty()) {
    return;
  }
  hints.set_store_id(store.GetId());
  hints.set_feature_level(update.feature_level());
  hints.set_last_store_id(std::max(hints.last_store_id(), update.last_store_id()));
  auto& disks = *hints.mutable_deleted_disks();
  disks.MergeFrom(update.deleted_disks());
  disks.erase(disks.begin(), disks.end() - std::min(disks.size(), kMaxDeletedDiskCount));
  store.GetProperties().Save();
}

Status PutBackupChunk(LocalStore& store, BlobTable& table, const pb::BackupChunk& chunk) {
  if (chunk.index() == 0) table.DeleteAllValues();
  if (store.IsPastRepairLimit(RepairUrgency::kBackground))
    return absl::ResourceExhaustedError("the device is full");
  return table.PutValue(chunk.index(), chunk.SerializeAsString());
}

}  // namespace

RecoveryRecords::RecoveryRecords(Node& node, StoreSet& stores, std::function<void()> on_fenced)
    : node_(node), stores_(stores), on_fenced_(std::move(on_fenced)) {
  for (const auto& store : stores.GetStores()) {
    store_records_.push_back({.store = *store,
                              .disk_table = {node.loop, store->GetBlocks(), 0},
                              .backup_table = {node.loop, store->GetBlocks(), 1}});
  }
}

void RecoveryRecords::ApplyUpdate(const pb::MapUpdate& update) {
  for (StoreRecords& records : store_records_) {
    if (records.store.GetId() == 0) continue;
    UpdateHints(records.store, update);
    for (const pb::DiskLayers& disk : update.layers()) {
      if (disk.record().empty() || !HoldsDisk(records.store, disk.disk())) continue;
      std::string& record = records.disks[GetDiskKey(disk.disk())][disk.disk()];
      if (record == disk.record()) continue;
      record = disk.record();
      records.changed_keys.insert(GetDiskKey(disk.disk()));
    }
    if (update.is_complete()) records.changed_keys.merge(records.disk_table.ListKeys());
    if (!update.deleted_disks().empty()) DropAbsentDisks(records);
    WriteChanges(records);
  }
}

void RecoveryRecords::Sweep() {
  for (StoreRecords& records : store_records_) {
    DropAbsentDisks(records);
    WriteChanges(records);
  }
}

void RecoveryRecords::DropAbsentDisks(StoreRecords& records) {
  const auto is_absent = [&](const auto& entry) { return !HoldsDisk(records.store, entry.first); };
  for (auto& [key, disks] : records.disks) {
    if (std::erase_if(disks, is_absent) != 0) records.changed_keys.insert(key);
  }
}

void RecoveryRecords::WriteChanges(StoreRecords& records) {
  std::erase_if(records.changed_keys, [&](uint32_t key) {
    pb::DiskRecords message;
    for (const auto& [id, record] : records.disks[key]) message.add_records(record);
    if (message.records().empty()) records.disks.erase(key);
    return records.disk_table.PutValue(key, message.SerializeAsString()).ok();
  });
}

void RecoveryRecords::HandleRequest(const pb::RecoveryRequest& request, Responder responder) {
  for (StoreRecords& records : store_records_) {
    if (records.store.GetBlocks().GetUuid() != request.store_uuid()) continue;
    return tasks_.Spawn(AnswerRequest(records, request, std::move(responder)));
  }
  responder.SendStatus(absl::NotFoundError("this server has no store with that UUID"));
}

Task<> RecoveryRecords::AnswerRequest(StoreRecords& records, pb::RecoveryRequest request,
                                      Responder responder) {
  pb::Response response;
  pb::RecoveryResponse& result = *response.mutable_recovery();
  Status status;
  if (request.has_put_backup_chunk()) {
    status = PutBackupChunk(records.store, records.backup_table, request.put_backup_chunk());
  } else if (request.has_get_backup_chunk()) {
    const auto chunk = co_await records.backup_table.ReadValue(request.get_backup_chunk());
    // A damaged chunk counts as absent, because other stores have the backup too.
    if (!chunk.ok() || chunk->empty() || !result.mutable_backup_chunk()->ParseFromString(*chunk)) {
      result.clear_backup_chunk();
    }
  } else if (request.has_fence_epoch()) {
    status = co_await FenceStore(records, request.fence_epoch(), *result.mutable_inventory());
  }
  *result.mutable_hints() = records.store.GetProperties().GetRecoveryHints();
  if (status.ok()) status = co_await records.store.WaitDurable();
  responder.Send(status.ok() ? CallResult(std::move(response)) : status);
}

Task<Status> RecoveryRecords::FenceStore(StoreRecords& records, Epoch epoch,
                                         pb::StoreInventory& inventory) {
  LocalStore& store = records.store;
  spdlog::warn("device {} is fenced at epoch {} for a recovery of the metadata servers",
               store.GetDevice().label, epoch);
  store.GetProperties().Fence(epoch);
  stores_.WaitForNextMap();
  on_fenced_();

  inventory.set_boot_id(store.GetProperties().DescribeBoot().boot_id());
  const std::set<uint64_t>& serials = node_.revocations.GetSerials();
  inventory.mutable_revoked_serials()->Add(serials.begin(), serials.end());
  for (const SegmentId segment : store.GetBlocks().ListReplicas()) {
    pb::StoreInventory::Replica& replica = *inventory.add_replicas();
    *replica.mutable_segment() = Encode(segment);
    *replica.mutable_progress() = Encode(store.GetBlocks().GetProgress(segment));
    *replica.mutable_layers() = Encode(store.GetBlocks().GetLayers(segment));
  }
  for (const uint32_t key : records.disk_table.ListKeys()) {
    const auto value = co_await records.disk_table.ReadValue(key);
    // The disk's other stores have a copy of a damaged record.
    if (value.ok()) inventory.mutable_disks()->MergeFromString(*value);
  }
  co_return store.GetHealth();
}

}  // namespace petal
