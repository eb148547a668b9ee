#include "metadata/commands/ownership_commands.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "metadata/commands/clone_commands.h"
#include "metadata/commands/disk_commands.h"
#include "metadata/commands/restore_commands.h"
#include "metadata/commands/snapshot_group_commands.h"
#include "protocol/error_codes.h"

namespace petal {
namespace {

constexpr int kMaxEarlierInstanceCount = 16;
constexpr uint32_t kMaxShardCount = 256;
constexpr size_t kMaxUriTemplateLength = 1024;
constexpr size_t kMaxRegistrationBytes = 4096;

using Names = google::protobuf::RepeatedPtrField<std::string>;

template <typename Container, typename Value>
bool Contains(const Container& values, const Value& value) {
  return std::find(values.begin(), values.end(), value) != values.end();
}

void EndLease(GlobalState& state, DiskId disk, Generation generation) {
  for (SegmentRecord& segment : state.disks.at(disk).segments) {
    if (segment.config.generation == generation) segment.is_lease_free = true;
  }
}

// The attachment fields of a DiskRecord or SnapshotRecord.
struct Attachments {
  void RemoveDetachedRecords() const {
    const auto is_detached = [this](const pb::AttachmentRecord& record) {
      return !Contains(*gateways, record.gateway());
    };
    records->erase(std::remove_if(records->begin(), records->end(), is_detached), records->end());
  }

