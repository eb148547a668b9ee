#include "metadata/global_state.h"

#include <algorithm>

#include "base/check.h"
#include "metadata/surveyed_history.h"

namespace petal {
namespace {

constexpr size_t kMaxTermCount = 4096;
constexpr size_t kMaxEventCount = 1000;

template <typename Map, typename Key>
const typename Map::mapped_type* FindValue(const Map& map, const Key& key) {
  const auto entry = map.find(key);
  return entry == map.end() ? nullptr : &entry->second;
}

void RemoveClone(GlobalState& state, const pb::DiskRecord& record) {
  const auto entry = state.clone_ids.find({record.parent().disk(), record.parent().layer()});
  if (entry == state.clone_ids.end()) return;
  entry->second.erase(record.id());
  if (entry->second.empty()) state.clone_ids.erase(entry);
}

void AddClone(GlobalState& state, const pb::DiskRecord& record) {
  if (!record.has_parent()) return;
  state.clone_ids[{record.parent().disk(), record.parent().layer()}].insert(record.id());
}

// Returns the disks of the group whose pending snapshot `disk` has, and `record` lacks.
std::vector<DiskId> ListAbortedGroup(const DiskState& disk, const pb::DiskRecord& record) {
  if (!disk.HasPendingSnapshot()) return {};
  const pb::SnapshotRecord& pending = *disk.record.snapshots().rbegin();
  if (std::ranges::count(record.snapshots(), pending.layer(), &pb::SnapshotRecord::layer) != 0)
    return {};
  return {pending.group_disks().begin(), pending.group_disks().end()};
}

}  // namespace

const pb::SnapshotRecord* DiskState::FindSnapshot(const std::string& name) const {
  for (const pb::SnapshotRecord& snapshot : record.snapshots()) {
    if (snapshot.name() == name) return &snapshot;
  }
  return nullptr;
}

const pb::SnapshotRecord* DiskState::FindSnapshot(Layer layer) const {
  const auto snapshot = std::ranges::find(record.snapshots(), layer, &pb::SnapshotRecord::layer);
  return snapshot == record.snapshots().end() ? nullptr : &*snapshot;
}

bool DiskState::IsHandedOver() const {
  return std::all_of(segments.begin(), segments.end(), [&](const SegmentRecord& segment) {
    return segment.config.generation == record.generation();
  });
}

bool DiskState::IsFenced() const {
  return std::all_of(segments.begin(), segments.end(), [&](const SegmentRecord& segment) {
    return segment.config.generation == record.generation() || !segment.config.has_owner ||
           segment.is_lease_free;
  });
}

std::set<std::string> DiskState::ListGateways() const {
  std::set<std::string> names(record.attachments().begin(), record.attachments().end());
  if (!record.owner().empty()) names.insert(record.owner());
  for (const pb::SnapshotRecord& snapshot : record.snapshots()) {
    names.insert(snapshot.attachments().begin(), snapshot.attachments().end());
    names.insert(snapshot.clone_gateways().begin(), snapshot.clone_gateways().end());
  }
  return names;
}

const DiskState* GlobalState::FindDisk(DiskId id) const { return FindValue(disks, id); }

const DiskState* GlobalState::FindDisk(const std::string& name) const {
  const DiskId* id = FindValue(disk_ids, name);
  return id == nullptr ? nullptr : FindDisk(*id);
}

const SegmentRecord* GlobalState::FindSegment(SegmentId id) const {
  const DiskState* disk = FindDisk(id.disk);
  return disk == nullptr || id.index >= disk->segments.size() ? nullptr : &disk->segments[id.index];
}

const StoreState* GlobalState::FindStore(StoreId id) const { return FindValue(stores, id); }

const pb::ServerRecord* GlobalState::FindServer(const std::string& name) const {
  const ServerId* id = FindValue(server_ids, name);
  return id == nullptr ? nullptr : &servers.at(*id);
}

bool GlobalState::IsSettled(SegmentId id) const {
  const DiskState& disk = disks.at(id.disk);
  const SegmentRecord& segment = disk.segments[id.index];
  const auto& replicas = segment.config.replicas;
  const Homes homes = GetHomes(id);
  return segment.proposal == 0 && segment.config.generation == disk.record.generation() &&
         segment.config.copy_count == disk.GetCopyCount() &&
         replicas.size() == disk.GetCopyCount() &&
         std::all_of(replicas.begin(), replicas.end(), [&](const ReplicaEntry& entry) {
           return entry.IsCurrent() && std::ranges::count(homes, entry.store) != 0 &&
                  entry.incarnation == store_boots.at(entry.store).incarnation;
         });
}

SegmentView GlobalState::BuildView(SegmentId id) const {
  const DiskState& disk = disks.at(id.disk);
  SegmentView view{.id = id,
                   .config = disk.segments[id.index].config,
                   .left_store = placement.disks.at(id.disk).slots[id.index]};
  view.addresses.reserve(view.config.replicas.size());
  for (const ReplicaEntry& entry : view.config.replicas) {
    view.addresses.push_back(GetAddress(entry.store));
  }
  if (view.config.generation == disk.record.generation()) view.owner = disk.record.owner();
  return view;
}

const pb::ServerRecord& GlobalState::GetServerOf(StoreId store) const {
  return servers.at(stores.at(store).record.server());
}

bool GlobalState::HoldsData(StoreId store) const {
  return !stores.at(store).segments.empty() || placement.store_slot_counts.contains(store);
}

bool GlobalState::HasConflict(StoreId store, SegmentId id) const {
  if (!absent_replicas.GetConflicts().contains({store, id})) return false;
  const SegmentRecord* segment = FindSegment(id);
  if (segment == nullptr || stores.at(store).record.is_replaced()) return false;
  // A recovery of the disk or of the global state may have chosen a history since.
  const ReplicaEntry* entry = segment->config.FindReplica(store);
  return (entry == nullptr || !entry->IsCurrent()) &&
         absent_replicas.FindEntry(store, id)->generation_end().generation() >=
             segment->config.reset_generation;
}

bool GlobalState::HasSeenKey(uint64_t idempotency_key) const {
  return std::count(idempotency_keys.begin(), idempotency_keys.end(), idempotency_key) != 0;
}

const std::set<DiskId>& GlobalState::GetGatewayDisks(const std::string& gateway) const {
  static const std::set<DiskId> kNoDisks;
  const std::set<DiskId>* ids = FindValue(gateway_disks, gateway);
  return ids == nullptr ? kNoDisks : *ids;
}

const std::set<DiskId>& GlobalState::GetClones(DiskId disk, Layer snapshot_layer) const {
  static const std::set<DiskId> kNoClones;
  const std::set<DiskId>* ids = FindValue(clone_ids, std::pair(disk, snapshot_layer));
  return ids == nullptr ? kNoClones : *ids;
}

void GlobalState::EditPlacement(PlacementEdit edit) {
  edit(placement);
  if (observer != nullptr) observer->OnPlacementEdited(edit);
}

void GlobalState::EditHomes(const std::set<DiskId>& edited_disks, PlacementEdit edit) {
  if (observer == nullptr) return EditPlacement(edit);
  std::map<DiskId, PlacementDisk> old_disks;
  for (const DiskId id : edited_disks) old_disks[id] = placement.disks.at(id);
  EditPlacement(edit);
  for (const auto& [id, old_disk] : old_disks) {
    const PlacementDisk& disk = placement.disks.at(id);
    for (uint32_t index = 0; index < disk.slots.size(); ++index) {
      if (disk.copy_count != old_disk.copy_count ||
          disk.GetHomes(index) != old_disk.GetHomes(index)) {
        observer->OnHomesChanged({id, index});
      }
    }
  }
}

void GlobalState::PutServer(const pb::ServerRecord& record) {
  // Servers with the same rack name share a number; any other gets an unused one.
  uint32_t rack_number = 0;
  for (const auto& [id, server] : servers) {
    if (!record.rack().empty() && server.rack() == record.rack()) {
      rack_number = placement.server_racks.at(id);
    }
  }
  if (rack_number == 0) {
    for (const auto& [id, number] : placement.server_racks)
      rack_number = std::max(rack_number, number);
    ++rack_number;
  }
  if (servers.contains(record.id()) && servers.at(record.id()).rack() != record.rack()) {
    std::set<DiskId> three_copy_disks;
    for (const auto& [id, disk] : disks) {
      if (disk.GetCopyCount() > kMinCopyCount) three_copy_disks.insert(id);
    }
    EditHomes(three_copy_disks,
              [&](PlacementInput& input) { MoveServerToRack(input, record.id(), rack_number); });
  } else {
    EditPlacement([&](PlacementInput& input) { input.server_racks[record.id()] = rack_number; });
  }
  servers[record.id()] = record;
  server_ids[record.name()] = record.id();
  for (const StoreId store : server_stores[record.id()]) PutStore(stores.at(store).record);
}

void GlobalState::RemoveServer(ServerId id) {
  while (!server_stores.at(id).empty()) RemoveStore(*server_stores.at(id).begin(), false);
  server_stores.erase(id);
  server_ids.erase(servers.at(id).name());
  EditPlacement([&](PlacementInput& input) { input.server_racks.erase(id); });
  servers.erase(id);
}

void GlobalState::PutStore(const pb::StoreRecord& record) {
  stores[record.id()].record = record;
  store_ids[record.uuid()] = record.id();
  const auto [address, is_new] = address_indexes.try_emplace(record.address(), addresses.size());
  if (is_new) addresses.push_back(record.address());
  store_boots[record.id()] = {record.server(),        address->second,     record.incarnation(),
                              record.trusted_since(), record.move_epoch(), record.intact_since()};
  server_stores[record.server()].insert(record.id());
  EditPlacement([&](PlacementInput& input) {
    PlacementStore& planned = input.stores[record.id()];
    planned.server = record.server();
    planned.capacity_bytes = record.capacity_bytes();
    planned.is_leaving = record.is_expelled() || IsStoreDraining(record) ||
                         servers.at(record.server()).is_draining();
  });
  if (observer != nullptr) observer->OnStoreChanged(record.id());
}

void GlobalState::RemoveStore(StoreId id, bool may_return) {
  PETAL_CHECK(!HoldsData(id));
  const pb::StoreRecord& record = stores.at(id).record;
  earlier_repair_bytes += record.repair_bytes();
  former_stores[record.uuid()] = may_return;
  std::vector<pb::AbsentReplica> former_entries;
  for (const SegmentId segment : absent_replicas.ListSegments(id)) {
    // Without them, it would delete writes that their segments lack when it returns.
    if (may_return && feature_level >= kFeatureLevelV07)
      former_entries.push_back(*absent_replicas.FindEntry(id, segment));
    absent_replicas.RemoveEntry(id, segment);
  }
  absent_replicas.SetFormerEntries(record.uuid(), std::move(former_entries));
  absent_replicas.RemoveFormerEntries(
      [this](SegmentId segment) { return FindSegment(segment) == nullptr; });
  store_ids.erase(record.uuid());
  store_boots.erase(id);
  server_stores.at(record.server()).erase(id);
  EditPlacement([&](PlacementInput& input) {
    input.stores.erase(id);
    input.active_copy_counts.erase(id);
  });
  stores.erase(id);
  if (observer != nullptr) observer->OnStoreChanged(id);
}

void GlobalState::AddDisk(DiskState disk, DiskPlacement ring) {
  const DiskId id = disk.record.id();
  ring.copy_count = disk.GetCopyCount();
  EditPlacement([&](PlacementInput& input) { AddPlacedDisk(input, id, ring); });
  disk_ids[disk.record.name()] = id;
  AddClone(*this, disk.record);
  for (const std::string& gateway : disk.ListGateways()) gateway_disks[gateway].insert(id);
  const DiskState& added = disks[id] = std::move(disk);
  for (uint32_t index = 0; index < added.segments.size(); ++index) {
    for (const ReplicaEntry& entry : added.segments[index].config.replicas) {
      StoreState& store = stores.at(entry.store);
      store.segments.insert(store.segments.end(), {id, index});
      store.change_epoch =
          std::max({store.change_epoch, added.record.epoch(), added.segments[index].config.epoch});
    }
    if (observer != nullptr) observer->OnSegmentActivated({id, index}, {});
  }
}

void GlobalState::PutDisk(pb::DiskRecord record) {
  DiskState& disk = disks.at(record.id());
  const std::set<std::string> old_gateways = disk.ListGateways();
  if (feature_level >= kFeatureLevelV05 && record.generation() != disk.record.generation()) {
    for (SegmentRecord& segment : disk.segments) {
      if (segment.config.generation != disk.record.generation()) continue;
      segment.former_owner_instance = disk.record.owner_instance();
    }
  }
  const std::vector<DiskId> aborted_group = ListAbortedGroup(disk, record);
  record.set_epoch(epoch);
  disk_ids.erase(disk.record.name());
  disk_ids[record.name()] = record.id();
  const pb::ParentLink old_parent = disk.record.parent();
  RemoveClone(*this, disk.record);
  AddClone(*this, record);
  disk.record = std::move(record);
  if (const DiskId id = disk.record.id();
      disk.GetCopyCount() != placement.disks.at(id).copy_count) {
    EditHomes({id},
              [&](PlacementInput& input) { SetPlacedCopyCount(input, id, disk.GetCopyCount()); });
  }
  for (const SegmentRecord& segment : disk.segments) {
    for (const ReplicaEntry& entry : segment.config.replicas)
      stores.at(entry.store).change_epoch = epoch;
  }
  for (const std::string& gateway : old_gateways) gateway_disks[gateway].erase(disk.record.id());
  for (const std::string& gateway : disk.ListGateways()) {
    gateway_disks[gateway].insert(disk.record.id());
  }
  if (observer != nullptr) observer->OnDiskChanged(disk, old_gateways);
  if (!disk.record.has_parent() || disk.ListGateways() != old_gateways) {
    UpdateCloneGateways(old_parent.disk(), old_parent.layer());
  }
  for (const DiskId id : aborted_group) {
    if (!disks.at(id).HasPendingSnapshot()) continue;
    pb::DiskRecord member = disks.at(id).record;
    member.mutable_snapshots()->RemoveLast();
    PutDisk(std::move(member));
  }
}

void GlobalState::UpdateCloneGateways(DiskId disk, Layer snapshot_layer) {
  const DiskState* parent = FindDisk(disk);
  const pb::SnapshotRecord* snapshot =
      parent == nullptr ? nullptr : parent->FindSnapshot(snapshot_layer);
  if (snapshot == nullptr) return;
  std::set<std::string> names;
  for (const DiskId clone : GetClones(disk, snapshot_layer))
    names.merge(disks.at(clone).ListGateways());
  if (std::ranges::equal(names, snapshot->clone_gateways())) return;
  pb::DiskRecord record = parent->record;
  std::ranges::find(*record.mutable_snapshots(), snapshot_layer, &pb::SnapshotRecord::layer)
      ->mutable_clone_gateways()
      ->Assign(names.begin(), names.end());
  PutDisk(std::move(record));
}

void GlobalState::RemoveDisk(DiskId id) {
  const DiskState& disk = disks.at(id);
  PETAL_CHECK(disk.ListGateways().empty());
  if (observer != nullptr) observer->OnDiskDeleting(disk);
  for (uint32_t index = 0; index < disk.segments.size(); ++index) {
    for (const ReplicaEntry& entry : disk.segments[index].config.replicas) {
      stores.at(entry.store).segments.erase({id, index});
      stores.at(entry.store).removal_epoch = epoch;
    }
  }
  EditPlacement([&](PlacementInput& input) { RemovePlacedDisk(input, id); });
  disk_ids.erase(disk.record.name());
  RemoveClone(*this, disk.record);
  disks.erase(id);
}

void GlobalState::ActivateSegment(SegmentId id, SegmentConfig config) {
  PETAL_CHECK(config.HasOtherCurrentReplica(0));
  SegmentRecord& segment = disks.at(id.disk).segments[id.index];
  config.epoch = epoch;
  for (ReplicaEntry& entry : config.replicas) {
    if (entry.join_epoch == kNewJoinEpoch) entry.join_epoch = epoch;
    if (entry.successor_epoch == kNewJoinEpoch) entry.successor_epoch = epoch;
    StoreState& store = stores.at(entry.store);
    store.change_epoch = epoch;
    if (!segment.config.FindReplica(entry.store)) store.segments.insert(id);
  }
  for (const ReplicaEntry& entry : segment.config.replicas) {
    if (config.FindReplica(entry.store) != nullptr) continue;
    stores.at(entry.store).segments.erase(id);
    stores.at(entry.store).removal_epoch = epoch;
  }
  if (config.generation != segment.config.generation) {
    segment.is_lease_free = false;
    segment.watermark = 0;
    segment.is_watermark_final = false;
    segment.former_owner_instance = 0;
  }
  if (feature_level >= kFeatureLevelV05)
    absent_replicas.RecordActivation(id, segment.config, config);
  ++(segment.proposal != 0 ? sealed_change_count : planned_change_count);
  segment.proposal = 0;
  std::swap(segment.config, config);
  if (observer != nullptr) observer->OnSegmentActivated(id, config);
}

void GlobalState::RememberRequest(pb::RequestRecord record) {
  idempotency_keys.push_back(record.idempotency_key());
  if (idempotency_keys.size() > kMaxRequestCount) idempotency_keys.pop_front();
  if (feature_level >= kFeatureLevelV07) AppendRequestRecord(request_records, std::move(record));
}

const pb::GatewayRecord* GlobalState::FindSegmentOwner(SegmentId id) const {
  const DiskState& disk = disks.at(id.disk);
  const SegmentRecord& segment = disk.segments[id.index];
  const uint64_t instance = segment.config.generation == disk.record.generation()
                                ? disk.record.owner_instance()
                                : segment.former_owner_instance;
  for (const auto& [name, gateway] : gateways) {
    if (gateway.instance() == instance) return &gateway;
  }
  return nullptr;
}

bool GlobalState::IsOnHistory(const pb::EpochStamp& stamp) const {
  if (stamp.epoch() > epoch) return false;
  const auto next = std::ranges::upper_bound(terms, stamp.epoch(), {}, &pb::EpochStamp::epoch);
  return next == terms.begin() || std::prev(next)->term_id() == stamp.term_id();
}

bool GlobalState::IsRecoveryRefutedBy(const pb::HistoryPosition& position) const {
  return installation_id != 0 && position.installation_id() == installation_id &&
         std::ranges::any_of(surveyed_histories, [&](const pb::SurveyedHistory& history) {
           return RefutesRecovery(history, position);
         });
}

void GlobalState::BeginEpoch(uint64_t term_id) {
  ++epoch;
  if (!terms.empty() && terms.back().term_id() == term_id) return;
  if (terms.size() == kMaxTermCount) terms.pop_front();
  pb::EpochStamp& term = terms.emplace_back();
  term.set_epoch(epoch);
  term.set_term_id(term_id);
}

void GlobalState::AddEvent(std::string text) {
  pb::Event& event = events.emplace_back();
  event.set_epoch(epoch);
  event.set_unix_time_ms(command_time_ms);
  event.set_text(std::move(text));
  if (events.size() > kMaxEventCount) events.pop_front();
}

}  // namespace petal
