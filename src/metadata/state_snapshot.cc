#include "metadata/state_snapshot.h"

#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include <algorithm>

#include "metadata/disk_ranges.h"
#include "protocol/arena_message.h"

namespace petal {
namespace {

constexpr uint64_t kHasOwnerFlag = 1;
constexpr uint64_t kCoveredFlag = 2;
constexpr uint64_t kLeaseFreeFlag = 4;
// The watermark follows the replicas.
constexpr uint64_t kWatermarkFlag = 64;
constexpr uint64_t kFinalWatermarkFlag = 128;
// The former owner follows the watermark.
constexpr uint64_t kFormerOwnerFlag = 256;
// The count of the generation ends and their versions follow the former owner.
constexpr uint64_t kGenerationEndsFlag = 32;
constexpr uint64_t kThreeCopiesFlag = 512;
constexpr uint64_t kLacksSpareSpaceFlag = 8192;
// Beside the state of a replica. The sealed version follows the join epoch.
constexpr uint64_t kNewSpareFlag = 8;
constexpr uint64_t kSealedVersionFlag = 16;

// Segments are most of the state, so they are stored as bare numbers: about 20 bytes each.
void SaveSegment(const GlobalState& state, const SegmentRecord& segment, pb::Snapshot::Disk& disk) {
  const SegmentConfig& config = segment.config;
  const uint64_t flags =
      (config.has_owner ? kHasOwnerFlag : 0) | (config.is_covered ? kCoveredFlag : 0) |
      (config.copy_count == kMaxCopyCount ? kThreeCopiesFlag : 0) |
      (config.lacks_spare_space ? kLacksSpareSpaceFlag : 0) |
      (segment.is_lease_free ? kLeaseFreeFlag : 0) | (segment.watermark != 0 ? kWatermarkFlag : 0) |
      (segment.is_watermark_final ? kFinalWatermarkFlag : 0) |
      (segment.former_owner_instance != 0 ? kFormerOwnerFlag : 0) |
      (config.generation_ends.empty() ? 0 : kGenerationEndsFlag);
  const auto add = [&](std::initializer_list<uint64_t> values) {
    disk.mutable_segment_values()->Add(values.begin(), values.end());
  };
  add({flags, segment.proposal, config.epoch, config.generation, config.reset_generation,
       config.base.generation, config.base.sequence, config.replicas.size()});
  for (const ReplicaEntry& each : config.replicas) {
    const ReplicaEntry entry = each.EncodeState();
    const Epoch incarnation_age = state.store_boots.at(entry.store).incarnation - entry.incarnation;
    const bool has_sealed_version = entry.sealed_version != Version();
    const uint64_t state_and_flags = static_cast<uint64_t>(entry.state) |
                                     (entry.is_new_replica ? kNewSpareFlag : 0) |
                                     (has_sealed_version ? kSealedVersionFlag : 0);
    add({entry.store, state_and_flags, incarnation_age, entry.join_epoch});
    if (has_sealed_version) add({entry.sealed_version.generation, entry.sealed_version.sequence});
  }
  if (segment.watermark != 0) add({segment.watermark});
  if (segment.former_owner_instance != 0) add({segment.former_owner_instance});
  if (!config.generation_ends.empty()) add({config.generation_ends.size()});
  for (const Version end : config.generation_ends) add({end.generation, end.sequence});
}

// Concatenated messages are parsed as one. A message of all disks would take six times the memory.
std::string SaveDisks(const GlobalState& state, const DiskRange& range) {
  std::string bytes;
  pb::Snapshot part;
  pb::Snapshot::Disk& saved = *part.add_disks();
  for (const auto& [id, disk] : range) {
    const PlacementDisk& placed = state.placement.disks.at(id);
    // The message only borrows the record, whose copy would take longer than all else.
    saved.unsafe_arena_set_allocated_record(const_cast<pb::DiskRecord*>(&disk.record));
    saved.set_ring_template(placed.ring_template);
    saved.mutable_slots()->Assign(placed.slots.begin(), placed.slots.end());
    saved.clear_segment_values();
    for (const SegmentRecord& segment : disk.segments) SaveSegment(state, segment, saved);
    part.AppendToString(&bytes);
    saved.unsafe_arena_release_record();
  }
  return bytes;
}

Status MakeDamageError() {
  return absl::DataLossError(
      "the snapshot of the global state is damaged; if a majority of the other metadata servers is "
      "intact, empty the data directory and restart to rejoin");
}

StatusOr<std::vector<SegmentRecord>> RestoreSegments(const GlobalState& state,
                                                     const pb::Snapshot::Disk& disk) {
  const int value_count = disk.segment_values_size();
  int position = 0;
  const auto next = [&] {
    return position++ < value_count ? disk.segment_values(position - 1) : 0;
  };
  const auto read_version = [&] { return Version{static_cast<Generation>(next()), next()}; };
  std::vector<SegmentRecord> segments(disk.slots_size());
  for (SegmentRecord& segment : segments) {
    SegmentConfig& config = segment.config;
    const uint64_t flags = next();
    config.has_owner = (flags & kHasOwnerFlag) != 0;
    config.is_covered = (flags & kCoveredFlag) != 0;
    config.lacks_spare_space = (flags & kLacksSpareSpaceFlag) != 0;
    config.copy_count = (flags & kThreeCopiesFlag) != 0 ? kMaxCopyCount : kMinCopyCount;
    segment.is_lease_free = (flags & kLeaseFreeFlag) != 0;
    segment.proposal = next();
    config.epoch = next();
    config.generation = static_cast<Generation>(next());
    config.reset_generation = static_cast<Generation>(next());
    config.base = read_version();
    for (uint64_t count = next(); count > 0; --count) {
      ReplicaEntry& entry = config.replicas.emplace_back();
      entry.store = static_cast<StoreId>(next());
      const uint64_t state_and_flags = next();
      const uint64_t replica_state = state_and_flags & ~(kNewSpareFlag | kSealedVersionFlag);
      entry.is_new_replica = (state_and_flags & kNewSpareFlag) != 0;
      if (position > value_count || !state.stores.contains(entry.store) ||
          replica_state > static_cast<uint64_t>(ReplicaState::kOffline)) {
        return MakeDamageError();
      }
      entry.incarnation = state.stores.at(entry.store).record.incarnation() - next();
      entry.join_epoch = next();
      if ((state_and_flags & kSealedVersionFlag) != 0) entry.sealed_version = read_version();
      entry.state = static_cast<ReplicaState>(replica_state);
      entry = entry.DecodeState();
    }
    if ((flags & kWatermarkFlag) != 0) segment.watermark = next();
    if ((flags & kFormerOwnerFlag) != 0) segment.former_owner_instance = next();
    for (uint64_t count = (flags & kGenerationEndsFlag) != 0 ? next() : 0; count > 0; --count) {
      config.generation_ends.push_back(read_version());
      if (position > value_count) return MakeDamageError();
    }
    segment.is_watermark_final = (flags & kFinalWatermarkFlag) != 0;
  }
  if (position != value_count) return MakeDamageError();
  return segments;
}

Status RestoreDisk(GlobalState& state, pb::Snapshot::Disk& disk,
                   std::vector<SegmentRecord> segments) {
  if (segments.size() < kMinSlotCount || state.disks.contains(disk.record().id()) ||
      !state.placement.ring_templates.contains(disk.ring_template()) ||
      !std::ranges::all_of(disk.slots(), [&](StoreId id) { return state.stores.contains(id); })) {
    return MakeDamageError();
  }
  state.AddDisk(
      {std::move(*disk.mutable_record()), std::move(segments)},
      {.ring_template = disk.ring_template(), .slots = {disk.slots().begin(), disk.slots().end()}});
  return absl::OkStatus();
}

}  // namespace

Status CheckStateFormat(uint32_t format_version) {
  const uint32_t max_version = GetStateFormatVersion(kMaxFeatureLevel);
  if (format_version >= 1 && format_version <= max_version) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the global state has format version {}, but this program reads only versions 1 "
                  "to {}; run the release that wrote it",
                  format_version, max_version));
}

