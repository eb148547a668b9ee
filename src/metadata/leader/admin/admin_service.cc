#include "metadata/leader/admin/admin_service.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "metadata/commands/disk_commands.h"
#include "metadata/commands/membership_commands.h"
#include "metadata/commands/ownership_commands.h"
#include "metadata/commands/restore_commands.h"
#include "metadata/leader/admin/client_listing.h"
#include "metadata/leader/admin/removal_checks.h"
#include "metadata/leader/admin/request_keys.h"
#include "metadata/leader/admin/server_trust.h"
#include "metadata/leader/admin/snapshot_usage.h"
#include "metadata/leader/capacity/capacity_admission.h"
#include "metadata/leader/membership/replica_admission.h"
#include "metadata/leader/membership/revocation_guard.h"
#include "metadata/leader/sessions/node_queries.h"
#include "metadata/recovery/backup.h"
#include "protocol/error_codes.h"
#include "protocol/metadata_members.h"
#include "protocol/new_snapshots.h"
#include "protocol/required_feature.h"

namespace petal {
namespace {

constexpr Duration kPollInterval = 1ms;
// A gateway that has been silent for less than this may only be reconnecting.
constexpr Duration kGatewayReturnTimeout = 5s;
constexpr Duration kMaxWait = 500ms;
constexpr Duration kEndpointTimeout = 2s;
// Longer than a gateway needs to find a tunnel.
constexpr Duration kGatewayPingTimeout = 2s;

Status CheckFenced(const DiskState& disk) {
  if (disk.IsFenced()) return absl::OkStatus();
  return absl::UnavailableError("the previous owner is not yet fenced; check `petal status`");
}

// A QEMU that reconnects submits its unfinished writes, even if its VM has left. So the disk may
// have another writer only once that QEMU is fenced.
bool SharesVhostUserDisk(const GlobalState& state, const pb::AdminRequest::AttachDisk& request) {
  const DiskState* disk = state.FindDisk(request.name());
  if (!request.shared() || disk == nullptr) return false;
  return std::ranges::any_of(disk->record.attachment_records(), [&](const auto& other) {
    return other.gateway() != request.gateway() &&
           (request.protocol() == pb::Attachment::VHOST_USER ||
            other.attachment().protocol() == pb::Attachment::VHOST_USER);
  });
}

// A vhost-user attachment that 0.5.0 has shared acquires the disk once it is the only one left.
// Unless it is the owner already, its QEMU may hold writes that precede the owner's.
Status CheckRemainingAttachment(const GlobalState& state,
                                const pb::AdminRequest::DetachDisk& request) {
  const DiskState* disk = state.FindDisk(request.name());
  if (disk == nullptr || disk->record.attachments_size() != 2 ||
      std::ranges::count(disk->record.attachments(), request.gateway()) == 0)
    return absl::OkStatus();
  for (const pb::AttachmentRecord& other : disk->record.attachment_records()) {
    if (other.gateway() == request.gateway() || other.gateway() == disk->record.owner() ||
        other.attachment().protocol() != pb::Attachment::VHOST_USER)
      continue;
    return MakeInUseError(
        fmt::format("a QEMU on {0} may hold old vhost-user writes to {1}; detach the disk from {0} "
                    "first, or if "
                    "the VM runs there, use `petal disk attach {1} --gateway {0} --force`",
                    other.gateway(), request.name()));
  }
  return absl::OkStatus();
}

// Refuses the options of `request` that its gateway, which must exist, would not honour.
Status CheckAttachOptions(const GlobalState& state, const pb::AdminRequest::AttachDisk& request) {
  if (!pb::Attachment::Protocol_IsValid(request.protocol())) {
    return absl::InvalidArgumentError("unknown attachment protocol; upgrade the metadata servers");
  }
  if (SharesVhostUserDisk(state, request)) {
    return MakeInUseError(fmt::format(
        "disk {:?} cannot be --shared with vhost-user; detach it, or use --force", request.name()));
  }
  if (request.protocol() != pb::Attachment::NBD || request.uid() == 0) return absl::OkStatus();
  if (!state.gateways.at(request.gateway()).uri_template().starts_with("nbd+unix:")) {
    return absl::FailedPreconditionError(fmt::format(
        "--uid needs a unix socket, but the nbd_address of {} is not one", request.gateway()));
  }
  return absl::OkStatus();
}

// Fails unless the gateway of `session` answers now. A session outlives its path by seconds.
Task<Status> PingGateway(const GatewaySession& session) {
  const std::shared_ptr<Channel> channel = session.channel;
  const pb::Request ping = MakePing();
  const CallResult result = co_await channel->Call(ping, kGatewayPingTimeout);
  if (result.ok()) co_return absl::OkStatus();
  co_return absl::UnavailableError(
      fmt::format("gateway \"{}\" does not answer the leader, so the disk keeps its owner",
                  channel->GetPeer().name()));
}

// Fails if a command may have changed the disk since `old_record`. Gateways change the epoch of a
// shared disk at every handover, so only its attachments are compared.
Status CheckRecordUnchanged(const pb::DiskRecord& old_record, const pb::DiskRecord& record) {
  const auto get_id = [](const pb::AttachmentRecord& entry) { return entry.attachment().id(); };
  const bool has_same_shared_attachments =
      record.attachments_size() > 1 &&
      std::ranges::equal(old_record.attachments(), record.attachments()) &&
      std::ranges::equal(old_record.attachment_records(), record.attachment_records(), {}, get_id,
                         get_id);
  if (record.epoch() == old_record.epoch() || has_same_shared_attachments) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("disk \"{}\" changed while the leader waited for the gateway", record.name()));
}

// Sets the URI and the endpoint in `response`, for the export `name` of the gateway of `session`.
Task<Status> FetchEndpoint(const GatewaySession* session, std::string name,
                           pb::AdminResponse& response) {
  if (session == nullptr) co_return absl::UnavailableError("the gateway has disconnected");
  const std::shared_ptr<Channel> channel = session->channel;
  pb::Request request;
  request.set_get_endpoint(name);
  const CallResult result = co_await channel->Call(request, kEndpointTimeout);
  if (!result.ok()) {
    if (channel->IsOpen() && absl::IsFailedPrecondition(result.status())) co_return result.status();
    co_return absl::UnavailableError("the gateway has not reported the attachment's endpoint");
  }
  const auto is_uri_character = [](char character) { return absl::ascii_isgraph(character); };
  if (!std::ranges::all_of(result->endpoint().uri(), is_uri_character)) {
    co_return absl::InternalError("the gateway reported an invalid URI");
  }
  *response.mutable_endpoint() = result->endpoint();
  response.set_uri(result->endpoint().uri());
  co_return absl::OkStatus();
}

// Also those that have been renamed, or whose disks have.
size_t CountFinishedSnapshots(const GlobalState& state, uint64_t key) {
  size_t count = 0;
  for (const auto& [id, disk] : state.disks) {
    count += std::ranges::count_if(disk.record.snapshots(), [&](const auto& snapshot) {
      return snapshot.idempotency_key() == key && !snapshot.is_pending();
    });
  }
  return count;
}

// Returns whether `request` creates snapshots, and each of them exists.
bool HasAllSnapshots(const GlobalState& state, const pb::AdminRequest& request) {
  const size_t count = ListNewSnapshots(request).size();
  return count != 0 && CountFinishedSnapshots(state, request.idempotency_key()) == count;
}

// A group finishes in one command, but a metadata recovery takes each disk's record separately.
Status CheckGroupIsWhole(const GlobalState& state, const pb::AdminRequest& request) {
  const size_t member_count = request.create_snapshot_group().members_size();
  if (member_count == 0 || state.HasSeenKey(request.idempotency_key())) return absl::OkStatus();
  const size_t count = CountFinishedSnapshots(state, request.idempotency_key());
  if (count == 0 || count >= member_count) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("only {} of the {} snapshots of this request exist, as after a metadata "
                  "recovery; delete them, and create the group again",
                  count, member_count));
}

