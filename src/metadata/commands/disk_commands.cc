#include "metadata/commands/disk_commands.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "base/units.h"
#include "metadata/commands/clone_commands.h"
#include "metadata/commands/restore_commands.h"
#include "protocol/error_codes.h"
#include "protocol/replica_size.h"

namespace petal {
namespace {

constexpr uint64_t kSectorSize = 512;
constexpr uint64_t kMaxDiskSize = 256 * kTiB;
constexpr uint64_t kMaxSegmentSize = 8 * kTiB;
// A larger disk gets more slots, so that a busy device copies one in half an hour.
constexpr uint64_t kTargetSegmentSize = 64 * kGiB;
constexpr size_t kMaxDiskCount = 32768;
// Keeps a complete map update within one frame.
constexpr uint64_t kMaxTotalSlotCount = 1 << 20;
// From this many servers, each holds a small part of the slots, so both limits are multiplied.
constexpr size_t kLargeClusterServerCount = 32;
constexpr size_t kLargeClusterFactor = 4;

Status CheckClusterLimits(const GlobalState& state, uint64_t slot_count) {
  for (const auto& [store, count] : state.placement.store_slot_counts) slot_count += count;
  const bool is_large =
      state.feature_level >= kFeatureLevelV06 && state.servers.size() >= kLargeClusterServerCount;
  const size_t factor = is_large ? kLargeClusterFactor : 1;
  if (state.disks.size() < factor * kMaxDiskCount && slot_count <= factor * kMaxTotalSlotCount) {
    return absl::OkStatus();
  }
  return absl::ResourceExhaustedError(
      fmt::format("this cluster holds at most {} disks and {} slots; delete a disk",
                  factor * kMaxDiskCount, factor * kMaxTotalSlotCount));
}

Status CheckNameIsFree(const GlobalState& state, const std::string& name) {
  if (state.FindDisk(name) == nullptr) return absl::OkStatus();
  return absl::AlreadyExistsError(
      fmt::format("disk \"{}\" already exists; choose another name or delete it first", name));
}

// `record` is the DiskRecord or SnapshotRecord of `name`.
template <typename Record>
Status CheckNotAttached(const char* kind, const std::string& name, const Record& record) {
  if (record.attachments().empty()) return absl::OkStatus();
  return MakeInUseError(
      fmt::format("{0} \"{1}\" is attached to {2}; run `petal disk detach {1} --gateway {2}` first",
                  kind, name, record.attachments(0)));
}

void CreateDisk(GlobalState& state, const pb::AdminRequest::CreateDisk& request,
                const DiskPlacement& ring, const std::optional<pb::ParentLink>& parent) {
  DiskState disk;
  if (parent) *disk.record.mutable_parent() = *parent;
  disk.record.set_id(++state.last_disk_id);
  disk.record.set_name(request.name());
  disk.record.set_size_bytes(request.size_bytes());
  disk.record.set_epoch(state.epoch);
  disk.record.set_head_layer(1);
  disk.record.set_copy_count(EncodeCopyCount(ring.copy_count));
  disk.segments.resize(ring.slots.size());
  const PlacementDisk placed = BuildPlacedDisk(state.placement, ring);
  for (uint32_t index = 0; index < ring.slots.size(); ++index) {
    SegmentConfig& config = disk.segments[index].config;
    config.epoch = state.epoch;
    config.copy_count = ring.copy_count;
    for (const StoreId store : placed.GetHomes(index)) {
      config.replicas.push_back(
          {.store = store, .incarnation = state.stores.at(store).record.incarnation()});
    }
  }
  state.AddDisk(std::move(disk), ring);
}

}  // namespace

Status ValidateSize(uint64_t size_bytes, uint64_t slot_count) {
  if (size_bytes == 0 || size_bytes % kSectorSize != 0) {
    return absl::InvalidArgumentError(fmt::format(
        "invalid size of {} bytes; use a positive multiple of 512, such as 200G", size_bytes));
  }
  const uint64_t max_size = GetMaxDiskSize(slot_count);
  if (size_bytes > max_size) {
    return absl::InvalidArgumentError(
        fmt::format("the size is too large; use at most {}T", max_size / kTiB));
  }
  return absl::OkStatus();
}

Status CheckReleased(const pb::DiskRecord& record) {
  if (record.owner().empty()) return absl::OkStatus();
  return absl::UnavailableError(fmt::format("{} is still releasing the disk", record.owner()));
}

uint64_t GetMaxDiskSize(uint64_t slot_count) {
  return std::min(kMaxDiskSize, slot_count * kMaxSegmentSize);
}

uint32_t ChooseSlotCount(const pb::AdminRequest::CreateDisk& request) {
  if (request.slot_count() != 0) return request.slot_count();
  uint32_t slot_count = kDefaultSlotCount;
  while (slot_count < kMaxSlotCount && request.size_bytes() / slot_count > kTargetSegmentSize) {
    slot_count *= 2;
  }
  return slot_count;
}

Status ValidateCopyCount(const GlobalState& state, uint32_t copy_count, size_t slot_count) {
  if (copy_count == kMinCopyCount) return absl::OkStatus();
  if (copy_count != kMaxCopyCount) {
    return absl::InvalidArgumentError(fmt::format("invalid copy count {}; use {} or {}", copy_count,
                                                  kMinCopyCount, kMaxCopyCount));
  }
  if (slot_count < copy_count) {
    return absl::InvalidArgumentError(fmt::format(
        "a ring of {} slots cannot hold {} copies; create a disk with --slots 4 or more",
        slot_count, copy_count));
  }
  return RequireFeatureLevel(state, kFeatureLevelV06, "a disk with 3 copies");
}

StatusOr<Mutation> PrepareCreateDisk(const GlobalState& state, const pb::Command::Admin& command) {
  pb::AdminRequest::CreateDisk request = command.request().create_disk();
  PETAL_RETURN_IF_ERROR(ValidateName("disk", request.name()));
  std::optional<pb::ParentLink> parent;
  if (!request.parent().empty()) {
    PETAL_ASSIGN_OR_RETURN(parent, ResolveParent(state, request));
  }
  const uint32_t slot_count =
      command.slots().empty() ? ChooseSlotCount(request) : command.slots_size();
  if (parent && slot_count != request.slot_count()) {
    return absl::UnavailableError("the parent changed while the clone was being placed");
  }
  // Two remaining servers can alternate only around an even ring.
  if (slot_count < kMinSlotCount || slot_count > kMaxSlotCount || slot_count % 2 != 0) {
    return absl::InvalidArgumentError(
        fmt::format("invalid slot count {}; use an even number from {} to {}", slot_count,
                    kMinSlotCount, kMaxSlotCount));
  }
  PETAL_RETURN_IF_ERROR(ValidateSize(request.size_bytes(), slot_count));
  PETAL_RETURN_IF_ERROR(CheckNameIsFree(state, request.name()));
  PETAL_RETURN_IF_ERROR(CheckClusterLimits(state, slot_count));
  const DiskPlacement ring{
      command.ring_template(),
      {command.new_template_servers().begin(), command.new_template_servers().end()},
      {command.slots().begin(), command.slots().end()},
      DecodeCopyCount(command.copy_count())};
  PETAL_RETURN_IF_ERROR(ValidateCopyCount(state, ring.copy_count, slot_count));
  const bool has_template = state.placement.ring_templates.contains(ring.ring_template);
  const bool has_stores = std::all_of(ring.slots.begin(), ring.slots.end(),
                                      [&](StoreId store) { return state.stores.contains(store); });
  if (!ring.slots.empty() && (!has_stores || has_template != ring.new_template_servers.empty())) {
    return absl::UnavailableError("the membership changed while the disk was being placed");
  }
  return Mutation(
      [request, ring, parent](GlobalState& target) { CreateDisk(target, request, ring, parent); });
}

StatusOr<Mutation> PrepareResizeDisk(const GlobalState& state,
                                     const pb::AdminRequest::ResizeDisk& request) {
  PETAL_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(state, request.name()));
  PETAL_RETURN_IF_ERROR(ValidateSize(request.size_bytes(), disk->segments.size()));
  PETAL_RETURN_IF_ERROR(CheckNoRestore(*disk));
  if (request.size_bytes() < disk->record.size_bytes()) {
    return absl::FailedPreconditionError(
        fmt::format("disk \"{}\" has {} bytes and cannot shrink; choose a larger size",
                    request.name(), disk->record.size_bytes()));
  }
  pb::DiskRecord record = disk->record;
  record.set_size_bytes(request.size_bytes());
  // A leader of 0.5.0 commits the field, and resizes the disk without it.
  if (request.reconnect() && state.feature_level >= kFeatureLevelV06) {
    for (pb::AttachmentRecord& entry : *record.mutable_attachment_records())
      entry.mutable_attachment()->set_reconnect_size_bytes(request.size_bytes());
  }
  return ReplaceDisk(std::move(record));
}

