#include "metadata/leader/sessions/gateway_sessions.h"

#include <algorithm>

#include "base/coverage.h"
#include "metadata/commands/ownership_commands.h"
#include "metadata/leader/membership/duplicate_guard.h"
#include "metadata/leader/reconfiguration/read_lease_record.h"
#include "metadata/leader/sessions/gateway_views.h"
#include "metadata/leader/sessions/node_queries.h"
#include "metadata/rules/command_witnesses.h"
#include "protocol/conversions.h"

namespace petal {
namespace {

constexpr Duration kLibraryClientTimeout = 3s;
constexpr Duration kFirstRegistrationTimeout = 20s;
constexpr Duration kGatewayTimeout = 24h;
constexpr Duration kReplacementPingTimeout = 3s;
// Longer than the interval at which a refused gateway registers again.
constexpr Duration kContradictionTimeout = 10s;

}  // namespace

GatewaySessions::GatewaySessions(LeaderContext& context, std::function<void(Channel&)> disconnect)
    : context_(context), disconnect_(std::move(disconnect)), start_time_(context.GetTime()) {}

GatewaySessions::~GatewaySessions() {
  for (auto& [key, session] : sessions_) disconnect_(*session.channel);
}

Task<CallResult> GatewaySessions::Register(std::shared_ptr<Channel> channel,
                                           pb::RegisterGateway request) {
  const GlobalState& state = context_.state;
  PETAL_CO_RETURN_IF_ERROR(co_await context_.log.ConfirmLeadership());
  PETAL_CO_RETURN_IF_ERROR(context_.log.GetHaltReason());
  const bool has_comparable_update =
      request.last_update().term_id() != 0 &&
      (request.installation_id() == 0 || request.installation_id() == state.installation_id);
  if (request.highest_epoch() > state.epoch ||
      (has_comparable_update && !state.IsOnHistory(request.last_update()))) {
    contradiction_times_[request.name()] = context_.GetTime();
    co_return absl::FailedPreconditionError(
        "the global state is older than this gateway has seen; see `petal metadata recover`");
  }
  PETAL_CO_RETURN_IF_ERROR(co_await RaiseMaxReadLease(context_));
  PETAL_CO_RETURN_IF_ERROR(co_await AdmitGateway(context_, *this, channel, request));
  PETAL_CO_ASSIGN_OR_RETURN(const Mutation mutation, PrepareGatewayRegistration(state, request));
  if (mutation) PETAL_CO_RETURN_IF_ERROR(co_await CommitInstance(channel, request));
  const auto gateway = state.gateways.find(request.name());
  // Also if this instance has exited since: a replaced session would get no more updates.
  if (gateway != state.gateways.end()) CloseSessions(request.name(), gateway->second.instance());
  if (!channel->IsOpen() || FindSession(*channel) != nullptr || gateway == state.gateways.end() ||
      gateway->second.instance() != request.instance() ||
      request.shard_index() >= gateway->second.shard_count()) {
    co_return absl::UnavailableError("the registration is outdated");
  }
  if (unannounced_gateways_.contains(request.name()))
    co_return absl::UnavailableError("the other gateways have not yet confirmed the new term");
  if (const auto held = held_exports_.lower_bound({request.name(), ""});
      held != held_exports_.end() && held->first == request.name()) {
    co_return absl::UnavailableError("a detach from this gateway is unfinished");
  }
  const Key key(request.name(), request.shard_index());
  if (const auto old = sessions_.find(key); old != sessions_.end()) Close(old->second);
  GatewaySession& session = sessions_[key] = {key.first, key.second, request.instance(), channel};
  session.exited_instances = {request.exited_instances().begin(), request.exited_instances().end()};
  channel_sessions_[channel.get()] = &session;
  pb::Response response;
  response.set_read_lease_ns(context_.node.GetTiming().read_lease.count());
  co_return response;
}

Task<Status> GatewaySessions::CommitInstance(std::shared_ptr<Channel> channel,
                                             pb::RegisterGateway request) {
  const auto get_instance = [&] {
    const auto gateway = context_.state.gateways.find(request.name());
    return gateway == context_.state.gateways.end() ? 0 : gateway->second.instance();
  };
  const uint64_t old_instance = get_instance();
  bool is_latest = true;
  if (old_instance != 0) {
    const CallResult answer = co_await channel->Call(MakePing(), kReplacementPingTimeout);
    if (answer.ok() && get_instance() == request.instance()) co_return absl::OkStatus();
    is_latest = answer.ok() && get_instance() == old_instance;
  }
  // A new process would become an owner, and is no witness of what its predecessors have written.
  // With two storage servers, StateProof also takes a gateway without disks for a witness.
  const paxos::ReplicatedLog& log = context_.log.GetLog();
  const bool is_library_client = request.uri_template().empty();
  const bool has_disks = !context_.state.GetGatewayDisks(request.name()).empty();
  const bool has_few_servers = CountWitnessServers(context_.state) < kMinRedundantWitnessCount;
  if (!log.IsProven() && (has_disks || (has_few_servers && !is_library_client))) {
    // Its machine has not rebooted, so `last_update` is the newest that those processes have had.
    const bool has_history = is_latest && request.last_update().term_id() != 0 &&
                             request.installation_id() == context_.state.installation_id &&
                             std::ranges::count(request.exited_instances(), old_instance) != 0;
    if (has_history) inherited_history_rounds_[request.name()] = log.GetProofRound();
    // A copy of this sole member can have given its disks to another gateway only after a proof.
    // Every storage server has then recorded that, so none would serve them under this leader.
    const bool can_stores_refute =
        log.IsProvenUnlessMoved() && log.GetVoterCount() == 1 && has_few_servers;
    if (!has_history || (has_disks && !can_stores_refute))
      co_return absl::UnavailableError("the global state is unproven; check `petal status`");
  }
  // An instance whose command is not yet applied may also have started after this one exited.
  if (!is_latest ||
      committing_instances_.try_emplace(request.name(), request.instance()).first->second !=
          request.instance()) {
    MarkCovered("metadata.late_registration");
    co_return absl::UnavailableError("the registration is outdated");
  }
  pb::Command command;
  *command.mutable_register_gateway() = request;
  // A metadata recovery from devices that predate this gateway would not await it. Every other
  // gateway therefore learns of a new term, which those devices lack.
  const bool begins_term = old_instance == 0 && !is_library_client && !context_.state.disks.empty();
  if (begins_term) {
    context_.log.BeginTerm();
    unannounced_gateways_.insert(request.name());
  }
  const Status status = co_await context_.log.Commit(std::move(command));
  if (begins_term) {
    co_await DeliverGatewayUpdates(*this);
    unannounced_gateways_.erase(request.name());
  }
  const auto committing = committing_instances_.find(request.name());
  if (committing != committing_instances_.end() && committing->second == request.instance()) {
    committing_instances_.erase(committing);
  }
  co_return status;
}

void GatewaySessions::CloseSessions(const std::string& gateway, uint64_t kept_instance) {
  for (auto entry = sessions_.lower_bound({gateway, 0});
       entry != sessions_.end() && entry->first.first == gateway;) {
    const GatewaySession& session = (entry++)->second;
    if (session.instance != kept_instance) Close(session);
  }
}

void GatewaySessions::EncodeSubscription(const Channel& channel, Epoch known_epoch) {
  if (GatewaySession* session = FindSession(channel)) EncodeChanges(*session, known_epoch);
}

Status GatewaySessions::Subscribe(Channel& channel) {
  GatewaySession* session = FindSession(channel);
  if (session == nullptr) return absl::UnavailableError("not registered");
  session->is_subscribed = true;
  SendUpdate(*session);
  return absl::OkStatus();
}

void GatewaySessions::Close(const GatewaySession& session) {
  const std::shared_ptr<Channel> channel = session.channel;
  close_times_[session.name] = channel->GetLastReceiveTime();
  channel_sessions_.erase(channel.get());
  RemoveFromIndex(session);
  sessions_.erase(Key(session.name, session.shard_index));
  disconnect_(*channel);
}

GatewaySession* GatewaySessions::FindSession(const Channel& channel) {
  const auto session = channel_sessions_.find(&channel);
  return session == channel_sessions_.end() ? nullptr : session->second;
}

GatewaySession* GatewaySessions::FindSession(const std::string& gateway, DiskId disk) {
  const auto record = context_.state.gateways.find(gateway);
  if (record == context_.state.gateways.end()) return nullptr;
  const auto entry = sessions_.find({gateway, disk % record->second.shard_count()});
  if (entry == sessions_.end()) return nullptr;
  GatewaySession& session = entry->second;
  return session.is_subscribed && session.instance == record->second.instance() ? &session
                                                                                : nullptr;
}

Duration GatewaySessions::GetSilence(const std::string& gateway, DiskId disk) {
  if (const GatewaySession* session = FindSession(gateway, disk)) {
    return context_.GetTime() - session->channel->GetLastReceiveTime();
  }
  const auto close_time = close_times_.find(gateway);
  return context_.GetTime() - (close_time == close_times_.end() ? start_time_ : close_time->second);
}

bool GatewaySessions::MayStillRegister(const std::string& gateway, DiskId disk) {
  return context_.GetTime() - start_time_ < kFirstRegistrationTimeout &&
         FindSession(gateway, disk) == nullptr && !close_times_.contains(gateway);
}

bool GatewaySessions::IsConnected(const std::string& gateway, DiskId disk) {
  return FindSession(gateway, disk) != nullptr &&
         GetSilence(gateway, disk) < 4 * context_.node.GetTiming().heartbeat_interval;
}

std::set<std::string> GatewaySessions::ListContradictingGateways() const {
  std::set<std::string> names;
  for (const auto& [name, time] : contradiction_times_) {
    if (context_.GetTime() - time < kContradictionTimeout) names.insert(name);
  }
  return names;
}

bool GatewaySessions::HasInheritedHistory(const std::string& gateway) const {
  const auto round = inherited_history_rounds_.find(gateway);
  return round != inherited_history_rounds_.end() &&
         round->second == context_.log.GetLog().GetProofRound();
}

bool GatewaySessions::IsUnused(const pb::GatewayRecord& gateway) {
  const std::string& name = gateway.name();
  if (!context_.state.GetGatewayDisks(name).empty()) return false;
  const auto session = sessions_.lower_bound({name, 0});
  const bool has_session = session != sessions_.end() && session->first.first == name;
  // A program that uses the client library is not expected back.
  const Duration timeout = gateway.uri_template().empty() ? kLibraryClientTimeout : kGatewayTimeout;
  // A new instance is in the state before it has a session.
  return !has_session && !committing_instances_.contains(name) && GetSilence(name, 0) > timeout;
}

Task<Status> GatewaySessions::ForgetUnusedGateways() {
  const auto& gateways = context_.state.gateways;
  std::vector<std::string> names;
  for (const auto& [name, gateway] : gateways) {
    if (IsUnused(gateway)) names.push_back(name);
  }
  for (const std::string& name : names) {
    // It may have returned during the earlier commands.
    if (!IsUnused(gateways.at(name))) continue;
    pb::Command command;
    command.set_forget_gateway(name);
    PETAL_CO_RETURN_IF_ERROR(co_await context_.log.Commit(std::move(command)));
    close_times_.erase(name);
    // One that has just registered does so again.
    CloseSessions(name, /*kept_instance=*/0);
  }
  co_return absl::OkStatus();
}

absl::InlinedVector<GatewaySession*, 4> GatewaySessions::MarkChanged(const std::string& gateway,
                                                                     DiskId disk) {
  absl::InlinedVector<GatewaySession*, 4> sessions;
  const GatewaySession* home_session = FindSession(gateway, disk);
  for (auto entry = sessions_.lower_bound({gateway, 0});
       entry != sessions_.end() && entry->first.first == gateway; ++entry) {
    GatewaySession& session = sessions_.at(entry->first);
    if (&session != home_session && !session.known_disks.contains(disk)) continue;
    ScheduleUpdate(session);
    sessions.push_back(&session);
  }
  return sessions;
}

absl::btree_set<DiskId> GatewaySessions::ListDisks(const GatewaySession& session) const {
  const GlobalState& state = context_.state;
  absl::btree_set<DiskId> ids;
  const auto gateway = state.gateways.find(session.name);
  if (gateway == state.gateways.end() || gateway->second.instance() != session.instance) return ids;
  const uint32_t shard_count = gateway->second.shard_count();
  for (const DiskId id : state.GetGatewayDisks(session.name)) {
    if (id % shard_count != session.shard_index) continue;
    const DiskState* disk = state.FindDisk(id);
    while (disk != nullptr && ids.insert(disk->record.id()).second) disk = state.FindParent(*disk);
  }
  return ids;
}

void GatewaySessions::UpdateAllSessions() {
  for (auto& [key, session] : sessions_) ScheduleUpdate(session);
}

void GatewaySessions::ScheduleUpdate(GatewaySession& session) {
  if (!session.is_subscribed) return;
  context_.urgent_updates.SubmitUpdate(
      session.channel, [this, &session] { EncodeChanges(session); },
      [this, &session] { SendUpdate(session); });
}

void GatewaySessions::OnSegmentActivated(SegmentId id) {
  // A session that has yet to learn of the disk gets all its segments.
  const auto sessions = disk_sessions_.find(id.disk);
  if (sessions == disk_sessions_.end()) return;
  for (GatewaySession* session : sessions->second) {
    if (session->changed_segments.empty()) ScheduleUpdate(*session);
    session->changed_segments.push_back(id);
  }
}

void GatewaySessions::OnDiskChanged(const DiskState& disk,
                                    const std::set<std::string>& old_gateways) {
  const DiskId id = disk.record.id();
  const std::set<std::string> gateways = disk.ListGateways();
  for (const std::string& gateway : old_gateways) {
    if (gateways.contains(gateway)) continue;
    // If it is attached again before the next update, it has missed segment changes in between.
    for (GatewaySession* session : MarkChanged(gateway, id)) session->known_disks.erase(id);
  }
  for (const std::string& gateway : gateways) {
    for (GatewaySession* session : MarkChanged(gateway, id)) session->changed_disks.insert(id);
  }
}

void GatewaySessions::RemoveFromIndex(const GatewaySession& session) {
  for (const DiskId id : session.indexed_disks) {
    auto& sessions = disk_sessions_.at(id);
    sessions.erase(std::ranges::find(sessions, &session));
    if (sessions.empty()) disk_sessions_.erase(id);
  }
}

void GatewaySessions::SendUpdate(GatewaySession& session) {
  const GlobalState& state = context_.state;
  EncodeChanges(session);
  if (session.indexed_disks != session.known_disks) {
    RemoveFromIndex(session);
    session.indexed_disks = session.known_disks;
    for (const DiskId id : session.indexed_disks) disk_sessions_[id].push_back(&session);
  }
  ArenaMessage<pb::Request> request;
  pb::MapUpdate& update = *request->mutable_map_update();
  update.set_epoch(state.epoch);
  update.set_installation_id(state.installation_id);
  if (!state.terms.empty()) update.set_term_id(state.terms.back().term_id());
  update.set_feature_level(state.feature_level);
  session.sent_epoch = state.epoch;
  context_.AddMetadataAddresses(update);
  context_.AddRevocations(update, session.sent_revocation_count);
  context_.SendUpdate(session.channel, *request, *std::exchange(session.encoded_changes, {}));
}

void GatewaySessions::EncodeChanges(GatewaySession& session, Epoch known_epoch) const {
  if (session.encoded_changes) return;
  const GlobalState& state = context_.state;
  ArenaMessage<pb::Request> request;
  pb::MapUpdate& update = *request->mutable_map_update();
  const absl::btree_set<DiskId> old_disks = std::exchange(session.known_disks, ListDisks(session));
  for (const DiskId id : session.known_disks) {
    update.add_disk_ids(id);
    const bool is_new = !old_disks.contains(id);
    if (!is_new && !session.changed_disks.contains(id)) continue;
    const DiskState& disk = state.disks.at(id);
    const bool is_in_shard =
        id % state.gateways.at(session.name).shard_count() == session.shard_index;
    *update.add_disks() = BuildDiskView(state, disk, session.name, is_in_shard);
    for (uint32_t index = 0; is_new && index < disk.segments.size(); ++index) {
      // A changed record may be a new attachment. That of a clone need not change its ancestors.
      if (is_in_shard &&
          std::max(disk.record.epoch(), disk.segments[index].config.epoch) <= known_epoch)
        continue;
      session.changed_segments.push_back({id, index});
    }
  }
  for (const SegmentId id : TakeDistinct(session.changed_segments)) {
    if (!session.known_disks.contains(id.disk)) continue;
    EncodeSignedView(state, id, *update.add_segments());
  }
  session.changed_disks.clear();
  session.encoded_changes = {request->SerializeAsString(), update.segments_size()};
}

}  // namespace petal
