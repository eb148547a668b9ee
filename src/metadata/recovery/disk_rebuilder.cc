#include "metadata/recovery/disk_rebuilder.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/coverage.h"
#include "metadata/commands/disk_commands.h"
#include "metadata/commands/ownership_commands.h"

namespace petal {
namespace {

// Skips the generations and layers that the former group may have told only to gateways.
constexpr uint32_t kUnseenChangeCount = 1024;

// For a disk whose stores ran a release that kept no records.
pb::DiskRecord MakeUnknownRecord(DiskId id, const DiskEvidence& evidence) {
  pb::DiskRecord record;
  record.set_id(id);
  record.set_name(fmt::format("recovered-{}", id));
  record.set_slot_count(std::min((evidence.segments.rbegin()->first | 1) + 1, kMaxSlotCount));
  record.set_size_bytes(GetMaxDiskSize(record.slot_count()));
  return record;
}

// Lists exactly the snapshots whose layers the replicas hold.
void ReconcileSnapshots(const LayerSet& layers, pb::DiskRecord& record) {
  auto& snapshots = *record.mutable_snapshots();
  const auto is_deleted = [&](const auto& snapshot) { return !layers.IsLive(snapshot.layer()); };
  snapshots.erase(std::remove_if(snapshots.begin(), snapshots.end(), is_deleted), snapshots.end());
  for (const Layer layer : layers.snapshots) {
    if (layer < record.head_layer()) continue;
    // A snapshot can start only after the one before it has finished.
    if (!snapshots.empty()) snapshots.rbegin()->set_is_pending(false);
    pb::SnapshotRecord& snapshot = *snapshots.Add();
    snapshot.set_name(fmt::format("recovered-{}", layer));
    snapshot.set_layer(layer);
    snapshot.set_size_bytes(record.size_bytes());
  }
  record.set_head_layer(std::max(record.head_layer(), layers.head) + kUnseenChangeCount);
}

void StartGeneration(GlobalState& state, const DiskEvidence& evidence, pb::DiskRecord& record) {
  Generation generation = record.generation();
  for (const auto& [index, replicas] : evidence.segments) {
    for (const StoredReplica& replica : replicas) {
      generation = std::max(generation, replica.progress.last.generation);
    }
  }
  const bool is_stale = generation > record.generation();
  ChangeOwner(state, record, "");
  record.set_generation(generation + kUnseenChangeCount);
  if (!is_stale) return;
  // The gateways that the record names may have been fenced since.
  MarkCovered("recovery.stale_disk_record");
  record.clear_attachments();
  record.clear_attachment_records();
  record.clear_previous_instance();
  state.AddEvent(
      fmt::format("the attachments of disk {} are lost; attach it again", record.name()));
}

// Returns whether the stale config shows that only missing or rolled-back stores had every write.
bool HasLostWriteSet(const SegmentConfig& stale_config, const std::vector<StoredReplica>& replicas,
                     const StoreEvidence& stores) {
  const bool is_outdated = std::ranges::any_of(replicas, [&](const StoredReplica& replica) {
    return replica.progress.join_epoch > stale_config.epoch;
  });
  if (is_outdated || !stale_config.has_owner) return false;
  return std::ranges::none_of(stale_config.replicas, [&](const ReplicaEntry& entry) {
    const auto trusted_since = stores.trusted_since.find(entry.store);
    return entry.IsInWriteSet() && trusted_since != stores.trusted_since.end() &&
           entry.incarnation >= trusted_since->second;
  });
}

// No acknowledged write is above the highest position on any store. The replicas at that position
// become a write set that has restarted, so an ordinary seal requires it of the next config.
SegmentConfig RebuildConfig(const SegmentConfig& stale_config, const pb::DiskRecord& disk,
                            const std::vector<StoredReplica>& replicas, bool has_stored_replica,
                            const StoreEvidence& stores) {
  Version highest = stale_config.GetStartVersion();
  for (const StoredReplica& replica : replicas) highest = std::max(highest, replica.progress.last);
  const bool is_generation_known =
      !stale_config.replicas.empty() && highest.generation == stale_config.generation;
  SegmentConfig config{.epoch = stores.fence_epoch + 1,
                       .generation = highest.generation,
                       .reset_generation = stale_config.reset_generation,
                       .has_owner = true};
  // With an unknown base, no replica of an earlier generation may enter this one.
  config.base = is_generation_known ? stale_config.base : config.GetStartVersion();
  const bool may_lack_writes =
      (is_generation_known && HasLostWriteSet(stale_config, replicas, stores)) ||
      (!has_stored_replica && !stores.is_complete);
  // No seal trusts an incarnation below the fence, so the segment then needs `disk recover`.
  const Epoch incarnation = stores.fence_epoch - (may_lack_writes ? 1 : 0);
  const Version last = std::ranges::max(replicas, {}, [](const StoredReplica& replica) {
                         return replica.progress.last;
                       }).progress.last;
  for (const auto& [store, progress] : replicas) {
    const bool is_latest =
        progress.last == last || (last < highest && progress.last >= config.base);
    config.replicas.push_back(
        {store, is_latest ? ReplicaState::kCurrent : ReplicaState::kOffline, incarnation});
    // An older replica may hold a history that an operator gave up.
    if (!is_generation_known && progress.IsComplete() &&
        progress.last.generation >= disk.recovery_generation()) {
      config.reset_generation = std::max(config.reset_generation, disk.recovery_generation());
    }
  }
  return config;
}

// The disk cannot be refused, so as a last resort it gets slots on stores that are leaving.
StatusOr<DiskPlacement> PlaceExistingDisk(const PlacementInput& input,
                                          const pb::DiskRecord& record) {
  StatusOr<DiskPlacement> ring = PlaceDisk(input, record.id(), record.slot_count());
  if (ring.ok()) return ring;
  MarkCovered("recovery.place_on_leaving_stores");
  PlacementInput all_stores = input;
  for (auto& [id, store] : all_stores.stores) store.is_leaving = false;
  return PlaceDisk(all_stores, record.id(), record.slot_count());
}

// Removes the disk from `state`, or chooses a ring for one that `state` lacks.
StatusOr<DiskPlacement> TakeRing(GlobalState& state, const pb::DiskRecord& record) {
  if (!state.disks.contains(record.id())) {
    MarkCovered("recovery.unknown_disk");
    return PlaceExistingDisk(state.placement, record);
  }
  const PlacementDisk& placed = state.placement.disks.at(record.id());
  DiskPlacement ring{placed.ring_template, state.placement.ring_templates.at(placed.ring_template),
                     placed.slots};
  state.RemoveDisk(record.id());
  if (state.placement.ring_templates.contains(ring.ring_template))
    ring.new_template_servers.clear();
  return ring;
}

Status RebuildDisk(GlobalState& state, const StoreEvidence& stores, DiskEvidence& evidence) {
  DiskState disk{evidence.record};
  pb::DiskRecord& record = disk.record;
  if (const DiskState* stale_disk = state.FindDisk(record.id())) {
    disk.segments = stale_disk->segments;
  }
  PETAL_ASSIGN_OR_RETURN(const DiskPlacement ring, TakeRing(state, record));
  if (state.FindDisk(record.name()) != nullptr) {
    const std::string name = fmt::format("recovered-{}", record.id());
    state.AddEvent(fmt::format("an older disk named {} is now {}", record.name(), name));
    record.set_name(name);
  }
  record.set_epoch(state.epoch);
  record.clear_slot_count();
  ReconcileSnapshots(evidence.layers, record);
  StartGeneration(state, evidence, record);
  disk.segments.resize(ring.slots.size());
  for (uint32_t index = 0; index < ring.slots.size(); ++index) {
    std::vector<StoredReplica>& replicas = evidence.segments[index];
    const bool has_stored_replica = !replicas.empty();
    if (!has_stored_replica) {
      replicas = {{ring.slots[index]}, {ring.slots[(index + 1) % ring.slots.size()]}};
    }
    SegmentRecord& segment = disk.segments[index];
    segment = {RebuildConfig(segment.config, record, replicas, has_stored_replica, stores)};
  }
  for (const std::string& name : disk.ListGateways()) {
    pb::GatewayRecord& gateway = state.gateways[name];
    gateway.set_name(name);
    gateway.set_shard_count(std::max(gateway.shard_count(), 1U));
  }
  state.AddDisk(std::move(disk), ring);
  return absl::OkStatus();
}

// Moves the stale records into `disks`, and so frees their names.
void MergeStaleRecords(GlobalState& state, DiskEvidenceMap& disks) {
  for (const auto& [id, disk] : state.disks) {
    pb::DiskRecord& newest = disks[id].record;
    if (disk.record.epoch() >= newest.epoch()) newest = disk.record;
    pb::DiskRecord unnamed;
    unnamed.set_id(id);
    state.PutDisk(unnamed);
  }
}

}  // namespace

Status RebuildDisks(GlobalState& state, const StoreEvidence& stores, DiskEvidenceMap disks) {
  MergeStaleRecords(state, disks);
  std::vector<DiskEvidence*> live_disks;
  for (auto& [id, evidence] : disks) {
    if (state.disks.contains(id)) {
      // A store that was away at a deletion drops its replicas without learning the reason.
      const bool had_replicas = state.disks.at(id).segments.front().config.generation != 0;
      evidence.is_deleted |= stores.is_complete && had_replicas && evidence.segments.empty();
      if (evidence.is_deleted) state.RemoveDisk(id);
    } else if (id <= state.last_disk_id || evidence.segments.empty()) {
      evidence.is_deleted = true;
    }
    if (evidence.is_deleted) continue;
    if (evidence.record.id() == 0) evidence.record = MakeUnknownRecord(id, evidence);
    live_disks.push_back(&evidence);
  }
  if (!disks.empty()) state.last_disk_id = std::max(state.last_disk_id, disks.rbegin()->first);
  state.last_disk_id += kUnseenChangeCount;
  // Of two records with one name, the newer one keeps it.
  std::ranges::stable_sort(live_disks, std::greater(),
                           [](const DiskEvidence* disk) { return disk->record.epoch(); });
  for (DiskEvidence* disk : live_disks) PETAL_RETURN_IF_ERROR(RebuildDisk(state, stores, *disk));
  return absl::OkStatus();
}

}  // namespace petal