// Returns whether a request with a remembered key has nothing to wait for or to report.
bool IsCompleteOnceRemembered(const pb::AdminRequest& request) {
  return request.has_set_disk() || request.has_drain_server() || request.has_revoke_credentials() ||
         request.has_replace_metadata_server() || !ListNewSnapshots(request).empty();
}

}  // namespace

Task<CallResult> AdminService::HandleRequest(pb::AdminRequest request) {
  PETAL_CO_RETURN_IF_ERROR(co_await context_.log.ConfirmLeadership());
  PETAL_CO_RETURN_IF_ERROR(context_.log.GetHaltReason());
  PETAL_CO_RETURN_IF_ERROR(
      CheckFeatureLevel(GetRequiredFeature(request), context_.state.feature_level));
  if (Status status = CheckNotUndone(context_.state, request);
      !status.ok() && !HasAllSnapshots(context_.state, request)) {
    co_return status;
  }
  PETAL_CO_RETURN_IF_ERROR(CheckGroupIsWhole(context_.state, request));
  if (request.has_get_status()) co_await reporter_.CountSegments();
  pb::Response response;
  Status status = AnswerQuery(request, *response.mutable_admin());
  if (absl::IsUnimplemented(status)) {
    Task<Status> change = IsRepeatable(context_.state, request)
                              ? DispatchOnce(request, *response.mutable_admin())
                              : Dispatch(request, *response.mutable_admin());
    status = co_await change;
  }
  if (!status.ok()) co_return status;
  PETAL_CO_RETURN_IF_ERROR(CheckSameAttachment(context_.state, request, response.admin()));
  if (request.show_disk().lists_clients()) {
    pb::DiskInfo& disk = *response.mutable_admin()->mutable_disks(0);
    co_await AddExportClients(gateways_, disk);
  }
  if (request.show_disk().measures_snapshots()) {
    pb::DiskInfo& disk = *response.mutable_admin()->mutable_disks(0);
    co_await AddSnapshotUsage(context_.state, monitor_, servers_, disk);
  }
  co_return response;
}

