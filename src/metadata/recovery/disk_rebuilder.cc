#include "metadata/recovery/disk_rebuilder.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "base/coverage.h"
#include "metadata/commands/disk_commands.h"
#include "metadata/commands/ownership_commands.h"
#include "metadata/recovery/clone_rebuilder.h"
#include "metadata/recovery/conflict_rebuilder.h"
#include "metadata/recovery/ring_rebuilder.h"
#include "protocol/conversions.h"
#include "protocol/geometry.h"
#include "protocol/unseen_changes.h"

namespace petal {
namespace {

// For a disk whose stores ran a release that kept no records.
StatusOr<pb::DiskRecord> MakeUnknownRecord(DiskId id, const DiskEvidence& evidence,
                                           const StoreEvidence& stores) {
  const uint32_t segment_end = evidence.segments.rbegin()->first + 1;
  const bool has_every_segment =
      stores.IsComplete() && evidence.segments.size() == segment_end && segment_end % 2 == 0;
  uint32_t slot_count = evidence.stated_slot_count;
  if (slot_count == 0 && has_every_segment) slot_count = segment_end;
  if (slot_count < segment_end || slot_count > kMaxSlotCount || slot_count % 2 != 0) {
    return absl::FailedPreconditionError(fmt::format(
        "disk {0} has no record, and replicas of it may be missing; pass its slot count, an even "
        "number from {1} to {2}, as --slots {0} COUNT",
        id, segment_end, kMaxSlotCount));
  }
  pb::DiskRecord record;
  record.set_id(id);
  record.set_name(fmt::format("recovered-{}", id));
  record.set_slot_count(slot_count);
  record.set_size_bytes(GetMaxDiskSize(slot_count));
  return record;
}

// A leader of 0.3.0 resizes a disk without updating its stored records. The record's size covers
// the writes of earlier generations, unless a restore has been undone since.
void ExtendToStoredData(GlobalState& state, const DiskEvidence& evidence, uint32_t slot_count,
                        pb::DiskRecord& record) {
  uint64_t end_block = 0;
  for (const auto& [index, replicas] : evidence.segments) {
    for (const StoredReplica& replica : replicas) {
      if (replica.end_block == 0 || replica.progress.last.generation < record.generation())
        continue;
      end_block =
          std::max(end_block, Geometry(slot_count).GetDiskBlock(index, replica.end_block - 1) + 1);
    }
  }
  if (end_block <= DivideRoundingUp(record.size_bytes(), kBlockSize)) return;
  record.set_size_bytes(std::min(end_block * kBlockSize, GetMaxDiskSize(slot_count)));
  state.AddEvent(fmt::format(
      "the last size of disk {} is unknown; it now ends with its data at {} bytes, so resize it",
      record.name(), record.size_bytes()));
}

// Its command may have succeeded after the newest copy of the record was made.
void KeepPendingSnapshot(GlobalState& state, pb::DiskRecord& record) {
  if (record.snapshots().empty() || !record.snapshots().rbegin()->is_pending()) return;
  pb::SnapshotRecord& snapshot = *record.mutable_snapshots()->rbegin();
  const std::string name = fmt::format("recovered-{}", snapshot.layer());
  state.AddEvent(fmt::format("snapshot {0}@{1} may be unfinished, and is now {0}@{2}",
                             record.name(), snapshot.name(), name));
  snapshot.set_name(name);
  // A repetition must not take it for the finished snapshot.
  snapshot.clear_idempotency_key();
  snapshot.set_is_pending(false);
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

void StartGeneration(GlobalState& state, const DiskEvidence& evidence,
                     const OwnerReports& owner_reports, pb::DiskRecord& record) {
  Generation generation = record.generation();
  for (const auto& [index, replicas] : evidence.segments) {
    for (const StoredReplica& replica : replicas) {
      generation = std::max(generation, replica.progress.last.generation);
    }
    const auto report = owner_reports.find({record.id(), index});
    if (report != owner_reports.end() &&
        std::ranges::count(record.attachments(), report->second.gateway()) == 0) {
      generation = std::max(generation, report->second.watermark().generation());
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
StatusOr<DiskPlacement> TakeRing(GlobalState& state, const DiskEvidence& evidence) {
  const pb::DiskRecord& record = evidence.record;
  if (!state.disks.contains(record.id())) {
    MarkCovered("recovery.unknown_disk");
    PETAL_ASSIGN_OR_RETURN(const DiskPlacement planned, PlaceExistingDisk(state.placement, record));
    return RebuildRing(state.placement, evidence, planned);
  }
  const PlacementDisk& placed = state.placement.disks.at(record.id());
  DiskPlacement ring{placed.ring_template, state.placement.ring_templates.at(placed.ring_template),
                     placed.slots};
  state.RemoveDisk(record.id());
  if (state.placement.ring_templates.contains(ring.ring_template))
    ring.new_template_servers.clear();
  return ring;
}

// Returns whether segment `index` has awaited `disk recover` since an earlier recovery, whose
// evidence may no longer exist.
bool IsStillDoubtful(const pb::DiskRecord& record, uint32_t index,
                     const std::vector<StoredReplica>& replicas) {
  return std::ranges::binary_search(record.doubtful_segments(), index) &&
         std::ranges::all_of(replicas, [&](const StoredReplica& replica) {
           return replica.progress.last.generation < record.rebuild_generation();
         });
}

// Returns the watermark of the stale `segment`; none if `disk recover` can have given it up.
Version GetRecordedWatermark(const pb::DiskRecord& record, const SegmentRecord& segment) {
  return segment.watermark != 0 && segment.config.generation >= record.recovery_generation()
             ? segment.GetWatermark()
             : Version();
}

bool AreAllBelow(const std::vector<StoredReplica>& replicas, Version version) {
  return std::ranges::all_of(
      replicas, [&](const StoredReplica& replica) { return replica.progress.last < version; });
}

// Returns whether an owner has acknowledged or inherited a write that no replica has, and that no
// `disk recover` can have given up.
bool LacksAcknowledgedWrite(const pb::DiskRecord& record, uint32_t index,
                            const std::vector<StoredReplica>& replicas,
                            const OwnerReports& owner_reports) {
  const auto report = owner_reports.find({record.id(), index});
  if (report == owner_reports.end()) return false;
  const Version watermark = Decode(report->second.watermark());
  // The replicas need not have entered a generation that has no write.
  const Version durable = watermark.sequence != 0 ? watermark : Decode(report->second.base());
  return watermark.generation >= record.recovery_generation() && AreAllBelow(replicas, durable);
}

Status RebuildDisk(GlobalState& state, const StoreEvidence& stores, DiskEvidence& evidence) {
  DiskState disk{evidence.record};
  pb::DiskRecord& record = disk.record;
  if (const DiskState* stale_disk = state.FindDisk(record.id())) {
    if (!evidence.contradicts_state) {
      disk.segments = stale_disk->segments;
    } else if (record.slot_count() != 0 && record.slot_count() != stale_disk->segments.size()) {
      state.RemoveDisk(record.id());
    }
  }
  PETAL_ASSIGN_OR_RETURN(const DiskPlacement ring, TakeRing(state, evidence));
  if (state.FindDisk(record.name()) != nullptr) {
    const std::string name = fmt::format("recovered-{}", record.id());
    state.AddEvent(fmt::format("an older disk named {} is now {}", record.name(), name));
    record.set_name(name);
  }
  record.set_epoch(state.epoch);
  record.clear_slot_count();
  ExtendToStoredData(state, evidence, static_cast<uint32_t>(ring.slots.size()), record);
  ReconcileSnapshots(evidence.layers, record);
  KeepPendingSnapshot(state, record);
  const bool may_have_data = !stores.IsComplete() || record.generation() != 0;
  StartGeneration(state, evidence, stores.owner_reports, record);
  record.set_rebuild_owner_instance(record.previous_instance());
  record.clear_doubtful_segments();
  disk.segments.resize(ring.slots.size());
  for (uint32_t index = 0; index < ring.slots.size(); ++index) {
    std::vector<StoredReplica>& replicas = evidence.segments[index];
    const bool has_stored_replica = !replicas.empty();
    if (!has_stored_replica) {
      replicas = {{ring.slots[index]}, {ring.slots[(index + 1) % ring.slots.size()]}};
    }
    SegmentRecord& segment = disk.segments[index];
    const bool is_still_doubtful = IsStillDoubtful(evidence.record, index, replicas);
    if (is_still_doubtful) {
      record.set_rebuild_owner_instance(evidence.record.rebuild_owner_instance());
    }
    const Version watermark = GetRecordedWatermark(record, segment);
    const bool is_lost = (!has_stored_replica && may_have_data) || is_still_doubtful ||
                         AreAllBelow(replicas, watermark) ||
                         LacksAcknowledgedWrite(record, index, replicas, stores.owner_reports);
    SegmentConfig config =
        RebuildConfig(segment.config, evidence.record, index, replicas, is_lost, stores);
    PETAL_RETURN_IF_ERROR(
        RebuildConflicts(state, record, {record.id(), index}, replicas, segment.config, config));
    if (NeedsDiskRecovery(config, stores)) record.add_doubtful_segments(index);
    segment = {std::move(config)};
    if (segment.IsWatermarkRaisedBy(watermark)) segment.watermark = watermark.sequence;
  }
  record.set_rebuild_generation(record.doubtful_segments().empty() ? 0 : record.generation());
  for (const std::string& name : disk.ListGateways()) {
    pb::GatewayRecord& gateway = state.gateways[name];
    gateway.set_name(name);
    // The stale state has an earlier process of the owner.
    if (name == evidence.record.owner() && gateway.instance() != record.previous_instance()) {
      gateway.clear_instance();
    }
    gateway.set_shard_count(std::max(gateway.shard_count(), 1U));
  }
  state.AddDisk(std::move(disk), ring);
  return absl::OkStatus();
}

// Moves the stale records into `disks`, and so frees their names.
void MergeStaleRecords(GlobalState& state, DiskEvidenceMap& disks) {
  for (const auto& [id, disk] : state.disks) {
    pb::DiskRecord& newest = disks[id].record;
    const bool is_contradicted = disks[id].contradicts_state && newest.id() != 0;
    if (!is_contradicted && disk.record.epoch() >= newest.epoch()) newest = disk.record;
  }
  // PutDisk can change the records of other disks, and with them their epochs.
  for (const auto& [id, disk] : state.disks) {
    pb::DiskRecord unnamed;
    unnamed.set_id(id);
    state.PutDisk(unnamed);
  }
}

void ReportDisks(GlobalState& state, std::string_view text, std::span<const std::string> names) {
  constexpr size_t kNamesPerEvent = 64;
  while (!names.empty()) {
    const std::span part = names.first(std::min(names.size(), kNamesPerEvent));
    state.AddEvent(fmt::format("{}: {}", text, fmt::join(part, ", ")));
    names = names.subspan(part.size());
  }
}

void ReportVanishedDisks(GlobalState& state, const OwnerReports& owner_reports) {
  std::set<std::string> descriptions;
  for (const auto& [id, report] : owner_reports) {
    if (id.disk > state.last_disk_id)
      descriptions.insert(fmt::format("number {} on {}", id.disk, report.gateway()));
  }
  ReportDisks(state, "these disks are lost, because they are newer than the data of every device",
              std::vector(descriptions.begin(), descriptions.end()));
}

void ReportDoubtfulDisks(GlobalState& state) {
  std::vector<std::string> names;
  for (const auto& [id, disk] : state.disks) {
    if (!disk.record.doubtful_segments().empty()) names.push_back(disk.record.name());
  }
  ReportDisks(state,
              "run `petal disk detach NAME --gateway GATEWAY` if attached, and then `petal disk "
              "recover NAME --accept-data-loss`, for these unavailable disks",
              names);
}

}  // namespace

Status RebuildDisks(GlobalState& state, const StoreEvidence& stores, DiskEvidenceMap disks) {
  MergeStaleRecords(state, disks);
  std::vector<DiskEvidence*> live_disks;
  for (auto& [id, evidence] : disks) {
    if (state.disks.contains(id)) {
      // A store that was away at a deletion drops its replicas without learning the reason.
      const bool had_replicas = state.disks.at(id).segments.front().config.generation != 0;
      evidence.is_deleted |= stores.IsComplete() && had_replicas && evidence.segments.empty();
      if (evidence.is_deleted) state.RemoveDisk(id);
    } else if ((id <= state.last_disk_id && !evidence.contradicts_state) ||
               evidence.segments.empty()) {
      evidence.is_deleted = true;
    }
    if (evidence.is_deleted) continue;
    if (evidence.record.id() == 0) {
      PETAL_ASSIGN_OR_RETURN(evidence.record, MakeUnknownRecord(id, evidence, stores));
    }
    live_disks.push_back(&evidence);
  }
  if (!disks.empty()) state.last_disk_id = std::max(state.last_disk_id, disks.rbegin()->first);
  ReportVanishedDisks(state, stores.owner_reports);
  state.last_disk_id += kUnseenChangeCount;
  PinParentSnapshots(disks);
  // Of two records with one name, the newer one keeps it.
  std::ranges::stable_sort(live_disks, std::greater(),
                           [](const DiskEvidence* disk) { return disk->record.epoch(); });
  for (DiskEvidence* disk : live_disks) PETAL_RETURN_IF_ERROR(RebuildDisk(state, stores, *disk));
  ReportDoubtfulDisks(state);
  RebuildParentLinks(state);
  return absl::OkStatus();
}

}  // namespace petal