StatusOr<Mutation> PrepareLimitDisk(const GlobalState& state,
                                    const pb::AdminRequest::LimitDisk& request) {
  constexpr uint64_t kDefaultBurstMs = 1s / 1ms;
  constexpr uint64_t kMaxBurstMs = 24h / 1ms;
  // Rejects a value whose unit was forgotten, which would stall the disk.
  constexpr uint64_t kMinBytesPerSecond = 64 * kKiB;

  PETAL_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(state, request.name()));
  pb::DiskRecord record = disk->record;
  if (!record.has_limits()) record.mutable_limits()->set_burst_ms(kDefaultBurstMs);
  pb::DiskLimits& limits = *record.mutable_limits();
  if (request.has_iops()) limits.set_iops(request.iops());
  if (request.has_bytes_per_second()) limits.set_bytes_per_second(request.bytes_per_second());
  if (request.has_burst_ms()) limits.set_burst_ms(request.burst_ms());
  if (limits.burst_ms() == 0 || limits.burst_ms() > kMaxBurstMs) {
    return absl::InvalidArgumentError("the burst is out of range; choose one from 1ms to 24h");
  }
  if (limits.bytes_per_second() != 0 && limits.bytes_per_second() < kMinBytesPerSecond) {
    return absl::InvalidArgumentError(fmt::format(
        "a bandwidth of {} bytes per second is below the minimum of 64K; add a unit, as in 100M",
        limits.bytes_per_second()));
  }
  if (limits.iops() == 0 && limits.bytes_per_second() == 0) {
    if (request.has_burst_ms()) {
      return absl::InvalidArgumentError("a burst needs a limit; add --iops or --bandwidth");
    }
    record.clear_limits();
  }
  return ReplaceDisk(std::move(record));
}