Status AdminService::AnswerQuery(const pb::AdminRequest& request,
                                 pb::AdminResponse& response) const {
  const GlobalState& state = context_.state;
  if (request.has_get_status()) {
    *response.mutable_status() = reporter_.DescribeCluster();
  } else if (request.has_list_disks()) {
    reporter_.ListDisks(response);
  } else if (request.has_show_disk()) {
    PETAL_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(state, request.show_disk().name()));
    *response.add_disks() = reporter_.DescribeDisk(*disk, true);
    reporter_.CompleteDisks(response);
  } else if (request.has_list_servers()) {
    for (const auto& [id, server] : state.servers)
      *response.add_servers() = reporter_.DescribeServer(server);
  } else if (request.has_list_revocations()) {
    response.mutable_revoked_serials()->Add(state.revoked_serials.begin(),
                                            state.revoked_serials.end());
  } else if (request.has_get_backup()) {
    response.set_backup(EncodeBackup(state, context_.node.cluster.cluster_id, context_.workers));
  } else if (request.has_list_events()) {
    response.mutable_events()->Add(state.events.begin(), state.events.end());
  } else {
    return absl::UnimplementedError("not a query");
  }
  return absl::OkStatus();
}

Task<Status> AdminService::DispatchOnce(const pb::AdminRequest& request,
                                        pb::AdminResponse& response) {
  const GlobalState& state = context_.state;
  const uint64_t key = request.idempotency_key();
  response.set_is_repetition(state.HasSeenKey(key) || (!ListNewSnapshots(request).empty() &&
                                                       CountFinishedSnapshots(state, key) != 0));
  if (!response.is_repetition()) {
    if (request.has_replace_metadata_server())
      PETAL_CO_RETURN_IF_ERROR(co_await AdmitReplacement(request));
    PETAL_CO_RETURN_IF_ERROR(co_await Dispatch(request, response));
    co_return co_await RememberKey(context_, key, request, response.endpoint().attachment().id());
  }
  if (IsCompleteOnceRemembered(request)) co_return absl::OkStatus();
  Status status;
  if (request.has_add_device()) {
    status = DescribeServer(request.add_device().name(), response);
  } else {
    status = co_await Dispatch(request, response);
  }
  // An attachment that has ended has no URI to report.
  if (!absl::IsNotFound(status) || request.has_attach_disk()) co_return status;
  response.set_is_object_gone(true);
  co_return absl::OkStatus();
}

// The replacement is no command of the state machine, and can end this leadership.
Task<Status> AdminService::AdmitReplacement(const pb::AdminRequest& request) {
  const uint64_t start_key = GetStartKey(request);
  if (context_.state.HasSeenKey(start_key)) co_return absl::OkStatus();
  PETAL_CO_RETURN_IF_ERROR(CheckIsMetadataServer(reporter_.DescribeCluster(),
                                                 request.replace_metadata_server().old_address()));
  co_return co_await RememberKey(context_, start_key, request);
}

