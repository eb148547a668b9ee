#include "metadata/leader/leader.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/coverage.h"
#include "metadata/change_witness.h"
#include "metadata/commands/clone_commands.h"
#include "metadata/commands/commands.h"
#include "metadata/commands/conflict_commands.h"
#include "metadata/leader/admin/abandoned_copies.h"
#include "metadata/leader/admin/command_confirmation.h"
#include "metadata/leader/admin/request_keys.h"
#include "metadata/leader/membership/server_reachability.h"
#include "metadata/leader/membership/server_sample.h"
#include "metadata/leader/membership/stop_record.h"
#include "metadata/leader/reconfiguration/owner_watermarks.h"
#include "metadata/leader/reconfiguration/read_lease_record.h"
#include "protocol/authorization.h"
#include "protocol/conversions.h"
#include "protocol/new_snapshots.h"

namespace petal {
namespace {

constexpr Duration kTickInterval = 25ms;
constexpr Duration kCleanupInterval = 1s;
constexpr int kTicksPerDetection = 10;
// An owner that is asked to release a disk loses it after this much silence. With the wait for
// its lease and the commits in between, that must stay below the 5 s of docs/promises.md.
constexpr Duration kOwnerSilenceTimeout = 1750ms;
// A detached owner that cannot finish its requests loses the disk after this time.
constexpr Duration kDetachTimeout = 5s;

Task<> Respond(Task<CallResult> handler, Responder responder) {
  CallResult result = co_await handler;
  responder.Send(std::move(result));
}

}  // namespace

Leader::Leader(Node& node, ThreadPool& workers, GlobalState& state, paxos::ReplicatedLog& log,
               const MemberFeatureLevels& member_levels, std::function<int64_t()> get_unix_time_ms,
               const std::function<void(Channel&)>& disconnect)
    : observer_(state.observer),
      log_(node, log, state.feature_level, std::move(get_unix_time_ms)),
      context_{node, state, log_, workers},
      monitor_(context_,
               [this](StoreId store, bool affects_settled) {
                 reconciler_.MarkStore(store, affects_settled);
               }),
      reports_(context_, monitor_),
      servers_(context_, monitor_, disconnect),
      gateways_(context_, disconnect),
      feature_gate_(context_, member_levels, servers_, gateways_),
      detector_(context_, monitor_, servers_),
      reconciler_(context_, monitor_, servers_, gateways_, detector_),
      membership_(context_, monitor_, servers_, gateways_, reconciler_),
      problem_finder_(context_, monitor_, reports_, gateways_, membership_, feature_gate_, proof_),
      admin_(context_, monitor_, reports_, servers_, gateways_, reconciler_, membership_,
             problem_finder_) {
  observer_ = this;
  context_.request_backup = [this] { return backup_writer_.RequestBackup(); };
  for (const auto& [id, disk] : state.disks) {
    if (disk.record.release_requested() || HasFlattenOwner(disk.record))
      release_times_[id] = context_.GetTime();
  }
  tasks_.Spawn(RunTicks());
  tasks_.Spawn(RunCleanup());
  tasks_.Spawn(MaintainMaxReadLease(context_, gateways_));
}

Leader::~Leader() { observer_ = nullptr; }

Task<> Leader::RunTicks() {
  for (int tick = 0;; tick = (tick + 1) % kTicksPerDetection) {
    // The first round of probes also tells every storage server who leads.
    if (tick == 0) detector_.Tick();
    monitor_.Tick();
    reconciler_.Tick();
    RevokeOverdueOwners();
    co_await Sleep(context_.node.loop, kTickInterval);
  }
}

Task<> Leader::RunCleanup() {
  while (true) {
    co_await Sleep(context_.node.loop, kCleanupInterval);
    const Status removed = co_await RemoveAbandonedCopies(context_, gateways_, admin_);
    removed.IgnoreError();
    const Status status = co_await gateways_.ForgetUnusedGateways();
    status.IgnoreError();
  }
}

void Leader::OnSegmentActivated(SegmentId id, const SegmentConfig& old_config) {
  context_.space.RecordActivation(id, old_config);
  servers_.OnSegmentActivated(id, old_config);
  gateways_.OnSegmentActivated(id);
  reconciler_.MarkSegment(id);
}

void Leader::OnDiskChanged(const DiskState& disk, const std::set<std::string>& old_gateways) {
  servers_.OnDiskChanged(disk);
  gateways_.OnDiskChanged(disk, old_gateways);
  if (!disk.IsHandedOver()) reconciler_.MarkDisk(disk.record.id());
  if (disk.record.release_requested()) {
    // A delayed request must not wait longer for a silent owner.
    release_times_.try_emplace(disk.record.id(),
                               successors_.GetDelays()
                                   .FindDelayStart(disk.record, context_.GetTime())
                                   .value_or(context_.GetTime()));
  } else if (HasFlattenOwner(disk.record)) {
    release_times_[disk.record.id()] = context_.GetTime();
  } else {
    release_times_.erase(disk.record.id());
  }
}

void Leader::OnDiskDeleting(const DiskState& disk) {
  successors_.ForgetDisk(disk.record.id());
  servers_.OnDiskChanged(disk);
  reconciler_.MarkDisk(disk.record.id());
}

void Leader::OnHomesChanged(SegmentId id) {
  reconciler_.MarkSegment(id);
  // The ring of a converted disk may lack a third server or rack.
  membership_.RequestPlanning();
}

void Leader::OnStoreChanged(StoreId store) {
  servers_.OnStoreChanged(store);
  reconciler_.MarkStore(store);
  membership_.RequestPlanning();
}

void Leader::OnCredentialsRevoked() {
  servers_.UpdateAllSessions();
  gateways_.UpdateAllSessions();
}

void Leader::HandleRequest(Channel& channel, const pb::Request& request) {
  Responder responder(channel, request);
  if (!request.has_register_server() && !request.has_register_gateway() &&
      !request.has_subscribe()) {
    return DispatchRequest(channel, request, std::move(responder));
  }
  const auto encode = [this, &channel, is_subscription = request.has_subscribe(),
                       known_epoch = request.subscribe().known_epoch()] {
    if (!is_subscription) return;
    servers_.EncodeSubscription(channel, known_epoch);
    gateways_.EncodeSubscription(channel, known_epoch);
  };
  auto dispatch = [this, &channel, request, responder = std::move(responder)]() mutable {
    DispatchRequest(channel, request, std::move(responder));
  };
  context_.session_requests.SubmitJob({channel.shared_from_this(), encode, std::move(dispatch)});
}

void Leader::DispatchRequest(Channel& channel, const pb::Request& request, Responder responder) {
  if (const Status status = feature_gate_.CheckPeer(channel.GetPeer()); !status.ok()) {
    return responder.SendStatus(status);
  }
  const pb::Role role = channel.GetPeer().role();
  if (role == pb::ROLE_GATEWAY) return HandleGatewayRequest(channel, request, std::move(responder));
  if (role == pb::ROLE_ADMIN && request.has_admin()) {
    const Status status = CheckMayRequest(channel.GetPeerCredential(), request.admin());
    if (!status.ok()) return responder.SendStatus(status);
    tasks_.Spawn(Respond(HandleAdminRequest(channel.shared_from_this(), request.admin()),
                         std::move(responder)));
  } else if (role == pb::ROLE_STORAGE && request.has_register_server() &&
             request.register_server().name() == channel.GetPeer().name()) {
    tasks_.Spawn(Respond(RegisterServer(channel.shared_from_this(), request.register_server()),
                         std::move(responder)));
  } else if (request.has_subscribe()) {
    responder.SendStatus(servers_.Subscribe(channel));
  } else if (request.has_server_heartbeat()) {
    CallResult result = HandleServerHeartbeat(channel, request.server_heartbeat());
    if (!result.ok() || !request.server_heartbeat().has_stopped())
      return responder.Send(std::move(result));
    tasks_.Spawn(
        Respond(RecordServerStop(context_, request.server_heartbeat()), std::move(responder)));
  } else if (role == pb::ROLE_STORAGE && request.has_request_space()) {
    tasks_.Spawn(
        Respond(space_broker_.HandleRequest(request.request_space()), std::move(responder)));
  } else if (role == pb::ROLE_STORAGE && request.has_probe()) {
    pb::Response response;
    response.set_is_reachable(servers_.GetEndpoints().contains(request.probe().address()));
    responder.Send(std::move(response));
  } else {
    responder.SendStatus(absl::PermissionDeniedError("this credential does not allow the request"));
  }
}

Task<CallResult> Leader::HandleAdminRequest(std::shared_ptr<Channel> client,
                                            pb::AdminRequest request) {
  PETAL_CO_RETURN_IF_ERROR(feature_gate_.CheckAdminRequest(client->GetPeer(), request));
  if (request.has_trust_servers())
    PETAL_CO_RETURN_IF_ERROR(co_await proof_.TakeTrustedMembers(request));
  PETAL_CO_RETURN_IF_ERROR(proof_.AdmitRequest(request));
  std::vector<DiskId> snapshot_disks;
  for (const pb::AdminRequest::CreateSnapshot& create : ListNewSnapshots(request)) {
    if (const DiskState* disk = context_.state.FindDisk(create.disk())) {
      successors_.GetDelays().RecordSnapshotAttempt(disk->record, context_.GetTime());
      snapshot_disks.push_back(disk->record.id());
    }
  }
  CallResult result = pb::Response();
  if (!request.has_trust_servers() || !request.trust_servers().names().empty() ||
      IsRepeatable(context_.state, request)) {
    result =
        co_await ConfirmAdminRequest(context_, monitor_, servers_, backup_writer_,
                                     std::move(client), request, admin_.HandleRequest(request));
  }
  if (result.ok()) {
    for (const DiskId disk : snapshot_disks) successors_.GetDelays().RecordSnapshotSuccess(disk);
  }
  if (result.ok() && request.has_trust_servers()) proof_.AddNotices(*result->mutable_admin());
  // The quorum that confirmed the leadership may have included a member that has just started.
  PETAL_CO_RETURN_IF_ERROR(proof_.AdmitRequest(request));
  co_return result;
}

void Leader::HandleClosedChannel(Channel& channel) {
  if (const GatewaySession* session = gateways_.FindSession(channel)) gateways_.Close(*session);
  if (const ServerSession* session = servers_.FindSession(channel)) {
    const std::string address = session->address;
    servers_.Close(address);
    detector_.Suspect(address);
  }
}

Task<CallResult> Leader::RegisterServer(std::shared_ptr<Channel> channel,
                                        pb::RegisterServer request) {
  const std::string name = request.name();
  CallResult result = co_await servers_.Register(std::move(channel), std::move(request));
  if (result.ok()) last_servers_.AddAddressesForServer(name, *result);
  co_return result;
}

CallResult Leader::HandleServerHeartbeat(Channel& channel, const pb::ServerHeartbeat& heartbeat) {
  ServerSession* session = servers_.FindSession(channel);
  if (session == nullptr) return absl::UnavailableError("not registered");
  session->applied_epoch = heartbeat.applied_epoch();
  context_.pacer.RecordApplied(channel, session->applied_epoch);
  std::vector<StoreId> healthy;
  for (const pb::ServerHeartbeat::Store& store : heartbeat.stores()) {
    if (servers_.FindSession(store.id()) != session) {
      return absl::UnavailableError("a device was removed or registered again");
    }
    context_.damage.RecordHeartbeat(store);
    reports_.RecordHeartbeat(store);
    context_.space.RecordHeartbeat(store);
    context_.counters.RecordHeartbeat(store, context_.state, context_.placement,
                                      context_.GetTime());
    if (!store.failure().empty()) {
      monitor_.Exclude({store.id()}, ExclusionReason::kDown, store.failure());
      continue;
    }
    healthy.push_back(store.id());
    if (context_.change_witness != nullptr)
      context_.change_witness->RecordUptime(context_.state.store_boots.at(store.id()).incarnation);
    HandleReplicaReports(store);
    CheckAbsentReplicas(store, heartbeat.applied_epoch());
  }
  session->device_failure_report_time = healthy.empty() ? context_.GetTime() : Time::min();
  monitor_.MarkUp(healthy);
  membership_.GetMaintenance().UpdateExclusions(healthy);
  if (heartbeat.is_stopping()) {
    monitor_.Exclude(healthy, ExclusionReason::kStopping);
  } else {
    monitor_.EndExclusion(healthy, ExclusionReason::kStopping);
  }
  problem_finder_.GetReportedProblems().RecordHeartbeat(*session, heartbeat);
  pb::Response response;
  for (const StoreId store : healthy) {
    *response.mutable_write_limits()->add_stores() = context_.space.GetWriteLimit(store);
  }
  last_servers_.AddAddressesForServer(channel.GetPeer().name(), response);
  return response;
}

void Leader::HandleReplicaReports(const pb::ServerHeartbeat::Store& heartbeat) {
  const GlobalState& state = context_.state;
  const StoreId store = heartbeat.id();
  const auto is_up_to_date = [&](const pb::ServerHeartbeat::Replica& report) {
    const SegmentRecord* segment = state.FindSegment(Decode(report.segment()));
    const ReplicaEntry* entry = segment == nullptr ? nullptr : segment->config.FindReplica(store);
    return entry != nullptr && entry->IsInWriteSet() && entry->join_epoch == report.join_epoch() &&
           segment->config.generation == report.generation();
  };
  for (const auto& report : heartbeat.synced()) {
    if (is_up_to_date(report)) reconciler_.RecordSynced(store, report);
  }
  for (const auto& report : heartbeat.faulty()) {
    if (!is_up_to_date(report)) continue;
    log_.AddRecurringEvent(fmt::format(
        "replicas on device {} of {} are bypassed: they lack acknowledged writes or space",
        state.stores.at(store).record.label(), state.GetServerOf(store).name()));
    const SegmentId id = Decode(report.segment());
    if (monitor_.GetExclusions(store).Contains(ExclusionReason::kFaulty, GetSegmentScope(id)))
      continue;
    monitor_.Exclude({store}, ExclusionReason::kFaulty, "", GetSegmentScope(id));
    reconciler_.CheckUnderSeal(id);
  }
  for (const auto& report : heartbeat.stalled()) {
    if (!is_up_to_date(report)) continue;
    const pb::DiskRecord& disk = state.disks.at(report.segment().disk()).record;
    if (disk.generation() == report.generation() && !disk.owner().empty() &&
        !gateways_.MayStillRegister(disk.owner(), disk.id()) &&
        gateways_.GetSilence(disk.owner(), disk.id()) >
            context_.node.GetTiming().ScaleLeaderTimeout(kOwnerSilenceTimeout)) {
      tasks_.Spawn(RevokeOwner(disk.id(), "it is silent and repair has to proceed"));
    }
  }
}

void Leader::CheckAbsentReplicas(const pb::ServerHeartbeat::Store& heartbeat, Epoch applied_epoch) {
  pb::Command command;
  pb::Command::ReplicaCheck& check = *command.mutable_replica_check();
  check.set_store(heartbeat.id());
  check.set_applied_epoch(applied_epoch);
  *check.mutable_conflicts() = heartbeat.conflicts();
  if (PrepareReplicaCheck(context_.state, check) &&
      checking_stores_.insert(heartbeat.id()).second) {
    tasks_.Spawn(CommitReplicaCheck(std::move(command)));
  }
}

Task<> Leader::CommitReplicaCheck(pb::Command command) {
  const pb::Command::ReplicaCheck check = command.replica_check();
  // The next heartbeat repeats a command that has failed.
  const Status status = co_await log_.Commit(std::move(command));
  status.IgnoreError();
  checking_stores_.erase(check.store());
  for (const pb::SegmentWatermark& conflict : check.conflicts()) {
    const SegmentId id = Decode(conflict.segment());
    if (context_.state.FindSegment(id) != nullptr) reconciler_.MarkSegment(id);
  }
}

void Leader::HandleGatewayRequest(Channel& channel, const pb::Request& request,
                                  Responder responder) {
  if (request.has_register_gateway() &&
      request.register_gateway().name() == channel.GetPeer().name()) {
    return tasks_.Spawn(
        Respond(gateways_.Register(channel.shared_from_this(), request.register_gateway()),
                std::move(responder)));
  }
  if (request.has_earlier_watermarks()) {
    return tasks_.Spawn(Respond(
        RecordEarlierWatermarks(context_, channel.GetPeer().name(), request.earlier_watermarks()),
        std::move(responder)));
  }
  GatewaySession* session = gateways_.FindSession(channel);
  const auto deny_request = [&responder] {
    responder.SendStatus(absl::PermissionDeniedError("this credential does not allow the request"));
  };
  if (session == nullptr) return deny_request();
  Status status;
  if (request.has_subscribe()) {
    status = gateways_.Subscribe(channel);
    monitor_.ForgetGatewayReports(session->instance);
  } else if (request.has_gateway_heartbeat()) {
    session->applied_epoch = request.gateway_heartbeat().applied_epoch();
    context_.pacer.RecordApplied(channel, session->applied_epoch);
    for (const pb::SegmentId& segment : request.gateway_heartbeat().stuck_segments()) {
      if (session->known_disks.contains(segment.disk())) reconciler_.RecordStuck(Decode(segment));
    }
    problem_finder_.GetReportedProblems().RecordHeartbeat(*session, request.gateway_heartbeat());
    pb::Response response = BuildHeartbeatResponse(servers_, request.gateway_heartbeat());
    *response.mutable_server_reachability() = BuildServerReachability(
        context_, monitor_, servers_, request.gateway_heartbeat().has_sole_copy());
    last_servers_.AddAddressesForGateway(session->instance, response);
    return responder.Send(std::move(response));
  } else if (request.has_probe()) {
    pb::Response response;
    response.set_is_reachable(
        !std::ranges::all_of(servers_.ListStores(request.probe().address()),
                             [this](StoreId store) { return monitor_.IsDown(store); }));
    response.set_usable_server_count(CountUsableServers(context_.state, monitor_));
    return responder.Send(std::move(response));
  } else if (request.has_suspect()) {
    HandleSuspects(*session, request.suspect());
  } else if (request.has_owner_request()) {
    const DiskState* disk = context_.state.FindDisk(request.owner_request().disk());
    if (disk != nullptr && request.owner_request().action() == pb::OwnerRequest::ACQUIRE &&
        !successors_.AdmitRequest(disk->record, session->name, context_.GetTime())) {
      return responder.SendStatus(
          absl::UnavailableError("another gateway has waited longer for the disk"));
    }
    if (disk != nullptr && request.owner_request().action() == pb::OwnerRequest::ACQUIRE &&
        std::ranges::count(disk->record.attachments(), session->name) != 0 &&
        successors_.GetDelays().DelayRequest(disk->record, context_.GetTime())) {
      return responder.SendStatus(absl::UnavailableError("a snapshot of the disk goes first"));
    }
    pb::Command command;
    command.mutable_owner()->set_gateway(session->name);
    command.mutable_owner()->set_instance(session->instance);
    *command.mutable_owner()->mutable_request() = request.owner_request();
    AddOwnerWatermarks(context_.state, session->instance, request.owner_request().watermarks(),
                       command);
    return tasks_.Spawn(Respond(HandleOwnerRequest(std::move(command)), std::move(responder)));
  } else {
    return deny_request();
  }
  responder.SendStatus(status);
}

Task<CallResult> Leader::HandleOwnerRequest(pb::Command command) {
  PETAL_CO_ASSIGN_OR_RETURN(const Mutation mutation,
                            PrepareOwnerCommand(context_.state, command.owner()));
  const pb::OwnerRequest& request = command.owner().request();
  if (mutation && request.action() == pb::OwnerRequest::UNLINK_PARENT) {
    // Later trims leave no whiteouts, so no metadata recovery may restore the link.
    const std::string name = context_.state.disks.at(request.disk()).record.name();
    PETAL_CO_RETURN_IF_ERROR(
        co_await ConfirmDiskRecord(context_, monitor_, servers_, backup_writer_, name));
  }
  if (mutation) PETAL_CO_RETURN_IF_ERROR(co_await log_.Commit(std::move(command)));
  co_return pb::Response();
}

void Leader::HandleSuspects(const GatewaySession& session, const pb::Suspect& message) {
  MarkCovered("metadata.suspect_message");
  // During a mass change the servers are busy with handshakes, and the reports are repeated.
  const bool may_start_exclusion = !reconciler_.IsBacklogged();
  detector_.HandleReport(message, session.instance, may_start_exclusion, session.name);
  for (const pb::Suspect& report : message.others())
    detector_.HandleReport(report, session.instance, may_start_exclusion, session.name);
}

void Leader::RevokeOverdueOwners() {
  for (const auto& [id, request_time] : release_times_) {
    const pb::DiskRecord& disk = context_.state.disks.at(id).record;
    const bool is_attached =
        std::count(disk.attachments().begin(), disk.attachments().end(), disk.owner()) != 0;
    const Timing& timing = context_.node.GetTiming();
    const Duration request_age = context_.GetTime() - request_time;
    // Earlier silence does not count: after a partition, the owner may reconnect a moment later.
    const Duration silence = std::min(gateways_.GetSilence(disk.owner(), id), request_age);
    if (silence > timing.ScaleLeaderTimeout(kOwnerSilenceTimeout) ||
        (!is_attached && disk.release_requested() &&
         request_age > timing.ScaleLeaderTimeout(kDetachTimeout))) {
      tasks_.Spawn(RevokeOwner(id, "it did not release the disk"));
    }
  }
}

Task<> Leader::RevokeOwner(DiskId disk, std::string reason) {
  if (!revoking_.insert(disk).second) co_return;
  MarkCovered("metadata.revoke_owner");
  const pb::DiskRecord& record = context_.state.disks.at(disk).record;
  pb::Command command;
  command.mutable_revoke()->set_disk(disk);
  command.mutable_revoke()->set_generation(record.generation());
  command.add_events(fmt::format("{} lost disk {}: {}", record.owner(), record.name(), reason));
  const Status status = co_await log_.Commit(std::move(command));
  status.IgnoreError();
  revoking_.erase(disk);
}

}  // namespace petal