  Names* gateways;
  google::protobuf::RepeatedPtrField<pb::AttachmentRecord>* records;
  bool is_snapshot;
};

// Returns the attachments of "DISK" or "DISK@SNAPSHOT" within `record`, a copy of disk.record.
StatusOr<Attachments> GetAttachments(const DiskState& disk, pb::DiskRecord& record,
                                     const std::string& export_name) {
  if (export_name == record.name()) {
    return Attachments{record.mutable_attachments(), record.mutable_attachment_records(), false};
  }
  PETAL_ASSIGN_OR_RETURN(const int index,
                         GetSnapshotIndex(disk, export_name.substr(record.name().size() + 1)));
  pb::SnapshotRecord& snapshot = *record.mutable_snapshots(index);
  return Attachments{snapshot.mutable_attachments(), snapshot.mutable_attachment_records(), true};
}

// A repeated attach keeps the endpoint, which a VM may be using.
Status CheckSameOptions(const pb::Attachment& attachment,
                        const pb::AdminRequest::AttachDisk& request) {
  const bool has_other_protocol =
      request.has_protocol() && request.protocol() != attachment.protocol();
  const bool has_other_uid = request.has_uid() && request.uid() != attachment.uid();
  if (!has_other_protocol && !has_other_uid) return absl::OkStatus();
  return MakeInUseError(
      fmt::format("\"{}\" is already attached to {} with another {}; detach it first",
                  request.name(), request.gateway(), has_other_protocol ? "--protocol" : "--uid"));
}

void ReplaceGatewayInstance(GlobalState& state, const pb::RegisterGateway& request) {
  pb::GatewayRecord& gateway = state.gateways[request.name()];
  auto& earlier = *gateway.mutable_earlier_instances();
  earlier.erase(std::remove(earlier.begin(), earlier.end(), request.instance()), earlier.end());
  if (gateway.instance() != 0) gateway.add_earlier_instances(gateway.instance());
  if (gateway.earlier_instances_size() > kMaxEarlierInstanceCount) earlier.erase(earlier.begin());
  gateway.set_name(request.name());
  gateway.set_instance(request.instance());
  gateway.set_uri_template(request.uri_template());
  gateway.set_shard_count(request.shard_count());

  const std::set<DiskId> disk_ids = state.gateway_disks[request.name()];
  for (const DiskId id : disk_ids) {
    pb::DiskRecord disk = state.disks.at(id).record;
    if (disk.owner() == request.name()) {
      const std::string successor = disk.release_requested() ? disk.successor() : request.name();
      ChangeOwner(state, disk, successor);
      state.PutDisk(disk);
    }
    if (Contains(gateway.earlier_instances(), disk.previous_instance()) &&
        Contains(request.exited_instances(), disk.previous_instance())) {
      EndLease(state, id, disk.previous_generation());
    }
  }
}

}  // namespace

void ChangeOwner(const GlobalState& state, pb::DiskRecord& disk, const std::string& gateway) {
  if (disk.owner_instance() != 0) {
    disk.set_previous_instance(disk.owner_instance());
    disk.set_previous_generation(disk.generation());
  }
  disk.set_generation(disk.generation() + 1);
  disk.set_owner_instance(gateway.empty() ? 0 : state.gateways.at(gateway).instance());
  if (!gateway.empty() && disk.owner_instance() != disk.previous_instance()) {
    disk.set_ownership_period_start(disk.generation());
  }
  if (state.feature_level >= kFeatureLevelV07 && !gateway.empty() &&
      !state.gateways.at(gateway).uri_template().empty()) {
    disk.set_last_gateway(gateway);
  }
  disk.set_owner(std::string(gateway));  // `gateway` may be a field of `disk`.
  disk.set_release_requested(false);
  disk.clear_successor();
  // Only the owner that ordered the writes could have made the cut.
  if (!disk.snapshots().empty() && disk.snapshots().rbegin()->is_pending()) {
    disk.mutable_snapshots()->RemoveLast();
  }
}

StatusOr<Mutation> PrepareGatewayRegistration(const GlobalState& state,
                                              const pb::RegisterGateway& request) {
  PETAL_RETURN_IF_ERROR(ValidateName("gateway", request.name()));
  if (request.instance() == 0 || request.shard_index() >= request.shard_count() ||
      request.shard_count() > kMaxShardCount ||
      request.uri_template().size() > kMaxUriTemplateLength) {
    return absl::InvalidArgumentError("invalid gateway instance, shard or URI template");
  }
  const auto is_uri_character = [](char character) { return absl::ascii_isgraph(character); };
  if (request.ByteSizeLong() > kMaxRegistrationBytes ||
      !std::ranges::all_of(request.uri_template(), is_uri_character)) {
    return absl::InvalidArgumentError("the registration is too large, or its URI is invalid");
  }
  const auto gateway = state.gateways.find(request.name());
  if (gateway != state.gateways.end()) {
    if (gateway->second.instance() == request.instance()) return Mutation();
    const bool is_readmitted = request.is_readmitted() && state.feature_level >= kFeatureLevelV04;
    if (!is_readmitted && Contains(gateway->second.earlier_instances(), request.instance())) {
      return absl::AlreadyExistsError(fmt::format(
          "a newer process runs as gateway \"{}\"; stop this one or rename it", request.name()));
    }
  }
  // Ownership is recorded by instance, so another gateway's instance could release its disks.
  for (const auto& [name, other] : state.gateways) {
    if (name == request.name()) continue;
    if (other.instance() == request.instance() ||
        Contains(other.earlier_instances(), request.instance())) {
      return absl::PermissionDeniedError("the instance identifier belongs to another gateway");
    }
  }
  return Mutation([request](GlobalState& target) { ReplaceGatewayInstance(target, request); });
}

const pb::Attachment& GetAttachment(
    const google::protobuf::RepeatedPtrField<pb::AttachmentRecord>& records,
    const std::string& gateway) {
  for (const pb::AttachmentRecord& record : records) {
    if (record.gateway() == gateway) return record.attachment();
  }
  return pb::Attachment::default_instance();
}

StatusOr<Mutation> PrepareAttach(const GlobalState& state,
                                 const pb::AdminRequest::AttachDisk& request,
                                 uint64_t attachment_id) {
  PETAL_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(state, GetDiskName(request.name())));
  const std::string& gateway = request.gateway();
  if (!state.gateways.contains(gateway)) {
    PETAL_RETURN_IF_ERROR(ValidateName("gateway", gateway));
    return absl::NotFoundError(fmt::format(
        "unknown gateway \"{}\"; start it first, or see `petal status` for the gateways", gateway));
  }
  pb::DiskRecord record = disk->record;
  PETAL_ASSIGN_OR_RETURN(const Attachments attachments,
                         GetAttachments(*disk, record, request.name()));
  Names& gateways = *attachments.gateways;
  if (!attachments.is_snapshot) {
    PETAL_RETURN_IF_ERROR(request.is_for_restore() ? CheckRestoreGateway(*disk, gateway)
                                                   : CheckNoRestore(*disk));
  }
  const bool is_new = !Contains(gateways, gateway);
  if (!is_new && attachment_id != 0) {
    PETAL_RETURN_IF_ERROR(CheckSameOptions(GetAttachment(*attachments.records, gateway), request));
  }
  if (request.force() && !attachments.is_snapshot) gateways.Clear();
  if (Contains(gateways, gateway)) return Mutation();
  if (!gateways.empty() && !attachments.is_snapshot && !request.shared()) {
    return MakeInUseError(
        fmt::format("disk \"{}\" is already attached to {}; detach it, or use --shared for a live "
                    "migration or --force to fence that gateway",
                    request.name(), gateways.Get(0)));
  }
  gateways.Add(std::string(gateway));
  attachments.RemoveDetachedRecords();
  if (is_new && attachment_id != 0) {
    pb::AttachmentRecord& added = *attachments.records->Add();
    added.set_gateway(gateway);
    added.mutable_attachment()->set_id(attachment_id);
    added.mutable_attachment()->set_protocol(request.protocol());
    added.mutable_attachment()->set_uid(request.uid());
  }
  const bool takes_ownership = request.force()
                                   ? record.owner() != gateway || record.release_requested()
                                   : record.owner().empty() && gateways.size() == 1;
  if (!attachments.is_snapshot && takes_ownership) ChangeOwner(state, record, gateway);
  return ReplaceDisk(std::move(record));
}