Task<Status> AdminService::Dispatch(const pb::AdminRequest& request, pb::AdminResponse& response) {
  if (request.has_create_disk()) co_return co_await CreateDisk(request, response);
  if (request.has_resize_disk()) {
    co_return co_await CommitToGateways(request, request.resize_disk().name());
  }
  if (request.has_limit_disk()) co_return co_await LimitDisk(request, response);
  if (request.has_attach_disk()) co_return co_await Attach(request, response);
  if (request.has_detach_disk()) co_return co_await Detach(request);
  if (request.has_detach_unused_disk()) co_return co_await DetachIfUnused(request);
  if (!ListNewSnapshots(request).empty()) co_return co_await CreateSnapshot(request);
  if (request.has_cancel_snapshot()) co_return co_await CancelSnapshot(request);
  if (request.has_recover_disk()) co_return co_await Recover(request);
  if (request.has_drain_server()) co_return co_await Drain(request);
  if (request.has_add_device()) {
    PETAL_CO_RETURN_IF_ERROR(co_await devices_.AddDevice(request.add_device()));
    co_return DescribeServer(request.add_device().name(), response);
  }
  if (request.has_drain_device()) {
    PETAL_CO_RETURN_IF_ERROR(co_await devices_.DrainDevice(request));
    co_return DescribeServer(request.drain_device().name(), response);
  }
  if (request.has_set_maintenance()) {
    PETAL_CO_RETURN_IF_ERROR(
        co_await membership_.GetMaintenance().HandleRequest(request, response));
    co_return DescribeServer(request.set_maintenance().name(), response);
  }
  if (!request.remove_server().device().empty()) co_return co_await devices_.RemoveDevice(request);
  if (request.has_remove_server()) co_return co_await RemoveServer(request);
  if (request.has_trust_servers())
    co_return co_await TrustStorageServers(context_, servers_, monitor_, request, response);
  if (request.has_measure_load()) {
    *response.mutable_load() = co_await MeasureLoad(servers_, gateways_, request.measure_load());
    co_return absl::OkStatus();
  }
  if (request.has_scrub_disk()) {
    PETAL_CO_ASSIGN_OR_RETURN(
        *response.mutable_scrub(),
        co_await ScrubDisk(context_.state, monitor_, servers_, request.scrub_disk()));
    co_return absl::OkStatus();
  }
  if (request.has_replace_metadata_server()) {
    co_return co_await ReplaceMetadataServer(request.replace_metadata_server());
  }
  Semaphore::Permit lock;
  if (request.has_revoke_credentials()) {
    lock = co_await revocation_lock_.Acquire();
    if (!request.revoke_credentials().force())
      PETAL_CO_RETURN_IF_ERROR(monitor_.CheckKnowsAllStores());
    PETAL_CO_RETURN_IF_ERROR(
        co_await CheckRevocation(context_, servers_, request.revoke_credentials()));
  }
  if (request.has_set_disk()) {
    lock = co_await membership_.GetPlacementLock().Acquire();
    PETAL_CO_RETURN_IF_ERROR(AdmitConversion(context_, monitor_, request.set_disk()));
  }
  if (request.has_delete_disk()) lock = co_await membership_.GetPlacementLock().Acquire();
  co_return co_await Commit(request);
}

Task<Status> AdminService::ReplaceMetadataServer(
    const pb::AdminRequest::ReplaceMetadataServer& request) {
  // This server may stop leading at the replacement, and be the only one that a node knows.
  const auto joining = context_.joining_addresses.insert(request.new_address());
  co_await DeliverGatewayUpdates(gateways_);
  Future<Status> replaced(context_.node.loop);
  context_.log.GetLog().ReplaceMember(request.old_address(), request.new_address(),
                                      replaced.GetSetter());
  const Status status = co_await replaced;
  context_.joining_addresses.erase(joining);
  if (absl::IsDeadlineExceeded(status)) {
    PETAL_CO_RETURN_IF_ERROR(feature_gate_.CheckMember(request.new_address()));
  }
  PETAL_CO_RETURN_IF_ERROR(status);
  servers_.UpdateAllSessions();
  gateways_.UpdateAllSessions();
  context_.log.AddRecurringEvent(fmt::format("an operator replaced metadata server {} by {}",
                                             request.old_address(), request.new_address()));
  co_return absl::OkStatus();
}

