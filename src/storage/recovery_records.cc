#include "storage/recovery_records.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "storage/store_inventory.h"

namespace petal {
namespace {

constexpr uint32_t kDisksPerKey = 32;
// Earlier deletions move from the hints to the removal table.
constexpr int kMaxHintedDeletionCount = 16;
// As many as a cluster has disks, which could all be deleted between two backups.
constexpr size_t kMaxStoredDeletionCount = 32768;
constexpr size_t kMaxStoredTermCount = 4096;
// Limits the backup on a full device.
constexpr uint64_t kDeviceBytesPerBackupByte = 1000;

uint32_t GetDiskKey(DiskId disk) { return disk / kDisksPerKey % BlobTable::kKeyCount; }

// Allocates one block, which a small backup can overwrite on a completely full device. A recovery
// treats this chunk of epoch 0 as an absent one.
void ReserveBackupBlock(BlobTable& table) {
  pb::BackupChunk chunk;
  chunk.set_chunk_count(1);
  if (table.ListKeys().empty()) table.PutValue(0, chunk.SerializeAsString()).IgnoreError();
}

pb::Response ListSegments(const LocalStore& store) {
  pb::Response response;
  pb::StoreInventory& inventory = *response.mutable_recovery()->mutable_inventory();
  for (const SegmentId segment : store.GetBlocks().ListReplicas()) {
    EncodeInto(segment, *inventory.add_replicas()->mutable_segment());
  }
  return response;
}

}  // namespace

Status PutBackupChunk(const StoreUsage& usage, bool is_full, BlobTable& table,
                      const pb::BackupChunk& chunk) {
  if (chunk.index() == 0) {
    const uint64_t byte_count = chunk.chunk_count() * chunk.data().size();
    // A command may wait for a backup, so a small one may use the space above the limits of repair.
    const bool exceeds_limit =
        is_full && byte_count > usage.capacity_bytes / kDeviceBytesPerBackupByte;
    // One value is replaced atomically, and needs free space only if it grows.
    const bool overwrites_backup = is_full && chunk.chunk_count() == 1;
    // The header and the padding of a chunk take at most two blocks.
    const bool fits = usage.used_bytes + byte_count + 2 * kBlockSize * chunk.chunk_count() <=
                      usage.capacity_bytes;
    if (exceeds_limit || (!overwrites_backup && !fits)) {
      return absl::ResourceExhaustedError("the device is full");
    }
    if (!overwrites_backup) table.DeleteAllValues();
  }
  return table.PutValue(chunk.index(), chunk.SerializeAsString());
}

RecoveryRecords::RecoveryRecords(Node& node, StoreSet& stores, std::function<void()> on_fenced)
    : node_(node), stores_(stores), on_fenced_(std::move(on_fenced)) {
  for (const auto& store : stores.GetStores()) AddStore(*store);
}

void RecoveryRecords::AddStore(LocalStore& store) {
  store_records_.push_back({.store = store,
                            .disk_table = {node_.loop, store.GetBlocks(), BlobTable::kDisks},
                            .backup_table = {node_.loop, store.GetBlocks(), BlobTable::kBackup},
                            .removal_table = {node_.loop, store.GetBlocks(), BlobTable::kRemovals},
                            .request_table = {node_.loop, store.GetBlocks()}});
  tasks_.Spawn(LoadRemovals(store_records_.back()));
}

Task<> RecoveryRecords::LoadRemovals(StoreRecords& records) {
  if (!records.removal_table.ListKeys().empty()) {
    const auto value = co_await records.removal_table.ReadValue(0);
    pb::RemovalRecords message;
    // Other stores have a copy of a damaged value.
    if (!records.are_removals_loaded && value.ok() && message.ParseFromString(*value)) {
      records.deleted_disks.insert(records.deleted_disks.begin(), message.deleted_disks().begin(),
                                   message.deleted_disks().end());
      records.revoked_serials.insert(message.revoked_serials().begin(),
                                     message.revoked_serials().end());
      for (const pb::EndedTerm& term : message.earlier_terms()) {
        records.earlier_terms.emplace(term.first_epoch(), term);
      }
      if (records.store_directory.epoch() == 0) records.store_directory = message.store_directory();
    }
  }
  records.are_removals_loaded = true;
  node_.revocations.Add(records.revoked_serials);
}

void RecoveryRecords::UpdateHints(StoreRecords& records, const pb::MapUpdate& update) {
  LocalStore& store = records.store;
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
  if (const int excess_count = disks.size() - kMaxHintedDeletionCount; excess_count > 0) {
    records.deleted_disks.insert(records.deleted_disks.end(), disks.begin(),
                                 disks.begin() + excess_count);
    records.have_removals_changed = true;
    disks.erase(disks.begin(), disks.begin() + excess_count);
  }
  store.GetProperties().Save();
}

void RecoveryRecords::UpdateHistory(StoreRecords& records, const pb::MapUpdate& update) {
  for (const pb::EndedTerm& term : update.earlier_terms()) {
    records.have_removals_changed |= records.earlier_terms.emplace(term.first_epoch(), term).second;
  }
  if (update.has_store_directory() &&
      !std::ranges::equal(update.store_directory().servers(), records.store_directory.servers())) {
    records.store_directory = update.store_directory();
    records.have_removals_changed = true;
  }
}

void RecoveryRecords::WriteRemovals(StoreRecords& records) {
  if (!records.are_removals_loaded || !records.have_removals_changed) return;
  while (records.deleted_disks.size() > kMaxStoredDeletionCount) records.deleted_disks.pop_front();
  pb::RemovalRecords message;
  auto& terms = records.earlier_terms;
  while (terms.size() > kMaxStoredTermCount) terms.erase(terms.begin());
  for (const auto& [epoch, term] : terms) *message.add_earlier_terms() = term;
  *message.mutable_store_directory() = records.store_directory;
  message.mutable_deleted_disks()->Add(records.deleted_disks.begin(), records.deleted_disks.end());
  message.mutable_revoked_serials()->Add(records.revoked_serials.begin(),
                                         records.revoked_serials.end());
  records.have_removals_changed =
      !records.removal_table.PutValue(0, message.SerializeAsString()).ok();
}

void RecoveryRecords::ApplyUpdate(const pb::MapUpdate& update) {
  if (update.is_complete()) requests_.clear();
  for (const pb::RequestRecord& record : update.requests()) AppendRequestRecord(requests_, record);
  for (StoreRecords& records : store_records_) {
    if (records.store.GetId() == 0) continue;
    UpdateHints(records, update);
    UpdateHistory(records, update);
    if (records.request_table.MarkChanges(update)) ReserveBackupBlock(records.backup_table);
    for (const uint64_t serial : update.revoked_serials()) {
      records.have_removals_changed |= records.revoked_serials.insert(serial).second;
    }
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

void RecoveryRecords::SaveRevocations() {
  for (StoreRecords& records : store_records_) {
    if (records.store.GetId() == 0) continue;
    for (const uint64_t serial : node_.revocations.GetSerials()) {
      records.have_removals_changed |= records.revoked_serials.insert(serial).second;
    }
    WriteRemovals(records);
  }
}

void RecoveryRecords::Sweep() {
  for (StoreRecords& records : store_records_) {
    if (records.store.IsRetired()) continue;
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

bool RecoveryRecords::WriteChanges(StoreRecords& records) {
  if (TryWriteChanges(records)) return true;
  records.store.RetryBeforeClientWrites([this, &records] { WriteChanges(records); });
  return false;
}

bool RecoveryRecords::TryWriteChanges(StoreRecords& records) {
  WriteRemovals(records);
  // Otherwise the repetition of a forgotten request could destroy what these disk records add.
  if (!records.request_table.WriteChanges(requests_)) return false;
  std::erase_if(records.changed_keys, [&](uint32_t key) {
    pb::DiskRecords message;
    for (const auto& [id, record] : records.disks[key]) message.add_records(record);
    if (message.records().empty()) records.disks.erase(key);
    return records.disk_table.PutValue(key, message.SerializeAsString()).ok();
  });
  return records.changed_keys.empty() && !records.have_removals_changed;
}

void RecoveryRecords::HandleRequest(const pb::RecoveryRequest& request, const pb::Hello& peer,
                                    Responder responder) {
  for (StoreRecords& records : store_records_) {
    if (records.store.IsRetired() || records.store.GetBlocks().GetUuid() != request.store_uuid())
      continue;
    // An older release would fence the stores, and then fail to read the state that it has built.
    const FeatureLevel level = records.store.GetProperties().GetRecoveryHints().feature_level();
    if (peer.feature_level() < level) {
      const std::string reason = fmt::format(
          "the cluster uses feature level {}, but {} supports only level {}; upgrade it", level,
          peer.name(), peer.feature_level());
      spdlog::warn("refusing a metadata recovery: {}", reason);
      return responder.SendStatus(absl::FailedPreconditionError(reason));
    }
    if (request.lists_only_segments()) return responder.Send(ListSegments(records.store));
    return tasks_.Spawn(AnswerRequest(records, request, std::move(responder)));
  }
  responder.SendStatus(absl::NotFoundError("this server has no store with that UUID"));
}

Task<> RecoveryRecords::AnswerRequest(StoreRecords& records, pb::RecoveryRequest request,
                                      Responder responder) {
  pb::Response response;
  pb::RecoveryResponse& result = *response.mutable_recovery();
  Status status;
  if (request.has_put_backup_chunk() && records.store.GetBlocks().IsAtPendingLimit()) {
    // The store would delete the former backup, and then refuse the chunk.
    status = absl::UnavailableError("too many bytes are waiting to become durable");
  } else if (request.has_put_backup_chunk()) {
    status = PutBackupChunk(records.store.GetBlocks().GetUsage(),
                            records.store.IsPastRepairLimit(RepairUrgency::kBackground),
                            records.backup_table, request.put_backup_chunk());
  } else if (request.has_get_backup_chunk()) {
    const auto chunk = co_await records.backup_table.ReadValue(request.get_backup_chunk());
    // A damaged chunk counts as absent, because other stores have the backup too.
    if (!chunk.ok() || chunk->empty() || !result.mutable_backup_chunk()->ParseFromString(*chunk)) {
      result.clear_backup_chunk();
    }
  } else if (request.has_fence_epoch() || request.has_list_inventory()) {
    if (request.has_fence_epoch()) FenceStore(records.store, request.fence_epoch());
    status = co_await ListInventory(records, *result.mutable_inventory());
  } else if (request.has_drop_replicas()) {
    if (records.store.GetIncarnation() != 0) {
      co_return responder.SendStatus(absl::FailedPreconditionError("the device is not fenced"));
    }
    for (const pb::SegmentId& id : request.drop_replicas().ids())
      records.store.DeleteReplica(Decode(id));
  } else if (WriteChanges(records)) {
    // An update that concerned none of its disks is otherwise recorded lazily.
    records.store.GetProperties().Save();
  } else {
    // The leader repeats the request at once, so a refusal must add no pending bytes.
    status = absl::ResourceExhaustedError("the device has not stored its last map update");
  }
  *result.mutable_hints() = records.store.GetProperties().GetRecoveryHints();
  if (status.ok()) status = co_await records.store.WaitDurable();
  responder.Send(status.ok() ? CallResult(std::move(response)) : status);
}

void RecoveryRecords::FenceStore(LocalStore& store, Epoch epoch) {
  spdlog::warn("device {} is fenced at epoch {} for a recovery of the metadata servers",
               store.GetDevice().label, epoch);
  store.GetProperties().Fence(epoch);
  stores_.WaitForNextMap();
  on_fenced_();
}

Task<Status> RecoveryRecords::ListInventory(StoreRecords& records, pb::StoreInventory& inventory) {
  LocalStore& store = records.store;
  if (!records.are_removals_loaded) co_await LoadRemovals(records);
  inventory.mutable_deleted_disks()->Add(records.deleted_disks.begin(),
                                         records.deleted_disks.end());
  for (const auto& [epoch, term] : records.earlier_terms) *inventory.add_earlier_terms() = term;
  *inventory.mutable_store_directory() = records.store_directory;
  inventory.set_boot_id(store.GetProperties().DescribeBoot().boot_id());
  std::set<uint64_t> serials = node_.revocations.GetSerials();
  serials.insert(records.revoked_serials.begin(), records.revoked_serials.end());
  inventory.mutable_revoked_serials()->Add(serials.begin(), serials.end());
  for (const SegmentId segment : store.GetBlocks().ListReplicas()) {
    *inventory.add_replicas() = DescribeStoredReplica(store, segment);
  }
  for (const uint32_t key : records.disk_table.ListKeys()) {
    const auto value = co_await records.disk_table.ReadValue(key);
    // The disk's other stores have a copy of a damaged record.
    if (value.ok()) inventory.mutable_disks()->MergeFromString(*value);
  }
  co_await records.request_table.ListRecords(inventory);
  co_return store.GetHealth();
}

}  // namespace petal
