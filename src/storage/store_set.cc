#include "storage/store_set.h"

#include <algorithm>

#include "base/coverage.h"
#include "protocol/conversions.h"
#include "protocol/feature_level.h"
#include "protocol/geometry.h"
#include "storage/replica/replica.h"

namespace petal {

bool HoldsDisk(LocalStore& store, DiskId disk) {
  const Replica* replica = store.FindReplicaFrom({disk, 0});
  return replica != nullptr && replica->GetId().disk == disk;
}

StoreSet::StoreSet(StorageContext& context, std::vector<StorageDevice> devices)
    : context_(context) {
  for (StorageDevice& device : devices) AddStore(std::move(device));
}

LocalStore& StoreSet::AddStore(StorageDevice device) {
  return *stores_.emplace_back(std::make_unique<LocalStore>(context_, std::move(device)));
}

void StoreSet::RetireStore(LocalStore& store) {
  const auto entry = std::ranges::find(stores_, &store, &std::unique_ptr<LocalStore>::get);
  retired_stores_.push_back(std::move(*entry));
  stores_.erase(entry);
  store.Retire();
}

LocalStore* StoreSet::FindStore(StoreId id) const {
  if (id == 0 || update_epoch_ == 0) return nullptr;
  for (const auto& store : stores_) {
    if (store->GetId() == id) return store.get();
  }
  return nullptr;
}

Replica* StoreSet::FindReplica(StoreId store, SegmentId segment) const {
  LocalStore* local_store = FindStore(store);
  return local_store == nullptr ? nullptr : local_store->FindReplica(segment);
}

void StoreSet::ApplyUpdate(const pb::MapUpdate& update) {
  update_epoch_ = update.epoch();
  view_signer_.SetKey(update.view_key());
  highest_epoch_ = std::max(highest_epoch_, update_epoch_);
  if (update.is_complete()) disks_.clear();
  for (const pb::DiskLayers& message : update.layers()) {
    DiskState& disk = disks_[message.disk()];
    disk.layers = Decode(message.layers());
    disk.min_write_layer = message.min_write_layer();
    disk.write_bounds = message.write_bounds();
    disk.unlinked_config_epochs.assign(message.unlinked_config_epochs().begin(),
                                       message.unlinked_config_epochs().end());
    disk.snapshot_readers.clear();
    for (const pb::SnapshotReader& reader : message.snapshot_readers()) {
      disk.snapshot_readers.emplace(reader.layer(), reader.gateway());
    }
    for (const auto& store : stores_) store->ApplyLayers(message.disk(), disk.layers);
  }
  for (const auto& store : stores_) store->CheckConflicts(update);
  std::map<StoreId, std::set<SegmentId>> listed;
  for (const pb::SegmentView& message : update.segments()) {
    const SegmentView view = Decode(message);
    ApplyView(view);
    for (const ReplicaEntry& entry : view.config.replicas) listed[entry.store].insert(view.id);
  }
  for (const auto& store : stores_) {
    if (store->GetId() == 0) continue;
    store->GetBlocks().EnableIndexCompaction();
    if (update.feature_level() >= kFeatureLevelV06) store->LimitIndexMemory();
    store->GetBlocks().EnableDefragmentation();
    if (update.feature_level() >= kFeatureLevelV06) store->AllowIntentLog();
    store->GetBlocks().EnableReplacedBlocks();
    if (update.feature_level() >= kFeatureLevelV07) store->GetBlocks().EnableCommitPairs();
    const auto is_stored = [&](const pb::DiskLayers& disk) {
      return HoldsDisk(*store, disk.disk());
    };
    const bool affects_store = update.is_complete() || listed.contains(store->GetId()) ||
                               !update.deleted_disks().empty() ||
                               std::ranges::any_of(update.layers(), is_stored);
    store->GetProperties().RecordUpdate(update, affects_store);
    if (update.is_complete()) store->DeleteUnlisted(listed[store->GetId()], update.epoch());
    for (const DiskId disk : update.deleted_disks()) store->DeleteDisk(disk);
  }
  for (const DiskId disk : update.deleted_disks()) disks_.erase(disk);
}

void StoreSet::ApplyForwardedView(const SegmentView& view) {
  // An older view could recreate a replica that has been dropped.
  if (update_epoch_ == 0 || view.config.epoch <= update_epoch_) return;
  // Only the leader's update tells whether an operator has given up a conflicting replica.
  const auto finds_new_conflict = [&](const auto& store) {
    const ConflictGuard& guard = store->GetConflictGuard();
    return store->GetId() != 0 && !guard.HasConflict(view.id) &&
           guard.ContradictsReplica(view.id, view.config);
  };
  if (std::ranges::any_of(stores_, finds_new_conflict)) return;
  ApplyView(view);
  for (const ReplicaEntry& entry : view.config.replicas) {
    LocalStore* store = FindStore(entry.store);
    if (store != nullptr) store->GetProperties().RaiseHighestEpoch(view.config.epoch);
  }
}

void StoreSet::ApplyGatewayView(const pb::SegmentView& view) {
  // Most views are known already, and need no verification.
  if (update_epoch_ == 0 || view.config().epoch() <= update_epoch_) return;
  if (!view_signer_.IsAuthentic(view)) return MarkCovered("storage.unauthentic_view");
  MarkCovered("storage.forwarded_view");
  ApplyForwardedView(Decode(view));
}

pb::SegmentView StoreSet::SignView(const SegmentView& view) {
  return view_signer_.Sign(Encode(view));
}

StatusOr<pb::Request> StoreSet::OpenRelayedRequest(const pb::SignedMessage& message,
                                                   Responder& responder) {
  PETAL_ASSIGN_OR_RETURN(const pb::RelayedRequest relayed, view_signer_.VerifyRequest(message));
  if (relayed.request().has_map_update()) {
    ApplySnapshotGrant(relayed.request().map_update());
    ApplyWriteGrant(relayed.request().map_update());
    return MakePing();
  }
  const LocalStore* store = FindStore(relayed.store());
  if (store == nullptr || store->GetIncarnation() != relayed.incarnation()) {
    return absl::NotFoundError("this server does not run that incarnation of the store");
  }
  PETAL_RETURN_IF_ERROR(store->GetHealth());
  responder.SetResponseFilter([signer = view_signer_, message](const pb::Response& body) mutable {
    pb::Response response;
    *response.mutable_relayed_response() = signer.SignResponse(body, message);
    return response;
  });
  return relayed.request();
}

void StoreSet::ApplyView(const SegmentView& view) {
  highest_epoch_ = std::max(highest_epoch_, view.config.epoch);
  addresses_.insert(view.addresses.begin(), view.addresses.end());
  const auto disk = disks_.find(view.id.disk);
  for (const auto& store : stores_) {
    Replica* replica = store->ApplyView(view);
    if (replica != nullptr && disk != disks_.end()) replica->ApplyLayers(disk->second.layers);
  }
}

void StoreSet::ApplySnapshotGrant(const pb::MapUpdate& grant) {
  // A later update of the leader may have ended the attachment.
  if (grant.epoch() <= update_epoch_) return;
  MarkCovered("storage.snapshot_grant");
  for (const pb::DiskLayers& disk : grant.layers()) {
    for (const pb::SnapshotReader& reader : disk.snapshot_readers()) {
      disks_[disk.disk()].snapshot_readers.emplace(reader.layer(), reader.gateway());
    }
  }
}

// Its epoch does not matter: a later update omits a disk of which this server had no replica then.
void StoreSet::ApplyWriteGrant(const pb::MapUpdate& grant) {
  for (const pb::DiskLayers& message : grant.layers()) {
    const auto disk = disks_.find(message.disk());
    if (disk == disks_.end()) continue;
    pb::WriteBounds& bounds = disk->second.write_bounds;
    bounds.set_block_count(std::max(bounds.block_count(), message.write_bounds().block_count()));
    bounds.set_head_layer(std::max(bounds.head_layer(), message.write_bounds().head_layer()));
    if (bounds.has_parent() && message.write_bounds().allows_fill()) bounds.set_allows_fill(true);
  }
}

bool StoreSet::HasAllFills(const SegmentView& view) const {
  const auto disk = disks_.find(view.id.disk);
  // A forwarded view may be from a recovered global state, in which the disk has a parent.
  if (disk == disks_.end() || view.config.epoch > update_epoch_) return false;
  const std::vector<Epoch>& epochs = disk->second.unlinked_config_epochs;
  return view.id.index < epochs.size() && view.config.epoch >= epochs[view.id.index];
}

bool StoreSet::IsWithinBounds(const IoRequest& write) const {
  const auto disk = disks_.find(write.tag.segment.disk);
  if (disk == disks_.end() || disk->second.write_bounds.slot_count() == 0) return true;
  const pb::WriteBounds& bounds = disk->second.write_bounds;
  const uint64_t block_count =
      Geometry(bounds.slot_count())
          .CountSegmentBlocks(write.tag.segment.index, bounds.block_count());
  if (write.tag.operation == IoOperation::kFill && !bounds.allows_fill()) return false;
  // The next layer is allowed, so that the writes after each snapshot need no grant.
  return write.blocks.end <= block_count && write.layer <= bounds.head_layer() + 1;
}

bool StoreSet::MayReadSnapshot(DiskId disk, Layer layer, const std::string& gateway) const {
  const auto entry = disks_.find(disk);
  return entry != disks_.end() && entry->second.snapshot_readers.contains({layer, gateway});
}

bool StoreSet::IsLayerFrozen(DiskId disk, Layer layer) const {
  const auto entry = disks_.find(disk);
  return entry != disks_.end() && layer < entry->second.min_write_layer;
}

Epoch StoreSet::GetHighestEpoch() const {
  Epoch epoch = highest_epoch_;
  for (const auto& store : stores_)
    epoch = std::max(epoch, store->GetProperties().GetHighestEpoch());
  return epoch;
}

}  // namespace petal