Task<Status> AdminService::Commit(const pb::AdminRequest& request) {
  pb::Command command = MakeAdminCommand(request);
  if (request.has_revoke_credentials()) {
    command.mutable_admin()->set_view_key(ViewSigner::GenerateKey(context_.node.loop));
  }
  if (request.has_attach_disk()) {
    command.mutable_admin()->set_attachment_id(context_.node.loop.GetSecretRandom() | 1);
  }
  PETAL_CO_ASSIGN_OR_RETURN(const Mutation mutation,
                            PrepareAdminCommand(context_.state, command.admin()));
  if (!mutation) co_return absl::OkStatus();
  for (const pb::AdminRequest::CreateSnapshot& create : ListNewSnapshots(request)) {
    const DiskState& disk = *context_.state.FindDisk(create.disk());
    PETAL_CO_RETURN_IF_ERROR(AdmitSnapshot(context_.state, disk));
  }
  if (request.has_begin_restore()) {
    const DiskState& disk = *context_.state.FindDisk(request.begin_restore().disk());
    if (!disk.record.has_restore()) PETAL_CO_RETURN_IF_ERROR(AdmitSnapshot(context_.state, disk));
    // Only a command that has ended is taken over.
    if (gateways_.IsConnected(disk.record.restore().gateway(), disk.record.id()))
      PETAL_CO_RETURN_IF_ERROR(CheckNoRestore(disk));
  }
  // Otherwise a repeated detach would find no disk, and so no owner to wait for.
  if (const DiskState* disk = context_.state.FindDisk(request.rename_disk().name())) {
    PETAL_CO_RETURN_IF_ERROR(CheckReleased(disk->record));
    PETAL_CO_RETURN_IF_ERROR(CheckFenced(*disk));
  }
  // The check is not in the replicated command, so that earlier releases do not diverge.
  if (request.has_publish_disk()) {
    const DiskState& disk = *context_.state.FindDisk(request.publish_disk().temporary_name());
    if (disk.record.recovery_generation() != 0) {
      co_return absl::FailedPreconditionError(fmt::format(
          "`disk recover` may have dropped data of {}; repeat the import", disk.record.name()));
    }
  }
  co_return co_await context_.log.Commit(std::move(command));
}

Task<Status> AdminService::WaitForDisk(std::string name,
                                       std::function<Status(const DiskState&)> check) {
  const Time deadline = context_.GetTime() + kMaxWait;
  for (Duration delay = kPollInterval;; delay += delay / 8) {
    PETAL_CO_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(context_.state, name));
    Status status = check(*disk);
    if (!absl::IsUnavailable(status) || context_.GetTime() > deadline) co_return status;
    co_await Sleep(context_.node.loop, delay);
  }
}

Task<Status> AdminService::CreateDisk(const pb::AdminRequest& request,
                                      pb::AdminResponse& response) {
  const GlobalState& state = context_.state;
  PETAL_CO_RETURN_IF_ERROR(co_await creator_.CreateDisk(MakeAdminCommand(request)));
  PETAL_CO_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(state, request.create_disk().name()));
  *response.add_disks() = reporter_.DescribeDisk(*disk, false);
  co_return absl::OkStatus();
}

Task<Status> AdminService::CommitToGateways(const pb::AdminRequest& request,
                                            const std::string& name) {
  PETAL_CO_RETURN_IF_ERROR(co_await Commit(request));
  PETAL_CO_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(context_.state, name));
  const auto check = [this, epoch = disk->record.epoch()](const DiskState& present) {
    const DiskId id = present.record.id();
    for (const std::string& gateway : present.ListGateways()) {
      if (gateways_.IsConnected(gateway, id)
              ? gateways_.FindSession(gateway, id)->applied_epoch < epoch
              : gateways_.GetSilence(gateway, id) < kGatewayReturnTimeout) {
        return absl::UnavailableError(
            fmt::format("gateway \"{}\" has not confirmed the change", gateway));
      }
    }
    return absl::OkStatus();
  };
  co_return co_await WaitForDisk(name, check);
}