Status ParseCommand(std::string_view bytes, pb::Command& command) {
  if (!command.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return absl::DataLossError("the Paxos log holds a malformed command");
  }
  return CheckStateFormat(command.format_version());
}

std::string SaveState(const GlobalState& state) {
  ThreadPool no_workers;
  return SaveState(state, no_workers);
}

std::string SaveState(const GlobalState& state, ThreadPool& workers) {
  ArenaMessage<pb::Snapshot> arena;
  pb::Snapshot& snapshot = *arena;
  snapshot.set_format_version(GetStateFormatVersion(state.feature_level));
  snapshot.set_feature_level(state.feature_level);
  snapshot.set_installation_id(state.installation_id);
  snapshot.set_epoch(state.epoch);
  snapshot.set_last_server_id(state.last_server_id);
  snapshot.set_last_store_id(state.last_store_id);
  snapshot.set_last_disk_id(state.last_disk_id);
  snapshot.set_earlier_repair_bytes(state.earlier_repair_bytes);
  snapshot.set_sealed_change_count(state.sealed_change_count);
  snapshot.set_planned_change_count(state.planned_change_count);
  for (const auto& [id, server] : state.servers) *snapshot.add_servers() = server;
  for (const auto& [id, store] : state.stores) {
    *snapshot.add_stores() = store.record;
    snapshot.add_removal_epochs(store.removal_epoch);
  }
  for (const auto& [name, gateway] : state.gateways) *snapshot.add_gateways() = gateway;
  for (const auto& [id, servers] : state.placement.ring_templates) {
    pb::Snapshot::RingTemplate& ring = *snapshot.add_ring_templates();
    ring.set_id(id);
    ring.mutable_servers()->Add(servers.begin(), servers.end());
  }
  for (const auto& [uuid, may_return] : state.former_stores) {
    pb::Snapshot::FormerStore& former = *snapshot.add_former_stores();
    former.set_uuid(uuid);
    former.set_may_return(may_return);
    for (pb::AbsentReplica& entry : state.absent_replicas.GetFormerEntries(uuid))
      *former.add_absent_replicas() = std::move(entry);
  }
  snapshot.mutable_idempotency_keys()->Add(state.idempotency_keys.begin(),
                                           state.idempotency_keys.end());
  snapshot.mutable_request_records()->Add(state.request_records.begin(),
                                          state.request_records.end());
  snapshot.mutable_events()->Add(state.events.begin(), state.events.end());
  snapshot.mutable_terms()->Add(state.terms.begin(), state.terms.end());
  snapshot.mutable_revoked_serials()->Add(state.revoked_serials.begin(),
                                          state.revoked_serials.end());
  snapshot.set_view_key(state.view_key);
  for (const auto& [key, entry] : state.absent_replicas.GetEntries()) {
    *snapshot.add_absent_replicas() = entry;
  }
  snapshot.set_max_read_lease_ns(state.max_read_lease.count());
  snapshot.mutable_surveyed_histories()->Add(state.surveyed_histories.begin(),
                                             state.surveyed_histories.end());
  snapshot.set_unproven_epoch(state.unproven_epoch);
  snapshot.set_last_witness_store_id(state.last_witness_store_id);
  const std::vector<DiskRange> ranges = DivideDisks(state);
  std::vector<std::string> parts(1 + ranges.size());
  workers.ForEachIndex(parts.size(), /*chunk_size=*/2, [&](size_t index) {
    parts[index] = index == 0 ? snapshot.SerializeAsString() : SaveDisks(state, ranges[index - 1]);
  });
  return absl::StrJoin(parts, "");
}

