#include "metadata/commands/commands.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "metadata/commands/changed_disks.h"
#include "metadata/commands/clone_commands.h"
#include "metadata/commands/conflict_commands.h"
#include "metadata/commands/credential_commands.h"
#include "metadata/commands/device_commands.h"
#include "metadata/commands/disk_commands.h"
#include "metadata/commands/membership_commands.h"
#include "metadata/commands/ownership_commands.h"
#include "metadata/commands/restore_commands.h"
#include "metadata/commands/snapshot_group_commands.h"
#include "protocol/conversions.h"
#include "protocol/required_feature.h"

namespace petal {
namespace {

constexpr size_t kMaxNameLength = 63;

// An expelled store that only the owner reaches is used again if it holds the only copy.
void EndFences(GlobalState& state, const SegmentConfig& old_config, const SegmentConfig& config) {
  for (const ReplicaEntry& old_entry : old_config.replicas) {
    const ReplicaEntry* entry = config.FindReplica(old_entry.store);
    if (old_entry.IsInWriteSet() || entry == nullptr || !entry->IsCurrent()) continue;
    pb::StoreRecord& record = state.stores.at(entry->store).record;
    if (!record.is_fenced()) continue;
    record.set_is_fenced(false);
    state.AddEvent(fmt::format("device {} of {} serves again after its expulsion", record.label(),
                               state.GetServerOf(entry->store).name()));
  }
}

void RaiseWatermark(GlobalState& state, const pb::SegmentWatermark& watermark) {
  const SegmentId id = Decode(watermark.segment());
  const Version version = Decode(watermark.version());
  const SegmentRecord* segment = state.FindSegment(id);
  if (segment == nullptr || !segment->IsWatermarkRaisedBy(version, watermark.is_final())) return;
  SegmentRecord& record = state.disks.at(id.disk).segments[id.index];
  record.watermark = version.sequence;
  record.is_watermark_final = watermark.is_final();
}

// A watermark may be recorded after the leader has chosen `config`.
bool OmitsAcknowledgedWrites(const SegmentRecord& segment, const SegmentConfig& config) {
  return segment.watermark != 0 && config.generation != segment.config.generation &&
         config.generation != config.reset_generation && config.base < segment.GetWatermark();
}

// The config may belong to an earlier generation. Its view then names no owner, and admits no
// write.
bool AddReturnedReplica(GlobalState& state, SegmentId id, StoreId store) {
  // Gateways accept configs of up to 32 replicas, and a recovery adds a few.
  constexpr size_t kMaxListedReplicaCount = 24;
  const SegmentRecord* segment = state.FindSegment(id);
  if (segment == nullptr || !state.stores.contains(store) ||
      segment->config.replicas.size() >= kMaxListedReplicaCount ||
      segment->config.FindReplica(store) != nullptr) {
    return false;
  }
  SegmentConfig config = segment->config;
  config.replicas.push_back({.store = store, .state = ReplicaState::kReturned});
  state.ActivateSegment(id, std::move(config));
  return true;
}

bool ApplySegmentChange(GlobalState& state, const pb::Command::SegmentChange& change) {
  const SegmentId id = Decode(change.segment());
  if (change.returned_store() != 0) return AddReturnedReplica(state, id, change.returned_store());
  const SegmentRecord* segment = state.FindSegment(id);
  if (segment == nullptr || segment->config.epoch != change.expected_epoch() ||
      segment->proposal != change.expected_proposal() || segment->config.epoch == state.epoch) {
    return false;
  }
  DiskState& disk = state.disks.at(id.disk);
  if (!change.has_config()) {
    disk.segments[id.index].proposal = state.epoch;
    return true;
  }
  SegmentConfig config = Decode(change.config());
  if (OmitsAcknowledgedWrites(*segment, config)) return false;
  // See PlanTailMember. The view of such a config names no owner, and admits no write.
  const bool precedes_takeover = state.feature_level >= kFeatureLevelV07 &&
                                 segment->proposal != 0 &&
                                 config.generation == segment->config.generation;
  if ((config.generation != disk.record.generation() && !precedes_takeover) ||
      !config.HasOtherCurrentReplica(0))
    return false;
  for (const ReplicaEntry& entry : config.replicas) {
    // A state that rests on what a store reported does not outlive that store's boot.
    const auto boot = state.store_boots.find(entry.store);
    const ReplicaEntry* old_entry = segment->config.FindReplica(entry.store);
    const bool is_new_claim = entry.IsInWriteSet() && (old_entry == nullptr || *old_entry != entry);
    if (boot == state.store_boots.end() ||
        (is_new_claim && boot->second.incarnation != entry.incarnation)) {
      return false;
    }
  }
  EndFences(state, segment->config, config);
  state.ActivateSegment(id, std::move(config));
  return true;
}

StatusOr<Mutation> PrepareCommand(const GlobalState& state, const pb::Command& command) {
  switch (command.action_case()) {
    case pb::Command::kRegisterStores:
      return PrepareStoreRegistration(state, command.register_stores());
    case pb::Command::kRegisterGateway:
      return PrepareGatewayRegistration(state, command.register_gateway());
    case pb::Command::kAdmin:
      if (command.admin().request().has_create_disk() &&
          std::cmp_less(command.admin().slots_size(), kMinSlotCount)) {
        return absl::InvalidArgumentError("the new disk has no placement");
      }
      return PrepareAdminCommand(state, command.admin());
    case pb::Command::kOwner:
      return PrepareOwnerCommand(state, command.owner());
    case pb::Command::kRevoke:
      return PrepareRevocation(state, command.revoke());
    case pb::Command::kForgetGateway:
      return Mutation([&](GlobalState& target) {
        if (!target.gateway_disks[command.forget_gateway()].empty()) return;
        target.gateway_disks.erase(command.forget_gateway());
        target.gateways.erase(command.forget_gateway());
      });
    case pb::Command::kPlacement:
      return PreparePlacementChange(state, command.placement());
    case pb::Command::kReplicaCheck:
      return PrepareReplicaCheck(state, command.replica_check());
    case pb::Command::kSetExpelled:
      return Mutation([&](GlobalState& target) { SetExpelled(target, command.set_expelled()); });
    case pb::Command::kCounters:
      return Mutation([&](GlobalState& target) { RecordCounters(target, command.counters()); });
    case pb::Command::kFailureHistories:
      return Mutation([&](GlobalState& target) {
        RecordFailureHistories(target, command.failure_histories());
      });
    case pb::Command::kAbortSnapshots:
      return Mutation(
          [&](GlobalState& target) { AbortSnapshots(target, command.abort_snapshots()); });
    case pb::Command::kMaxReadLeaseNs:
      return Mutation([&](GlobalState& target) {
        target.max_read_lease = Duration(command.max_read_lease_ns());
      });
    case pb::Command::kRaiseFeatureLevel:
      if (command.raise_feature_level() > kMaxFeatureLevel) {
        return absl::InvalidArgumentError("unknown feature level");
      }
      return Mutation([&](GlobalState& target) {
        const FeatureLevel old_level = target.feature_level;
        target.feature_level = std::max(old_level, command.raise_feature_level());
        if (old_level >= kFeatureLevelV07) return;
        // An earlier recovery has kept their positions.
        for (const auto& [id, disk] : target.disks) {
          if (!disk.record.has_parent()) RestartFlattensOfDescendants(target, id);
        }
      });
    default:
      return Mutation();
  }
}

StatusOr<Mutation> PrepareAdminAction(const GlobalState& state, const pb::Command::Admin& command) {
  const pb::AdminRequest& request = command.request();
  switch (request.action_case()) {
    case pb::AdminRequest::kCreateDisk:
      return PrepareCreateDisk(state, command);
    case pb::AdminRequest::kResizeDisk:
      return PrepareResizeDisk(state, request.resize_disk());
    case pb::AdminRequest::kLimitDisk:
      return PrepareLimitDisk(state, request.limit_disk());
    case pb::AdminRequest::kSetDisk:
      return PrepareSetDisk(state, request.set_disk());
    case pb::AdminRequest::kPublishDisk:
      return PreparePublishDisk(state, request.publish_disk());
    case pb::AdminRequest::kRenameDisk:
      if (request.rename_disk().name().find('@') != std::string::npos)
        return PrepareRenameSnapshot(state, request.rename_disk());
      return PrepareRenameDisk(state, request.rename_disk());
    case pb::AdminRequest::kFlattenDisk:
      return PrepareFlattenDisk(state, request.flatten_disk());
    case pb::AdminRequest::kDeleteDisk:
      return PrepareDeleteDisk(state, request.delete_disk());
    case pb::AdminRequest::kDeleteSnapshot:
      return PrepareDeleteSnapshot(state, request.delete_snapshot());
    case pb::AdminRequest::kBeginRestore:
      return PrepareBeginRestore(state, request.begin_restore(), request.idempotency_key());
    case pb::AdminRequest::kFinishRestore:
      return PrepareFinishRestore(state, request.finish_restore());
    case pb::AdminRequest::kSetSnapshotDigest:
      return PrepareSetSnapshotDigest(state, request.set_snapshot_digest());
    case pb::AdminRequest::kAttachDisk:
      return PrepareAttach(state, request.attach_disk(), command.attachment_id());
    case pb::AdminRequest::kDetachDisk:
      return PrepareDetach(state, request.detach_disk());
    case pb::AdminRequest::kRecoverDisk:
      if (command.gives_up_conflicts()) {
        return PrepareGiveUpConflicts(state, request.recover_disk().name());
      }
      return PrepareRecovery(state, request.recover_disk());
    case pb::AdminRequest::kDrainServer:
      return PrepareDrain(state, request.drain_server());
    case pb::AdminRequest::kDrainDevice:
      return PrepareDrainDevice(state, command);
    case pb::AdminRequest::kSetMaintenance:
      return PrepareSetMaintenance(state, command);
    case pb::AdminRequest::kTrustServers:
      return Mutation([&](GlobalState& target) { TrustStores(target, command); });
    case pb::AdminRequest::kRevokeCredentials:
      return PrepareRevokeCredentials(state, command);
    case pb::AdminRequest::kRemoveServer:
      return PrepareRemoveServer(state, request.remove_server());
    default:
      return absl::UnimplementedError("unknown request; upgrade the metadata servers");
  }
}

// Returns the key of the snapshot that a valid `request` deletes. It must outlive the snapshot, or
// a repetition would create another one.
std::optional<uint64_t> FindCreationKey(const GlobalState& state, const pb::AdminRequest& request) {
  if (!request.has_delete_snapshot() || state.feature_level < kFeatureLevelV07) return std::nullopt;
  const pb::AdminRequest::DeleteSnapshot& deletion = request.delete_snapshot();
  return state.FindDisk(deletion.disk())->FindSnapshot(deletion.snapshot())->idempotency_key();
}

// Returns 0 if the disk or snapshot of `request` is not attached to its gateway.
uint64_t FindAttachmentId(const GlobalState& state, const pb::AdminRequest::AttachDisk& request) {
  const DiskState* disk = state.FindDisk(GetDiskName(request.name()));
  if (disk == nullptr) return 0;
  const std::string& disk_name = disk->record.name();
  if (request.name() == disk_name)
    return GetAttachment(disk->record.attachment_records(), request.gateway()).id();
  const pb::SnapshotRecord* snapshot =
      disk->FindSnapshot(request.name().substr(disk_name.size() + 1));
  return snapshot == nullptr
             ? 0
             : GetAttachment(snapshot->attachment_records(), request.gateway()).id();
}

// Returns 0 unless `request` starts the drain of a server or of one of its devices.
ServerId FindDrainedServer(const GlobalState& state, const pb::AdminRequest& request) {
  if (request.drain_server().cancel() || request.drain_device().cancel()) return 0;
  const pb::ServerRecord* server = state.FindServer(
      request.has_drain_server() ? request.drain_server().name() : request.drain_device().name());
  return server == nullptr ? 0 : server->id();
}

// Runs `mutation`, and remembers the key of `command` with the changes that make up its effect.
void ApplyRequest(GlobalState& state, const pb::Command::Admin& command, const Mutation& mutation) {
  const pb::AdminRequest& request =
      command.has_finished_request() ? command.finished_request() : command.request();
  pb::RequestRecord record;
  record.set_epoch(state.epoch);
  const std::optional<uint64_t> creation_key = FindCreationKey(state, command.request());
  if (creation_key && !state.HasSeenKey(*creation_key)) {
    record.set_idempotency_key(*creation_key);
    state.RememberRequest(record);
  }
  record.set_idempotency_key(command.request().idempotency_key());
  if (command.request().has_delete_disk()) {
    pb::RequestRecord::DiskChange& change = *record.add_changes();
    change.set_disk(state.disk_ids.at(request.delete_disk().name()));
    change.set_epoch(state.epoch);
  }
  mutation(state);
  for (const std::string& name : ListChangedDisks(request)) {
    const DiskState* disk = state.FindDisk(name);
    if (disk == nullptr) continue;
    pb::RequestRecord::DiskChange& change = *record.add_changes();
    change.set_disk(disk->record.id());
    change.set_epoch(disk->record.epoch());
  }
  if (request.has_attach_disk()) {
    record.set_attachment_id(command.has_finished_request()
                                 ? command.attachment_id()
                                 : FindAttachmentId(state, request.attach_disk()));
  }
  record.set_drained_server(FindDrainedServer(state, request));
  // Every store records revocations.
  record.set_needs_backup(record.changes().empty() && !request.has_revoke_credentials());
  state.RememberRequest(std::move(record));
}

}  // namespace

pb::Command MakeAdminCommand(const pb::AdminRequest& request) {
  pb::Command command;
  *command.mutable_admin()->mutable_request() = request;
  return command;
}

StatusOr<Mutation> PrepareAdminCommand(const GlobalState& state,
                                       const pb::Command::Admin& command) {
  const uint64_t key = command.request().idempotency_key();
  // A snapshot carries its own key, because a retry must repeat one that was aborted.
  if (command.request().has_create_snapshot()) {
    return PrepareCreateSnapshot(state, command.request().create_snapshot(), key);
  }
  if (command.request().has_create_snapshot_group()) {
    return PrepareCreateSnapshotGroup(state, command.request().create_snapshot_group(), key);
  }
  if (state.HasSeenKey(key)) return Mutation();
  PETAL_ASSIGN_OR_RETURN(Mutation mutation, PrepareAdminAction(state, command));
  if (!mutation) return mutation;
  return Mutation([&command, mutation = std::move(mutation)](GlobalState& target) {
    ApplyRequest(target, command, mutation);
  });
}

pb::CommandResult ApplyCommand(GlobalState& state, const pb::Command& command) {
  state.BeginEpoch(command.term_id());
  state.command_time_ms = command.unix_time_ms();
  if (!command.is_unproven() || state.unproven_epoch == 0) {
    state.unproven_epoch = command.is_unproven() ? state.epoch : 0;
  }
  state.last_witness_store_id =
      std::max(state.last_witness_store_id, command.last_witness_store_id());
  pb::CommandResult result;
  result.set_epoch(state.epoch);
  const StatusOr<Mutation> mutation = PrepareCommand(state, command);
  if (!mutation.ok()) {
    *result.mutable_error() = Encode(mutation.status());
    return result;
  }
  for (const std::string& text : command.events()) state.AddEvent(text);
  for (const auto& watermark : command.watermarks()) RaiseWatermark(state, watermark);
  if (*mutation) (*mutation)(state);
  if (state.installation_id == 0 && state.feature_level >= kFeatureLevelV05) {
    state.installation_id = command.term_id() | 1;
  }
  if (state.view_key.empty()) state.view_key = command.register_stores().view_key();
  for (const pb::Command::SegmentChange& change : command.segment_changes().changes()) {
    result.add_is_applied(ApplySegmentChange(state, change));
  }
  return result;
}

Status RequireFeatureLevel(const GlobalState& state, FeatureLevel level, std::string_view feature) {
  return CheckFeatureLevel({level, feature}, state.feature_level);
}

Status ValidateName(const char* kind, const std::string& name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '_' ||
           character == '-';
  };
  if (!name.empty() && name.size() <= kMaxNameLength && absl::ascii_isalnum(name.front()) &&
      std::all_of(name.begin(), name.end(), is_allowed)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      fmt::format("invalid {} name {:?}; use 1 to {} letters, digits, '.', '_' or '-', starting "
                  "with a letter or digit",
                  kind, name.substr(0, 2 * kMaxNameLength), kMaxNameLength));
}

StatusOr<const DiskState*> GetDisk(const GlobalState& state, const std::string& name) {
  if (const DiskState* disk = state.FindDisk(name)) return disk;
  if (const size_t index = name.find('@');
      index != std::string::npos && state.FindDisk(name.substr(0, index)) != nullptr) {
    return absl::InvalidArgumentError(fmt::format(
        "this command takes the disk \"{}\", not a snapshot; see `petal snapshot --help`",
        name.substr(0, index)));
  }
  PETAL_RETURN_IF_ERROR(ValidateName("disk", name));
  return absl::NotFoundError(
      fmt::format("unknown disk \"{}\"; `petal disk list` shows the disks", name));
}

StatusOr<const pb::ServerRecord*> GetServer(const GlobalState& state, const std::string& name) {
  if (const pb::ServerRecord* server = state.FindServer(name)) return server;
  PETAL_RETURN_IF_ERROR(ValidateName("server", name));
  return absl::NotFoundError(
      fmt::format("unknown server \"{}\"; `petal server list` shows the servers", name));
}

}  // namespace petal