Task<Status> AdminService::LimitDisk(const pb::AdminRequest& request, pb::AdminResponse& response) {
  PETAL_CO_RETURN_IF_ERROR(co_await CommitToGateways(request, request.limit_disk().name()));
  PETAL_CO_ASSIGN_OR_RETURN(const DiskState* disk,
                            GetDisk(context_.state, request.limit_disk().name()));
  *response.mutable_limits() = disk->record.limits();
  co_return absl::OkStatus();
}

Status AdminService::CheckGatewayConnected(const std::string& gateway, DiskId disk) {
  if (gateways_.IsConnected(gateway, disk)) return absl::OkStatus();
  return absl::UnavailableError(fmt::format(
      "gateway \"{}\" is not connected; start it, or detach the disk from it", gateway));
}

Task<Status> AdminService::Attach(const pb::AdminRequest& request, pb::AdminResponse& response) {
  const GlobalState& state = context_.state;
  const pb::AdminRequest::AttachDisk& attach = request.attach_disk();
  const std::string disk_name = GetDiskName(attach.name());
  PETAL_CO_RETURN_IF_ERROR(PrepareAdminCommand(state, MakeAdminCommand(request).admin()).status());
  PETAL_CO_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(state, disk_name));
  PETAL_CO_RETURN_IF_ERROR(CheckGatewayConnected(attach.gateway(), disk->record.id()));
  PETAL_CO_RETURN_IF_ERROR(CheckAttachOptions(state, attach));
  const std::string& owner = disk->record.owner();
  if (attach.force() && !owner.empty() && owner != attach.gateway()) {
    const GatewaySession& successor = *gateways_.FindSession(attach.gateway(), disk->record.id());
    const pb::DiskRecord old_record = disk->record;
    PETAL_CO_RETURN_IF_ERROR(co_await PingGateway(successor));
    // The client may have abandoned this request during the ping, and sent a later command.
    PETAL_CO_ASSIGN_OR_RETURN(disk, GetDisk(state, disk_name));
    PETAL_CO_RETURN_IF_ERROR(CheckRecordUnchanged(old_record, disk->record));
  }
  PETAL_CO_RETURN_IF_ERROR(co_await Commit(request));

  PETAL_CO_ASSIGN_OR_RETURN(disk, GetDisk(state, disk_name));
  const Epoch attach_epoch = disk->record.epoch();
  const auto check = [&](const DiskState& present) {
    const GatewaySession* session = gateways_.FindSession(attach.gateway(), present.record.id());
    if (!present.ListGateways().contains(attach.gateway())) {
      return absl::FailedPreconditionError(
          "another command has detached the disk; attach it again");
    }
    if (session == nullptr || session->applied_epoch < attach_epoch) {
      return absl::UnavailableError(
          fmt::format("gateway \"{}\" has not confirmed the attachment", attach.gateway()));
    }
    if (attach.force()) PETAL_RETURN_IF_ERROR(CheckFenced(present));
    // After the handover, the disk serves without the metadata servers.
    if (attach.name() == disk_name && present.record.owner() == attach.gateway() &&
        !present.IsHandedOver() && reporter_.IsAvailable(present)) {
      return absl::UnavailableError(
          "the disk is attached, but not yet handed over; check `petal status`");
    }
    return absl::OkStatus();
  };
  PETAL_CO_RETURN_IF_ERROR(co_await WaitForDisk(disk_name, check));
  PETAL_CO_ASSIGN_OR_RETURN(disk, GetDisk(state, disk_name));
  GatewaySession* session = gateways_.FindSession(attach.gateway(), disk->record.id());
  if (session != nullptr) gateways_.FlushUpdate(*session, state.epoch);
  co_return co_await FetchEndpoint(session, attach.name(), response);
}

Task<Status> AdminService::Detach(const pb::AdminRequest& request) {
  const pb::AdminRequest::DetachDisk& detach = request.detach_disk();
  if (!context_.state.HasSeenKey(request.idempotency_key()))
    PETAL_CO_RETURN_IF_ERROR(CheckRemainingAttachment(context_.state, detach));
  const Status status = co_await Commit(request);
  if (GetDiskName(detach.name()) != detach.name()) co_return status;
  // An earlier command may have removed the attachment and timed out, so NotFound waits too.
  if (!absl::IsNotFound(status)) PETAL_CO_RETURN_IF_ERROR(status);
  const auto check = [&](const DiskState& disk) {
    if (disk.record.owner() != detach.gateway() || !disk.record.release_requested()) {
      if (disk.IsFenced() || reporter_.IsAvailable(disk)) return CheckFenced(disk);
      return absl::UnavailableError(
          "the attachment is removed, but the previous owner is not yet fenced on the unavailable "
          "segments; start their servers, or if those are lost, continue with `petal disk "
          "recover`");
    }
    return absl::UnavailableError(
        fmt::format("gateway \"{}\" is still finishing its requests", detach.gateway()));
  };
  PETAL_CO_RETURN_IF_ERROR(co_await WaitForDisk(detach.name(), check));
  co_return status;
}