StatusOr<Mutation> PrepareSetDisk(const GlobalState& state,
                                  const pb::AdminRequest::SetDisk& request) {
  PETAL_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(state, request.name()));
  PETAL_RETURN_IF_ERROR(ValidateCopyCount(state, request.copy_count(), disk->segments.size()));
  if (request.copy_count() == disk->GetCopyCount()) return Mutation();
  pb::DiskRecord record = disk->record;
  record.set_copy_count(EncodeCopyCount(request.copy_count()));
  return Mutation([record, request](GlobalState& target) {
    target.PutDisk(record);
    target.AddEvent(
        fmt::format("an operator set disk {} to {} copies", request.name(), request.copy_count()));
  });
}

StatusOr<Mutation> PreparePublishDisk(const GlobalState& state,
                                      const pb::AdminRequest::PublishDisk& request) {
  PETAL_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(state, request.temporary_name()));
  PETAL_RETURN_IF_ERROR(ValidateName("disk", request.name()));
  PETAL_RETURN_IF_ERROR(CheckNameIsFree(state, request.name()));
  PETAL_RETURN_IF_ERROR(ValidateSize(request.size_bytes(), disk->segments.size()));
  if (!disk->ListGateways().empty()) {
    return MakeInUseError(
        fmt::format("disk \"{}\" is attached; detach it first", request.temporary_name()));
  }
  pb::DiskRecord record = disk->record;
  record.set_name(request.name());
  record.set_size_bytes(request.size_bytes());
  PETAL_RETURN_IF_ERROR(CheckNoRestore(*disk));
  // A leader of 0.5.0 passes the field on without applying it.
  if (state.feature_level >= kFeatureLevelV06)
    PETAL_RETURN_IF_ERROR(SetDiskDigest(record, request.digest()));
  return ReplaceDisk(std::move(record));
}

