#include "metadata/commands/clone_commands.h"

#include <fmt/format.h>

#include <algorithm>

#include "metadata/commands/disk_commands.h"
#include "metadata/commands/ownership_commands.h"
#include "metadata/commands/restore_commands.h"
#include "protocol/error_codes.h"

namespace petal {
namespace {

constexpr size_t kMaxNamedCloneCount = 20;
constexpr size_t kMaxFlattenErrorLength = 300;

void StopFlatten(pb::DiskRecord& record) {
  if (HasFlattenOwner(record)) record.set_release_requested(true);
  record.mutable_flatten()->set_is_running(false);
}

// Of all snapshots of `disk`.
std::set<DiskId> ListClones(const GlobalState& state, const DiskState& disk) {
  std::set<DiskId> clones;
  for (const pb::SnapshotRecord& snapshot : disk.record.snapshots()) {
    clones.merge(std::set(state.GetClones(disk.record.id(), snapshot.layer())));
  }
  return clones;
}

std::string JoinCloneNames(const GlobalState& state, const std::set<DiskId>& clones) {
  std::vector<std::string> names;
  for (const DiskId id : clones) {
    if (names.size() == kMaxNamedCloneCount) {
      names.push_back(
          fmt::format("and {} more, which `petal disk list` shows", clones.size() - names.size()));
      break;
    }
    names.push_back(state.disks.at(id).record.name());
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

}  // namespace

StatusOr<pb::ParentLink> ResolveParent(const GlobalState& state,
                                       pb::AdminRequest::CreateDisk& request) {
  PETAL_RETURN_IF_ERROR(RequireFeatureLevel(state, kFeatureLevelV06, "a clone"));
  const std::string disk_name = GetDiskName(request.parent());
  PETAL_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(state, disk_name));
  if (disk_name == request.parent()) {
    return absl::InvalidArgumentError(fmt::format(
        "a clone needs a snapshot; run `petal snapshot create {0}@NAME` and clone {0}@NAME",
        disk_name));
  }
  if (request.size_bytes() != 0 || request.slot_count() != 0 || !request.ring_of().empty()) {
    return absl::InvalidArgumentError("a clone takes no size_bytes, slot_count or ring_of");
  }
  PETAL_ASSIGN_OR_RETURN(const int index,
                         GetSnapshotIndex(*disk, request.parent().substr(disk_name.size() + 1)));
  int depth = 0;
  for (const DiskState* ancestor = disk; ancestor != nullptr;
       ancestor = state.FindParent(*ancestor))
    ++depth;
  if (depth > kMaxCloneDepth) {
    return absl::FailedPreconditionError(
        fmt::format("a clone can have at most {} ancestors; run `petal disk flatten {}` first",
                    kMaxCloneDepth, disk_name));
  }
  const pb::SnapshotRecord& snapshot = disk->record.snapshots(index);
  request.set_size_bytes(snapshot.size_bytes());
  request.set_slot_count(static_cast<uint32_t>(disk->segments.size()));
  pb::ParentLink link;
  link.set_disk(disk->record.id());
  link.set_layer(snapshot.layer());
  link.set_block_count(DivideRoundingUp(snapshot.size_bytes(), kBlockSize));
  return link;
}

bool HasLostParent(const GlobalState& state, const DiskState& disk) {
  const DiskState* parent = state.FindParent(disk);
  return disk.record.has_parent() &&
         (parent == nullptr || parent->FindSnapshot(disk.record.parent().layer()) == nullptr);
}

std::string GetParentName(const GlobalState& state, const DiskState& clone) {
  if (HasLostParent(state, clone)) return "(lost)";
  const DiskState& parent = *state.FindParent(clone);
  return parent.record.name() + "@" + parent.FindSnapshot(clone.record.parent().layer())->name();
}

Status CheckNoClones(const GlobalState& state, const DiskState& disk,
                     const pb::SnapshotRecord& snapshot) {
  const std::set<DiskId>& clones = state.GetClones(disk.record.id(), snapshot.layer());
  if (clones.empty()) return absl::OkStatus();
  return MakeInUseError(fmt::format(
      "snapshot \"{}@{}\" has clones: {}; delete them or run `petal disk flatten` on each first",
      disk.record.name(), snapshot.name(), JoinCloneNames(state, clones)));
}

Status CheckRecoveryAffectsNoClone(const GlobalState& state, const DiskState& disk) {
  const std::set<DiskId> clones = ListClones(state, disk);
  if (clones.empty()) return absl::OkStatus();
  return MakeInUseError(
      fmt::format("the loss would also change the clones of disk \"{}\" and their descendants, "
                  "even in ranges that they have zeroed: {}; add --include-clones to accept that",
                  disk.record.name(), JoinCloneNames(state, clones)));
}

Status CheckDescendantsDetached(const GlobalState& state, const DiskState& disk) {
  const pb::DiskRecord& record = disk.record;
  PETAL_RETURN_IF_ERROR(CheckNoAttachments(record.name(), record.attachments()));
  PETAL_RETURN_IF_ERROR(CheckNoFlattenOwner(record));
  for (const pb::SnapshotRecord& snapshot : record.snapshots()) {
    PETAL_RETURN_IF_ERROR(
        CheckNoAttachments(record.name() + "@" + snapshot.name(), snapshot.attachments()));
    for (const DiskId clone : state.GetClones(record.id(), snapshot.layer())) {
      PETAL_RETURN_IF_ERROR(CheckDescendantsDetached(state, state.disks.at(clone)));
    }
  }
  return absl::OkStatus();
}

void RestartFlattensOfDescendants(GlobalState& state, DiskId disk) {
  if (state.feature_level < kFeatureLevelV07) return;
  for (const DiskId clone : ListClones(state, state.disks.at(disk))) {
    pb::DiskRecord record = state.disks.at(clone).record;
    if (record.flatten().next_block() != 0) {
      record.mutable_flatten()->clear_next_block();
      state.PutDisk(record);
    }
    RestartFlattensOfDescendants(state, clone);
  }
}

bool HasFlattenOwner(const pb::DiskRecord& record) {
  return !record.owner().empty() && !record.release_requested() &&
         std::ranges::count(record.attachments(), record.owner()) == 0;
}

Status CheckNoFlattenOwner(const pb::DiskRecord& record) {
  if (!record.has_flatten() || !HasFlattenOwner(record)) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("disk \"{0}\" is being flattened; wait, or run `petal disk flatten {0} --cancel`",
                  record.name()));
}

StatusOr<Mutation> PrepareFlattenDisk(const GlobalState& state,
                                      const pb::AdminRequest::FlattenDisk& request) {
  PETAL_RETURN_IF_ERROR(RequireFeatureLevel(state, kFeatureLevelV06, "`disk flatten`"));
  PETAL_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(state, request.name()));
  pb::DiskRecord record = disk->record;
  const bool is_running = record.flatten().is_running();
  switch (request.action()) {
    case pb::AdminRequest::FlattenDisk::START:
      if (is_running || !record.has_parent()) return Mutation();
      record.mutable_flatten()->set_is_running(true);
      record.mutable_flatten()->clear_error();
      break;
    case pb::AdminRequest::FlattenDisk::CANCEL:
      if (!is_running) return Mutation();
      StopFlatten(record);
      break;
    case pb::AdminRequest::FlattenDisk::ASSIGN_GATEWAY:
      if (!is_running || !record.owner().empty() || !record.attachments().empty() ||
          !state.gateways.contains(request.gateway()) ||
          state.gateways.at(request.gateway()).instance() == 0) {
        return Mutation();
      }
      ChangeOwner(state, record, request.gateway());
      break;
    default:
      return absl::InvalidArgumentError("unknown flatten action");
  }
  return ReplaceDisk(std::move(record));
}