Task<Status> AdminService::DetachIfUnused(const pb::AdminRequest& conditional_request) {
  const GlobalState& state = context_.state;
  const pb::AdminRequest::DetachDisk& detach = conditional_request.detach_unused_disk();
  pb::AdminRequest request = conditional_request;
  *request.mutable_detach_disk() = detach;
  PETAL_CO_RETURN_IF_ERROR(RequireFeatureLevel(state, kFeatureLevelV06, "--if-unused"));
  const StatusOr<Mutation> mutation = PrepareAdminCommand(state, MakeAdminCommand(request).admin());
  if (!mutation.ok() || !*mutation) co_return co_await Detach(request);
  const DiskId disk = state.FindDisk(GetDiskName(detach.name()))->record.id();
  co_return co_await RunWithoutClients(context_, gateways_, disk, detach, Detach(request));
}

Task<Status> AdminService::CreateSnapshot(const pb::AdminRequest& request) {
  const std::vector<pb::AdminRequest::CreateSnapshot> members = ListNewSnapshots(request);
  for (const pb::AdminRequest::CreateSnapshot& member : members) {
    PETAL_CO_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(context_.state, member.disk()));
    if (disk->record.owner().empty() || disk->FindSnapshot(member.snapshot()) != nullptr) continue;
    PETAL_CO_RETURN_IF_ERROR(CheckNoRestore(*disk));
    PETAL_CO_RETURN_IF_ERROR(CheckGatewayConnected(disk->record.owner(), disk->record.id()));
    if (!reporter_.IsAvailable(*disk)) {
      co_return absl::UnavailableError("the disk has an unavailable segment; check `petal status`");
    }
  }
  PETAL_CO_RETURN_IF_ERROR(co_await Commit(request));
  // The members of a group finish together.
  const pb::AdminRequest::CreateSnapshot& create = members.front();
  const auto check = [&](const DiskState& present) {
    const pb::SnapshotRecord* snapshot = present.FindSnapshot(create.snapshot());
    if (snapshot == nullptr || snapshot->idempotency_key() != request.idempotency_key()) {
      return absl::AbortedError("an owner changed or was late during the snapshot; try again");
    }
    if (!snapshot->is_pending()) return absl::OkStatus();
    return absl::UnavailableError("the snapshot waits for earlier writes; check `petal status`");
  };
  co_return co_await WaitForDisk(create.disk(), check);
}

Task<Status> AdminService::CancelSnapshot(const pb::AdminRequest& request) {
  const pb::AdminRequest::CreateSnapshot& cancel = request.cancel_snapshot();
  // The creation may still wait for its commit, which this empty command follows.
  pb::Command barrier;
  barrier.mutable_abort_snapshots();
  PETAL_CO_RETURN_IF_ERROR(co_await context_.log.Commit(std::move(barrier)));
  while (true) {
    PETAL_CO_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(context_.state, cancel.disk()));
    const pb::SnapshotRecord* snapshot = disk->FindSnapshot(cancel.snapshot());
    if (snapshot == nullptr || snapshot->idempotency_key() != request.idempotency_key()) {
      co_return absl::CancelledError("the snapshot was not created");
    }
    if (!snapshot->is_pending()) co_return absl::OkStatus();
    pb::Command command;
    pb::Command::AbortSnapshots::Cut& cut = *command.mutable_abort_snapshots()->add_cuts();
    cut.set_disk(disk->record.id());
    cut.set_head_layer(disk->record.head_layer());
    PETAL_CO_RETURN_IF_ERROR(co_await context_.log.Commit(std::move(command)));
  }
}