// An attachment's URI contains the name.
StatusOr<Mutation> PrepareRenameDisk(const GlobalState& state,
                                     const pb::AdminRequest::RenameDisk& request) {
  PETAL_RETURN_IF_ERROR(RequireFeatureLevel(state, kFeatureLevelV06, "`disk rename`"));
  PETAL_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(state, request.name()));
  PETAL_RETURN_IF_ERROR(ValidateName("disk", request.new_name()));
  PETAL_RETURN_IF_ERROR(CheckNameIsFree(state, request.new_name()));
  pb::DiskRecord record = disk->record;
  PETAL_RETURN_IF_ERROR(CheckNotAttached("disk", record.name(), record));
  for (const pb::SnapshotRecord& snapshot : record.snapshots()) {
    PETAL_RETURN_IF_ERROR(
        CheckNotAttached("snapshot", record.name() + "@" + snapshot.name(), snapshot));
  }
  PETAL_RETURN_IF_ERROR(CheckNoFlattenOwner(record));
  PETAL_RETURN_IF_ERROR(CheckNoRestore(*disk));
  record.set_name(request.new_name());
  return ReplaceDisk(std::move(record));
}

StatusOr<Mutation> PrepareDeleteDisk(const GlobalState& state,
                                     const pb::AdminRequest::DeleteDisk& request) {
  PETAL_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(state, request.name()));
  const pb::DiskRecord& record = disk->record;
  PETAL_RETURN_IF_ERROR(CheckNotAttached("disk", record.name(), record));
  PETAL_RETURN_IF_ERROR(CheckNoFlattenOwner(record));
  for (const pb::SnapshotRecord& snapshot : record.snapshots()) {
    PETAL_RETURN_IF_ERROR(CheckNoClones(state, *disk, snapshot));
  }
  // An undo snapshot cannot be deleted by itself.
  const pb::SnapshotRecord* undo = FindUndoSnapshot(*disk);
  if (undo != nullptr)
    PETAL_RETURN_IF_ERROR(CheckNotAttached("snapshot", record.name() + "@" + undo->name(), *undo));
  if (record.snapshots_size() > (undo != nullptr ? 1 : 0)) {
    return MakeInUseError(
        fmt::format("disk \"{0}\" has snapshots; delete them first (`petal snapshot list {0}`)",
                    record.name()));
  }
  PETAL_RETURN_IF_ERROR(CheckReleased(record));
  return Mutation([id = record.id()](GlobalState& target) { target.RemoveDisk(id); });
}

