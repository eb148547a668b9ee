#include "metadata/commands/restore_commands.h"

#include <fmt/format.h>

#include <algorithm>

#include "metadata/commands/clone_commands.h"
#include "metadata/commands/disk_commands.h"
#include "metadata/commands/ownership_commands.h"
#include "protocol/error_codes.h"

namespace petal {
namespace {

Status ValidateDigest(const std::string& digest) {
  constexpr size_t kDigestLength = 32;
  if (digest.size() == kDigestLength &&
      digest.find_first_not_of("0123456789abcdef") == std::string::npos) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError("a digest has 32 lowercase hexadecimal digits");
}

// `record` is a DiskRecord or SnapshotRecord.
template <typename Record>
void RemoveAttachment(Record& record, const std::string& gateway) {
  auto& names = *record.mutable_attachments();
  names.erase(std::remove(names.begin(), names.end(), gateway), names.end());
  auto& entries = *record.mutable_attachment_records();
  const auto is_selected = [&](const auto& entry) { return entry.gateway() == gateway; };
  entries.erase(std::remove_if(entries.begin(), entries.end(), is_selected), entries.end());
}

// Fences the gateway of an unfinished restore.
void RemoveRestoreGateway(const GlobalState& state, pb::DiskRecord& record) {
  RemoveAttachment(record, record.restore().gateway());
  for (pb::SnapshotRecord& snapshot : *record.mutable_snapshots())
    RemoveAttachment(snapshot, record.restore().gateway());
  if (!record.owner().empty()) ChangeOwner(state, record, "");
}

}  // namespace

const pb::SnapshotRecord* FindUndoSnapshot(const DiskState& disk) {
  return disk.record.has_restore() ? disk.FindSnapshot(disk.record.restore().undo_layer())
                                   : nullptr;
}

Status CheckNoRestore(const DiskState& disk) {
  const pb::SnapshotRecord* undo = FindUndoSnapshot(disk);
  if (undo == nullptr) return absl::OkStatus();
  return MakeInUseError(fmt::format(
      "a rollback or incremental import of disk \"{0}\" is unfinished; wait for that command, run "
      "it again, or undo it with `petal snapshot rollback {0}@{1}`",
      disk.record.name(), undo->name()));
}

Status CheckRestoreGateway(const DiskState& disk, const std::string& gateway) {
  if (FindUndoSnapshot(disk) != nullptr && disk.record.restore().gateway() == gateway)
    return absl::OkStatus();
  return absl::FailedPreconditionError("another command has taken over the restore");
}

StatusOr<Mutation> PrepareBeginRestore(const GlobalState& state,
                                       const pb::AdminRequest::BeginRestore& request,
                                       uint64_t idempotency_key) {
  PETAL_RETURN_IF_ERROR(
      RequireFeatureLevel(state, kFeatureLevelV06, "a rollback or incremental import"));
  PETAL_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(state, request.disk()));
  PETAL_RETURN_IF_ERROR(ValidateName("gateway", request.gateway()));
  pb::DiskRecord record = disk->record;
  if (FindUndoSnapshot(*disk) != nullptr) {
    RemoveRestoreGateway(state, record);
  } else {
    PETAL_RETURN_IF_ERROR(CheckNoAttachments(record.name(), record.attachments()));
    PETAL_RETURN_IF_ERROR(CheckNoFlattenOwner(record));
    PETAL_RETURN_IF_ERROR(CheckReleased(record));
    PETAL_ASSIGN_OR_RETURN(record, AddSnapshot(state, *disk, request.gateway(), idempotency_key));
    record.mutable_restore()->set_undo_layer(disk->record.head_layer());
  }
  record.mutable_restore()->set_gateway(request.gateway());
  record.mutable_restore()->set_first_generation(record.generation());
  record.set_size_bytes(std::max(record.size_bytes(), request.min_size_bytes()));
  PETAL_RETURN_IF_ERROR(ValidateSize(record.size_bytes(), disk->segments.size()));
  return ReplaceDisk(std::move(record));
}

StatusOr<Mutation> PrepareFinishRestore(const GlobalState& state,
                                        const pb::AdminRequest::FinishRestore& request) {
  PETAL_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(state, request.disk()));
  pb::DiskRecord record = disk->record;
  PETAL_RETURN_IF_ERROR(CheckRestoreGateway(*disk, request.gateway()));
  const pb::SnapshotRecord* undo = FindUndoSnapshot(*disk);
  if (record.recovery_generation() > record.restore().first_generation()) {
    return absl::FailedPreconditionError("`disk recover` may have dropped restored data");
  }
  PETAL_RETURN_IF_ERROR(CheckNoAttachments(record.name(), record.attachments()));
  // A flatten changes no content.
  if (!HasFlattenOwner(record)) PETAL_RETURN_IF_ERROR(CheckReleased(record));
  PETAL_RETURN_IF_ERROR(ValidateSize(request.size_bytes(), disk->segments.size()));
  record.set_size_bytes(std::max(request.size_bytes(), undo->size_bytes()));
  PETAL_RETURN_IF_ERROR(SetDiskDigest(record, record.owner().empty() ? request.digest() : ""));
  record.clear_restore();
  // The undo snapshot stays if an operator has attached or cloned it.
  if (undo->attachments().empty() && state.GetClones(record.id(), undo->layer()).empty()) {
    auto& snapshots = *record.mutable_snapshots();
    snapshots.erase(std::ranges::find(snapshots, undo->layer(), &pb::SnapshotRecord::layer));
  }
  return ReplaceDisk(std::move(record));
}

Status SetDiskDigest(pb::DiskRecord& record, const std::string& digest) {
  record.set_digest(digest);
  record.set_digest_generation(record.generation());
  return digest.empty() ? absl::OkStatus() : ValidateDigest(digest);
}

StatusOr<Mutation> PrepareSetSnapshotDigest(const GlobalState& state,
                                            const pb::AdminRequest::SetSnapshotDigest& request) {
  if (state.feature_level < kFeatureLevelV06) return Mutation();
  PETAL_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(state, request.disk()));
  PETAL_ASSIGN_OR_RETURN(const int index, GetSnapshotIndex(*disk, request.snapshot()));
  PETAL_RETURN_IF_ERROR(ValidateDigest(request.digest()));
  pb::DiskRecord record = disk->record;
  pb::SnapshotRecord& snapshot = *record.mutable_snapshots(index);
  if (std::ranges::count(snapshot.attachments(), request.gateway()) == 0) {
    return absl::FailedPreconditionError("another command has detached the snapshot");
  }
  if (snapshot.digest() == request.digest()) return Mutation();
  snapshot.set_digest(request.digest());
  return ReplaceDisk(std::move(record));
}

void ForgetDigests(GlobalState& state, DiskId disk) {
  if (state.feature_level < kFeatureLevelV06) return;
  pb::DiskRecord record = state.disks.at(disk).record;
  record.clear_digest();
  for (pb::SnapshotRecord& snapshot : *record.mutable_snapshots()) snapshot.clear_digest();
  state.PutDisk(record);
  for (const pb::SnapshotRecord& snapshot : record.snapshots()) {
    // PutDisk changes the set.
    const std::set<DiskId> clones = state.GetClones(disk, snapshot.layer());
    for (const DiskId clone : clones) ForgetDigests(state, clone);
  }
}

}  // namespace petal