Task<Status> AdminService::Recover(const pb::AdminRequest& request) {
  const std::string& name = request.recover_disk().name();
  const uint64_t key = request.idempotency_key();
  const auto& server_names = request.recover_disk().given_up_servers();
  const std::set<std::string> given_up_servers(server_names.begin(), server_names.end());
  bool gives_up_conflicts = false;
  const auto admit = [&](const DiskState& disk) {
    gives_up_conflicts = given_up_servers.empty() && recoverer_.GivesUpConflicts(disk, key);
    return gives_up_conflicts ? absl::OkStatus()
                              : recoverer_.AdmitCommand(disk, key, given_up_servers,
                                                        request.recover_disk().is_gateway_stopped(),
                                                        request.recover_disk().includes_clones());
  };
  PETAL_CO_RETURN_IF_ERROR(co_await WaitForDisk(name, admit));
  if (gives_up_conflicts) {
    pb::Command command = MakeAdminCommand(request);
    command.mutable_admin()->set_gives_up_conflicts(true);
    co_return co_await context_.log.Commit(std::move(command));
  }
  PETAL_CO_RETURN_IF_ERROR(co_await Commit(request));
  const auto advance = [&](const DiskState& disk) {
    return recoverer_.ContinueRecovery(disk, key);
  };
  PETAL_CO_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(context_.state, name));
  if (Status status = advance(*disk); !absl::IsUnavailable(status)) co_return status;
  PETAL_CO_RETURN_IF_ERROR(co_await recoverer_.ExpelLostHomes(name));
  co_return co_await WaitForDisk(name, advance);
}

Status AdminService::DescribeServer(const std::string& name, pb::AdminResponse& response) const {
  PETAL_ASSIGN_OR_RETURN(const pb::ServerRecord* server, GetServer(context_.state, name));
  *response.add_servers() = reporter_.DescribeServer(*server);
  return absl::OkStatus();
}

Task<Status> AdminService::Drain(const pb::AdminRequest& request) {
  const pb::AdminRequest::DrainServer& drain = request.drain_server();
  // The check must see every earlier drain.
  const Semaphore::Permit lock = co_await membership_.GetPlacementLock().Acquire();
  PETAL_CO_ASSIGN_OR_RETURN(const pb::ServerRecord* server,
                            GetServer(context_.state, drain.name()));
  if (!drain.cancel()) PETAL_CO_RETURN_IF_ERROR(AdmitDrain(context_, monitor_, *server));
  co_return co_await Commit(request);
}

Task<Status> AdminService::RemoveServer(const pb::AdminRequest& request) {
  const GlobalState& state = context_.state;
  const std::string& name = request.remove_server().name();
  const Semaphore::Permit lock = co_await membership_.GetPlacementLock().Acquire();
  Status status = co_await Commit(request);
  const pb::ServerRecord* server = state.FindServer(name);
  if (!absl::IsUnavailable(status) || server == nullptr) co_return status;

  std::vector<StoreId> stores;
  for (const StoreId store : state.server_stores.at(server->id())) {
    if (!monitor_.IsDown(store)) {
      if (server->is_draining()) continue;
      co_return absl::FailedPreconditionError(
          monitor_.IsUp(store)
              ? fmt::format("{0} is up and holds data; run `petal server drain {0}` first", name)
              : fmt::format("a new leader is still waiting for {}; try again shortly", name));
    }
    PETAL_CO_RETURN_IF_ERROR(
        AddExpulsionNote(state, store, CheckHoldsNoOnlyCopy(context_, monitor_, reporter_, store)));
    if (!state.stores.at(store).record.is_expelled()) stores.push_back(store);
  }
  const bool expels = !stores.empty() && !server->is_draining();
  const uint64_t start_key = IsRepeatable(state, request) ? GetStartKey(request) : 0;
  if (expels && start_key != 0 && state.HasSeenKey(start_key)) {
    co_return absl::FailedPreconditionError(fmt::format(
        "{} has been in use since this removal began, so its repetition does not expel it; to "
        "remove it, use a new --request-id",
        name));
  }
  for (const StoreId store : state.server_stores.at(server->id()))
    membership_.GetEarlyEvacuation().SkipDelayOfPeers(store);
  if (expels) {
    std::string event = fmt::format("an operator expelled {}", name);
    PETAL_CO_RETURN_IF_ERROR(
        co_await membership_.SetExpelled(stores, true, std::move(event), start_key));
  }
  if (start_key != 0) PETAL_CO_RETURN_IF_ERROR(co_await RememberKey(context_, start_key, request));
  co_return status;
}

}  // namespace petal