Mutation PrepareFlattenStep(const GlobalState& state, const DiskState& disk,
                            const pb::OwnerRequest& request) {
  pb::DiskRecord record = disk.record;
  if (!record.flatten().is_running()) return {};
  pb::FlattenRecord& flatten = *record.mutable_flatten();
  const uint64_t block_count = record.parent().block_count();
  if (request.action() == pb::OwnerRequest::UNLINK_PARENT) {
    if (flatten.next_block() != block_count) return {};
    StopFlatten(record);
    record.clear_flatten();
    record.clear_parent();
    record.set_is_flattened(state.feature_level >= kFeatureLevelV07);
    return ReplaceDisk(std::move(record));
  }
  flatten.set_next_block(std::clamp(request.flatten_block(), flatten.next_block(), block_count));
  if (request.has_flatten_error()) {
    flatten.mutable_error()->set_code(request.flatten_error().code());
    if (request.flatten_error().message().size() <= kMaxFlattenErrorLength) {
      flatten.mutable_error()->set_message(request.flatten_error().message());
    }
    StopFlatten(record);
  } else if (flatten.next_block() == disk.record.flatten().next_block()) {
    return {};
  }
  return ReplaceDisk(std::move(record));
}

StatusOr<Mutation> PrepareRenameSnapshot(const GlobalState& state,
                                         const pb::AdminRequest::RenameDisk& request) {
  PETAL_RETURN_IF_ERROR(RequireFeatureLevel(state, kFeatureLevelV06, "`snapshot rename`"));
  PETAL_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(state, GetDiskName(request.name())));
  pb::DiskRecord record = disk->record;
  PETAL_ASSIGN_OR_RETURN(const int index,
                         GetSnapshotIndex(*disk, request.name().substr(record.name().size() + 1)));
  PETAL_RETURN_IF_ERROR(ValidateName("snapshot", request.new_name()));
  if (disk->FindSnapshot(request.new_name()) != nullptr) {
    return absl::AlreadyExistsError(
        fmt::format("snapshot \"{}@{}\" already exists", record.name(), request.new_name()));
  }
  if (&disk->record.snapshots(index) == FindUndoSnapshot(*disk)) return CheckNoRestore(*disk);
  pb::SnapshotRecord& snapshot = *record.mutable_snapshots(index);
  if (!snapshot.attachments().empty()) {
    return MakeInUseError(fmt::format("snapshot \"{}\" is attached to {}; detach it first",
                                      request.name(), snapshot.attachments(0)));
  }
  snapshot.set_name(request.new_name());
  return ReplaceDisk(std::move(record));
}

}  // namespace petal