StatusOr<Mutation> PrepareDetach(const GlobalState& state,
                                 const pb::AdminRequest::DetachDisk& request) {
  PETAL_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(state, GetDiskName(request.name())));
  PETAL_RETURN_IF_ERROR(ValidateName("gateway", request.gateway()));
  pb::DiskRecord record = disk->record;
  PETAL_ASSIGN_OR_RETURN(const Attachments attachments,
                         GetAttachments(*disk, record, request.name()));
  Names& gateways = *attachments.gateways;
  const auto attachment = std::find(gateways.begin(), gateways.end(), request.gateway());
  if (attachment == gateways.end()) {
    return absl::NotFoundError(
        fmt::format("\"{}\" is not attached to {}; `petal disk show {}` lists its attachments",
                    request.name(), request.gateway(), record.name()));
  }
  gateways.erase(attachment);
  attachments.RemoveDetachedRecords();
  if (!attachments.is_snapshot) {
    if (record.owner() == request.gateway()) record.set_release_requested(true);
    if (record.successor() == request.gateway()) record.clear_successor();
  }
  return ReplaceDisk(std::move(record));
}

Status CheckNoAttachments(const std::string& name, const Names& gateways) {
  if (gateways.empty()) return absl::OkStatus();
  return MakeInUseError(
      fmt::format("\"{0}\" is attached to {1}, whose guest or export would see its data change; "
                  "run `petal disk detach {0} --gateway {1}` first",
                  name, gateways.Get(0)));
}

StatusOr<Mutation> PrepareRecovery(const GlobalState& state,
                                   const pb::AdminRequest::RecoverDisk& request) {
  PETAL_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(state, request.name()));
  pb::DiskRecord record = disk->record;
  PETAL_RETURN_IF_ERROR(CheckNoAttachments(record.name(), record.attachments()));
  ChangeOwner(state, record, "");
  record.set_recovery_generation(record.generation());
  // The remaining replicas may lack what a flatten has copied.
  record.clear_flatten();
  if (HasLostParent(state, *disk)) record.clear_parent();
  return Mutation([record](GlobalState& target) {
    target.PutDisk(record);
    ForgetDigests(target, record.id());
    RestartFlattensOfDescendants(target, record.id());
    target.AddEvent(fmt::format("an operator accepted data loss on disk {}", record.name()));
  });
}

StatusOr<Mutation> PrepareRevocation(const GlobalState& state, const pb::Command::Revoke& command) {
  const DiskState* disk = state.FindDisk(command.disk());
  if (disk == nullptr || disk->record.generation() != command.generation()) {
    return absl::AbortedError("the owner has changed");
  }
  pb::DiskRecord record = disk->record;
  ChangeOwner(state, record, disk->record.successor());
  return ReplaceDisk(std::move(record));
}

StatusOr<Mutation> PrepareOwnerCommand(const GlobalState& state,
                                       const pb::Command::Owner& command) {
  const pb::OwnerRequest& request = command.request();
  const DiskState* disk = state.FindDisk(request.disk());
  if (disk == nullptr) return absl::NotFoundError("the disk was deleted");
  pb::DiskRecord record = disk->record;
  const bool is_owner =
      record.owner_instance() == command.instance() && record.generation() == request.generation();

  if (request.action() == pb::OwnerRequest::RELEASE) {
    const bool was_owner = record.previous_instance() == command.instance() &&
                           record.previous_generation() == request.generation();
    if (!is_owner && !was_owner) return Mutation();
    if (is_owner) ChangeOwner(state, record, disk->record.successor());
    return Mutation([record, generation = request.generation()](GlobalState& target) {
      EndLease(target, record.id(), generation);
      target.PutDisk(record);
    });
  }
  if (request.action() == pb::OwnerRequest::ADVANCE_FLATTEN ||
      request.action() == pb::OwnerRequest::UNLINK_PARENT) {
    return is_owner ? PrepareFlattenStep(state, *disk, request) : Mutation();
  }
  if (request.action() == pb::OwnerRequest::COMMIT_SNAPSHOT ||
      request.action() == pb::OwnerRequest::REPORT_HELD_WRITES ||
      request.action() == pb::OwnerRequest::ABORT_SNAPSHOT) {
    if (!is_owner || !disk->HasPendingSnapshot() || record.head_layer() != request.head_layer()) {
      return Mutation();
    }
    return PrepareCutStep(state, *disk, request.action());
  }
  if (!Contains(record.attachments(), command.gateway()) ||
      state.gateways.at(command.gateway()).instance() != command.instance()) {
    return absl::PermissionDeniedError("the disk is not attached to this gateway");
  }
  if (record.owner() == command.gateway() || !record.successor().empty()) return Mutation();
  if (record.owner().empty()) {
    ChangeOwner(state, record, command.gateway());
  } else {
    record.set_release_requested(true);
    record.set_successor(command.gateway());
  }
  return ReplaceDisk(std::move(record));
}

}  // namespace petal