StatusOr<pb::DiskRecord> AddSnapshot(const GlobalState& state, const DiskState& disk,
                                     const std::string& name, uint64_t idempotency_key) {
  PETAL_RETURN_IF_ERROR(ValidateName("snapshot", name));
  PETAL_RETURN_IF_ERROR(CheckNoRestore(disk));
  const pb::SnapshotRecord* existing = disk.FindSnapshot(name);
  if (existing != nullptr && !existing->is_pending()) {
    return absl::AlreadyExistsError(
        fmt::format("snapshot \"{}@{}\" already exists; choose another name or delete it first",
                    disk.record.name(), name));
  }
  if (disk.record.snapshots_size() >= kMaxSnapshotCount) {
    return absl::ResourceExhaustedError(
        fmt::format("disk \"{}\" has the maximum of {} snapshots; delete one", disk.record.name(),
                    kMaxSnapshotCount));
  }
  if (disk.HasPendingSnapshot()) {
    return absl::UnavailableError("an earlier snapshot is unfinished; check `petal status`");
  }
  // Otherwise an earlier owner's write could still reach the snapshot's layer.
  if (!disk.IsHandedOver()) {
    return absl::UnavailableError("the disk is changing its owner; check `petal status`");
  }
  for (const std::string& gateway : disk.record.attachments()) {
    // A gateway that lost the disk while it was silent will finish its writes when it returns.
    const uint64_t instance = state.gateways.at(gateway).instance();
    // After a metadata recovery, the instance may be unknown until the gateway registers.
    const bool is_unknown = instance == 0 && state.feature_level >= kFeatureLevelV05;
    if (disk.record.owner().empty() &&
        (is_unknown || instance == disk.record.previous_instance())) {
      return absl::UnavailableError(fmt::format(
          "gateway \"{}\" is not connected; start it, or detach the disk from it", gateway));
    }
  }
  pb::DiskRecord record = disk.record;
  pb::SnapshotRecord& snapshot = *record.add_snapshots();
  snapshot.set_name(name);
  snapshot.set_layer(record.head_layer());
  snapshot.set_size_bytes(record.size_bytes());
  snapshot.set_is_pending(!record.owner().empty());
  snapshot.set_idempotency_key(idempotency_key);
  record.set_head_layer(record.head_layer() + 1);
  if (state.feature_level >= kFeatureLevelV06) snapshot.set_unix_time_ms(state.command_time_ms);
  if (record.digest_generation() == record.generation()) snapshot.set_digest(record.digest());
  return record;
}

StatusOr<Mutation> PrepareCreateSnapshot(const GlobalState& state,
                                         const pb::AdminRequest::CreateSnapshot& request,
                                         uint64_t idempotency_key) {
  PETAL_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(state, request.disk()));
  const pb::SnapshotRecord* existing = disk->FindSnapshot(request.snapshot());
  if (existing != nullptr && existing->idempotency_key() == idempotency_key) return Mutation();
  PETAL_ASSIGN_OR_RETURN(pb::DiskRecord record,
                         AddSnapshot(state, *disk, request.snapshot(), idempotency_key));
  return ReplaceDisk(std::move(record));
}

void AbortSnapshots(GlobalState& state, const pb::Command::AbortSnapshots& command) {
  for (const pb::Command::AbortSnapshots::Cut& cut : command.cuts()) {
    const DiskState* disk = state.FindDisk(cut.disk());
    if (disk == nullptr || !disk->HasPendingSnapshot() ||
        disk->record.head_layer() != cut.head_layer()) {
      continue;
    }
    pb::DiskRecord record = disk->record;
    record.mutable_snapshots()->RemoveLast();
    state.PutDisk(std::move(record));
  }
}

StatusOr<int> GetSnapshotIndex(const DiskState& disk, const std::string& name) {
  for (int index = 0; index < disk.record.snapshots_size(); ++index) {
    const pb::SnapshotRecord& snapshot = disk.record.snapshots(index);
    if (snapshot.name() != name) continue;
    if (!snapshot.is_pending()) return index;
    return absl::UnavailableError("the snapshot is unfinished; check `petal status`");
  }
  PETAL_RETURN_IF_ERROR(ValidateName("snapshot", name));
  return absl::NotFoundError(
      fmt::format("unknown snapshot \"{0}@{1}\"; `petal snapshot list {0}` shows the snapshots",
                  disk.record.name(), name));
}

StatusOr<Mutation> PrepareDeleteSnapshot(const GlobalState& state,
                                         const pb::AdminRequest::DeleteSnapshot& request) {
  PETAL_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(state, request.disk()));
  PETAL_ASSIGN_OR_RETURN(const int index, GetSnapshotIndex(*disk, request.snapshot()));
  pb::DiskRecord record = disk->record;
  if (&disk->record.snapshots(index) == FindUndoSnapshot(*disk)) return CheckNoRestore(*disk);
  PETAL_RETURN_IF_ERROR(CheckNoClones(state, *disk, record.snapshots(index)));
  PETAL_RETURN_IF_ERROR(CheckNotAttached("snapshot", request.disk() + "@" + request.snapshot(),
                                         record.snapshots(index)));
  record.mutable_snapshots()->DeleteSubrange(index, 1);
  return ReplaceDisk(std::move(record));
}

}  // namespace petal