StatusOr<GlobalState> RestoreState(std::string_view bytes) {
  ThreadPool no_workers;
  return RestoreState(bytes, no_workers);
}

StatusOr<GlobalState> RestoreState(std::string_view bytes, ThreadPool& workers) {
  pb::Snapshot snapshot;
  if (!snapshot.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
    return MakeDamageError();
  PETAL_RETURN_IF_ERROR(CheckStateFormat(snapshot.format_version()));
  GlobalState state;
  state.epoch = snapshot.epoch();
  state.feature_level = snapshot.feature_level();
  state.installation_id = snapshot.installation_id();
  state.last_server_id = snapshot.last_server_id();
  state.last_store_id = snapshot.last_store_id();
  state.last_disk_id = snapshot.last_disk_id();
  state.earlier_repair_bytes = snapshot.earlier_repair_bytes();
  state.sealed_change_count = snapshot.sealed_change_count();
  state.planned_change_count = snapshot.planned_change_count();
  for (const pb::ServerRecord& server : snapshot.servers()) state.PutServer(server);
  for (int index = 0; index < snapshot.stores_size(); ++index) {
    const pb::StoreRecord& store = snapshot.stores(index);
    if (!state.servers.contains(store.server())) return MakeDamageError();
    state.PutStore(store);
    state.stores.at(store.id()).removal_epoch =
        index < snapshot.removal_epochs_size() ? snapshot.removal_epochs(index) : state.epoch;
  }
  for (const pb::GatewayRecord& gateway : snapshot.gateways())
    state.gateways[gateway.name()] = gateway;
  for (const pb::Snapshot::RingTemplate& ring : snapshot.ring_templates()) {
    state.placement.ring_templates[ring.id()].assign(ring.servers().begin(), ring.servers().end());
  }
  std::vector<StatusOr<std::vector<SegmentRecord>>> segments(snapshot.disks_size());
  workers.ForEachIndex(segments.size(), kDisksPerRange, [&](size_t index) {
    segments[index] = RestoreSegments(state, snapshot.disks(static_cast<int>(index)));
  });
  for (int index = 0; index < snapshot.disks_size(); ++index) {
    PETAL_RETURN_IF_ERROR(segments[index].status());
    PETAL_RETURN_IF_ERROR(
        RestoreDisk(state, *snapshot.mutable_disks(index), *std::move(segments[index])));
  }
  for (const pb::Snapshot::FormerStore& former : snapshot.former_stores()) {
    state.former_stores[former.uuid()] = former.may_return();
    state.absent_replicas.SetFormerEntries(
        former.uuid(), {former.absent_replicas().begin(), former.absent_replicas().end()});
  }
  state.idempotency_keys.assign(snapshot.idempotency_keys().begin(),
                                snapshot.idempotency_keys().end());
  state.request_records.assign(snapshot.request_records().begin(),
                               snapshot.request_records().end());
  state.events.assign(snapshot.events().begin(), snapshot.events().end());
  state.terms.assign(snapshot.terms().begin(), snapshot.terms().end());
  state.revoked_serials.assign(snapshot.revoked_serials().begin(),
                               snapshot.revoked_serials().end());
  state.view_key = snapshot.view_key();
  for (const pb::AbsentReplica& entry : snapshot.absent_replicas()) {
    if (!state.stores.contains(entry.store())) return MakeDamageError();
    state.absent_replicas.PutEntry(entry);
  }
  state.max_read_lease = Duration(snapshot.max_read_lease_ns());
  state.surveyed_histories.assign(snapshot.surveyed_histories().begin(),
                                  snapshot.surveyed_histories().end());
  state.unproven_epoch = snapshot.unproven_epoch();
  state.last_witness_store_id = snapshot.last_witness_store_id();
  return state;
}

}  // namespace petal
