#include "metadata/leader/sessions/server_sessions.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "base/coverage.h"
#include "metadata/commands/commands.h"
#include "metadata/leader/membership/duplicate_guard.h"
#include "metadata/leader/reconfiguration/write_bounds.h"
#include "metadata/rules/store_relation.h"
#include "protocol/conversions.h"

namespace petal {
namespace {

// A larger update would block the server for too long.
constexpr size_t kMaxDeferredViewCount = 256;
// A store keeps them in its properties, which are limited to 2 KiB.
constexpr ptrdiff_t kSentTermCount = 8;
constexpr Duration kAddressCheckTimeout = 1s;
// Longer than the interval at which a refused server registers again.
constexpr Duration kEmptyStateHaltTime = 10s;

void DescribeLayers(const DiskState& state, pb::DiskLayers& message) {
  const pb::DiskRecord& disk = state.record;
  // Concatenated messages are parsed as one.
  pb::DiskRecord geometry;
  geometry.set_slot_count(static_cast<uint32_t>(state.segments.size()));
  disk.AppendToString(message.mutable_record());
  geometry.AppendToString(message.mutable_record());
  message.set_disk(disk.id());
  if (disk.is_flattened()) {
    for (const SegmentRecord& segment : state.segments)
      message.add_unlinked_config_epochs(segment.config.epoch);
  }
  message.mutable_layers()->set_head(disk.head_layer());
  for (const pb::SnapshotRecord& snapshot : disk.snapshots()) {
    message.mutable_layers()->add_snapshots(snapshot.layer());
    if (!snapshot.is_pending()) message.set_min_write_layer(snapshot.layer() + 1);
    for (const auto* gateways : {&snapshot.attachments(), &snapshot.clone_gateways()}) {
      for (const std::string& gateway : *gateways) {
        pb::SnapshotReader& reader = *message.add_snapshot_readers();
        reader.set_gateway(gateway);
        reader.set_layer(snapshot.layer());
      }
    }
  }
}

// Adds the terms that have ceased to be among the latest since `known_epoch`.
void AddEarlierTerms(const GlobalState& state, Epoch known_epoch, pb::MapUpdate& update) {
  for (size_t index = 0; index + kSentTermCount < state.terms.size(); ++index) {
    if (state.terms[index + kSentTermCount].epoch() <= known_epoch) continue;
    pb::EndedTerm& term = *update.add_earlier_terms();
    term.set_id(state.terms[index].term_id());
    term.set_first_epoch(state.terms[index].epoch());
    term.set_last_epoch(state.terms[index + 1].epoch() - 1);
  }
}

// `message` is a pb::MapUpdate or a pb::DiskRecord.
template <typename Message>
void AddAbsentReplica(const GlobalState& state, StoreId store, SegmentId id, Message& message) {
  const pb::AbsentReplica* entry = state.absent_replicas.FindEntry(store, id);
  const SegmentRecord* segment = entry == nullptr ? nullptr : state.FindSegment(id);
  if (segment == nullptr) return;
  // A recovery of the global state or of the disk may have chosen a history since.
  const ReplicaEntry* replica = segment->config.FindReplica(store);
  const bool is_reset = entry->generation_end().generation() < segment->config.reset_generation;
  if (!is_reset && (replica == nullptr || !replica->IsCurrent()))
    *message.add_absent_replicas() = *entry;
}

// With these entries, a recovery of the global state finds a conflict that its backup lacks.
void AppendAbsentPeers(const GlobalState& state, const ServerSession& session,
                       pb::DiskLayers& layers) {
  pb::DiskRecord peers;
  for (const AbsentReplicas::Key& key : state.absent_replicas.ListKeys(layers.disk())) {
    const SegmentRecord* segment = state.FindSegment(key.second);
    const auto is_listed = [&](StoreId store) {
      return segment->config.FindReplica(store) != nullptr;
    };
    if (segment != nullptr && std::ranges::any_of(session.stores, is_listed)) {
      AddAbsentReplica(state, key.first, key.second, peers);
    }
  }
  peers.AppendToString(layers.mutable_record());
}

std::vector<StoreId> ListUnlistedStores(const GlobalState& state,
                                        const pb::RegisterServer& request) {
  std::vector<StoreId> stores;
  const pb::ServerRecord* server = state.FindServer(request.name());
  if (server == nullptr || !request.has_opened_all_devices()) return stores;
  for (const StoreId id : state.server_stores.at(server->id())) {
    const pb::StoreRecord& record = state.stores.at(id).record;
    // A process at another address may be a second one with the same name.
    if (record.first_thread_address() == request.first_thread_address() &&
        std::ranges::count(request.process_store_uuids(), record.uuid()) == 0) {
      stores.push_back(id);
    }
  }
  return stores;
}

}  // namespace

ServerSessions::ServerSessions(LeaderContext& context, StoreMonitor& monitor,
                               std::function<void(Channel&)> disconnect)
    : context_(context), monitor_(monitor), disconnect_(std::move(disconnect)) {
  for (const auto& [id, store] : context.state.stores) OnStoreChanged(id);
}

ServerSessions::~ServerSessions() {
  for (auto& [address, session] : sessions_) disconnect_(*session.channel);
}

void ServerSessions::OnStoreChanged(StoreId store) {
  const StoreState* state = context_.state.FindStore(store);
  if (const auto old_address = store_addresses_.extract(store)) {
    std::set<StoreId>& stores = endpoints_.at(old_address.mapped());
    stores.erase(store);
    if (stores.empty()) endpoints_.erase(old_address.mapped());
  }
  const bool was_replaced = replaced_stores_.erase(store) != 0;
  is_directory_outdated_ |=
      was_replaced || state == nullptr || std::cmp_greater(store, directory_.servers_size());
  if (state == nullptr) return;
  if (state->record.is_replaced()) replaced_stores_.insert(store);
  store_addresses_[store] = state->record.address();
  endpoints_[state->record.address()].insert(store);
}

void ServerSessions::HaltIfBehind(const pb::RegisterServer& request) {
  const GlobalState& state = context_.state;
  if (state.last_store_id == 0) {
    const bool has_refused_store = std::ranges::any_of(request.stores(), [&](const auto& store) {
      return !GetStoreRefusal(state, store).empty();
    });
    if (has_refused_store) return HaltWhileEmpty(request.name());
  }
  if (resume_timer_.IsPending()) {
    resume_timer_.Cancel();
    context_.log.Halt(absl::OkStatus());
  }
  if (!context_.log.GetHaltReason().ok() || !ProvesStateRollback(state, request)) return;
  MarkCovered("metadata.leader_behind");
  context_.log.Halt(MakeRollbackError(request.name()));
  spdlog::critical("{}", GetMessage(context_.log.GetHaltReason()));
}

void ServerSessions::HaltWhileEmpty(const std::string& server_name) {
  context_.log.Halt(absl::FailedPreconditionError(fmt::format(
      "the global state is empty, but {} has a device that was registered before; if the metadata "
      "servers have lost their data, stop them and run `petal metadata recover` on one, and "
      "otherwise format that device",
      server_name)));
  if (!resume_timer_.IsPending()) spdlog::critical("{}", GetMessage(context_.log.GetHaltReason()));
  resume_timer_.Start(kEmptyStateHaltTime, [this] { context_.log.Halt(absl::OkStatus()); });
}

Task<Status> ServerSessions::CheckAddressIsFree(const Channel& requester,
                                                const pb::RegisterServer& request) {
  const GlobalState& state = context_.state;
  const auto is_own_store = [&](StoreId id) {
    return state.FindStore(id) != nullptr && state.GetServerOf(id).name() == request.name();
  };
  const auto is_requested = [&](StoreId id) {
    const StoreState* store = state.FindStore(id);
    return is_own_store(id) &&
           std::ranges::any_of(request.stores(), [&](const pb::RegisterServer::Store& other) {
             return other.uuid() == store->record.uuid() ||
                    (other.label() == store->record.label() &&
                     GetStoreRefusal(state, other).empty());
           });
  };
  const ServerSession* session = FindSession(request.address());
  const bool has_session = session != nullptr && !session->stores.empty();
  const std::vector<StoreId> incumbents =
      has_session ? session->stores : ListStores(request.address());
  // AdmitStores decides between two processes that claim the same store.
  if (incumbents.empty() || std::ranges::any_of(incumbents, is_requested))
    co_return absl::OkStatus();
  PETAL_CO_RETURN_IF_ERROR(CheckEarlierRefusal(context_, monitor_, requester, request, incumbents));
  const bool is_own_address = std::ranges::all_of(incumbents, is_own_store);
  // The server keeps its address if its devices have changed, or have moved between its threads.
  // A second process has the same name, so only a registered store identifies the server.
  const bool has_registered_store =
      std::ranges::any_of(request.process_store_uuids(), [&](const std::string& uuid) {
        return state.store_ids.contains(uuid) && is_own_store(state.store_ids.at(uuid));
      });
  if (!has_session && is_own_address && has_registered_store && !request.was_refused())
    co_return absl::OkStatus();

  const std::shared_ptr<Channel> channel =
      has_session ? session->channel
                  : Channel::Connect(context_.node, pb::ROLE_STORAGE, request.address());
  const CallResult answer = co_await channel->Call(
      MakePing(), context_.node.GetTiming().ScaleLeaderTimeout(kAddressCheckTimeout));
  if (has_session ? !answer.ok() : answer.ok() && channel->GetPeer().name() == request.name()) {
    co_return absl::OkStatus();
  }
  if (has_session && is_own_address) {
    co_return RefuseDuplicate(context_, requester, " at " + request.address(),
                              fmt::format("{} already runs at {}; stop this server, or give it its "
                                          "own name, credential and `address`",
                                          request.name(), request.address()));
  }
  const std::string reason = fmt::format(
      "{} is refused, because its address {} belongs to another storage server; correct `address`",
      request.name(), request.address());
  context_.log.AddRecurringEvent(reason);
  co_return absl::FailedPreconditionError(reason);
}

Task<CallResult> ServerSessions::Register(std::shared_ptr<Channel> channel,
                                          pb::RegisterServer request) {
  const GlobalState& state = context_.state;
  PETAL_CO_RETURN_IF_ERROR(co_await context_.log.ConfirmLeadership());
  HaltIfBehind(request);
  PETAL_CO_RETURN_IF_ERROR(context_.log.GetHaltReason());
  if (request.process_epoch() > state.epoch) {
    co_return absl::FailedPreconditionError(
        "this process has followed other metadata servers; restart it, or run `petal metadata "
        "recover` if they have lost their data");
  }
  PETAL_CO_RETURN_IF_ERROR(co_await CheckAddressIsFree(*channel, request));

  pb::Command command;
  pb::Command::RegisterStores& registration = *command.mutable_register_stores();
  *registration.mutable_request() = request;
  registration.mutable_request()->clear_stores();
  registration.set_allows_label_swap(true);
  registration.set_applies_process_fields(true);
  if (state.view_key.empty())
    registration.set_view_key(ViewSigner::GenerateKey(context_.node.loop));
  bool has_replaced_store = false;
  for (const pb::RegisterServer::Store& store : request.stores()) {
    if (const std::string refusal = GetStoreRefusal(state, store); !refusal.empty()) {
      MarkCovered("metadata.stray_store");
      if (request.has_process_epoch()) continue;
      // Before 0.5.0, a server would advise formatting an omitted store.
      co_return absl::FailedPreconditionError(
          fmt::format("device {} is refused: {}", store.label(), refusal));
    }
    const auto id = state.store_ids.find(store.uuid());
    // A server keeps a dead device open after an operator has removed it from the cluster.
    if (store.has_failed() && id == state.store_ids.end() &&
        state.former_stores.contains(store.uuid())) {
      continue;
    }
    *registration.mutable_request()->add_stores() = store;
    pb::Boot& observed_boot = *registration.add_observed_boots();
    if (id == state.store_ids.end()) continue;
    const pb::StoreRecord& record = state.stores.at(id->second).record;
    has_replaced_store |= record.is_replaced();
    observed_boot.set_id(record.boot_id());
    if (IsRefutedByHost(store)) {
      // Unlike Boot.integrity, this counter is applied at every feature level.
      observed_boot.set_commit_counter(std::numeric_limits<uint64_t>::max());
    } else if (context_.counters.Get(id->second).incarnation == record.incarnation()) {
      observed_boot.set_commit_counter(context_.counters.Get(id->second).commit_counter);
    }
  }
  PETAL_CO_RETURN_IF_ERROR(co_await AdmitStores(context_, monitor_, *this, channel, registration));
  PETAL_CO_ASSIGN_OR_RETURN(const Mutation mutation, PrepareStoreRegistration(state, registration));
  if (mutation) {
    context_.counters.RecordRegistration(request.address(), context_.GetTime());
    PETAL_CO_RETURN_IF_ERROR(co_await context_.log.Commit(std::move(command)));
    // The stores' directories may say that it holds no data.
    if (has_replaced_store) UpdateAllSessions();
  }
  PETAL_CO_RETURN_IF_ERROR(co_await returned_replicas_.KeepReplicas(*channel, request));
  if (!channel->IsOpen() || FindSession(*channel) != nullptr) {
    co_return absl::UnavailableError("the connection is closed or already registered");
  }

  pb::Response response;
  response.mutable_server_registration()->set_installation_id(state.installation_id);
  std::vector<StoreId> stores;
  for (const pb::RegisterServer::Store& store : request.stores()) {
    pb::ServerRegistration::Store& result = *response.mutable_server_registration()->add_stores();
    result.set_refusal(GetStoreRefusal(state, store));
    const auto id = state.store_ids.find(store.uuid());
    if (id == state.store_ids.end()) continue;
    const pb::StoreRecord& record = state.stores.at(id->second).record;
    if (record.boot_id() != store.boot_id())
      co_return absl::UnavailableError("a later boot exists");
    result.set_id(record.id());
    result.set_incarnation(record.incarnation());
    result.set_is_rolled_back(record.trusted_since() == record.incarnation());
    stores.push_back(record.id());
  }
  Close(request.address());
  for (const StoreId store : stores) {
    if (store_sessions_.contains(store)) Close(std::string(store_sessions_.at(store)->address));
  }
  ServerSession& session =
      sessions_[request.address()] = {request.address(), channel, stores, state.epoch};
  session.registration_time = context_.GetTime();
  session.unlisted_stores = ListUnlistedStores(state, request);
  channel_sessions_[channel.get()] = &session;
  for (const StoreId store : stores) store_sessions_[store] = &session;
  for (const pb::RegisterServer::Store& store : request.stores()) {
    if (store.is_host_update_latest()) session.host_witnessed_uuids.insert(store.uuid());
    if (!store.has_failed() && ClassifyStore(state, store) == StoreRelation::kRemoved) {
      session.removed_labels.push_back(store.label());
    }
  }

  std::vector<StoreId> missing;
  if (endpoints_.contains(request.address())) {
    std::copy_if(endpoints_.at(request.address()).begin(), endpoints_.at(request.address()).end(),
                 std::back_inserter(missing),
                 [&](StoreId id) { return !store_sessions_.contains(id); });
  }
  for (const StoreId store : missing)
    monitor_.Exclude({store}, ExclusionReason::kDown, "the server started without it");
  co_return response;
}

void ServerSessions::EncodeSubscription(const Channel& channel, Epoch known_epoch) {
  ServerSession* session = FindSession(channel);
  if (session == nullptr) return;
  const GlobalState& state = context_.state;
  const bool is_complete =
      known_epoch == 0 ||
      std::any_of(session->stores.begin(), session->stores.end(), [&](StoreId id) {
        return !state.stores.contains(id) ||
               std::max(state.stores.at(id).removal_epoch,
                        state.stores.at(id).record.incarnation()) > known_epoch;
      });
  if (is_complete) known_epoch = 0;
  for (const StoreId store : session->stores) {
    if (!state.stores.contains(store) || state.stores.at(store).change_epoch <= known_epoch)
      continue;
    for (const SegmentId id : state.stores.at(store).segments) {
      const DiskState& disk = state.disks.at(id.disk);
      const bool is_new = is_complete || disk.segments[id.index].config.epoch > known_epoch;
      if (is_new) session->changed_segments.push_back(id);
      if (is_new || disk.record.epoch() > known_epoch) session->changed_disks.push_back(id.disk);
    }
  }
  session->sent_epoch = known_epoch;
  EncodeChanges(*session, is_complete);
}

Status ServerSessions::Subscribe(Channel& channel) {
  ServerSession* session = FindSession(channel);
  if (session == nullptr) return absl::UnavailableError("not registered");
  if (!std::exchange(session->is_subscribed, true))
    session->subscription_delay = context_.GetTime() - session->registration_time;
  SendUpdate(*session);
  return absl::OkStatus();
}

void ServerSessions::Close(const std::string& address) {
  if (!sessions_.contains(address)) return;
  const ServerSession session = std::move(sessions_.at(address));
  sessions_.erase(session.address);
  for (const StoreId store : session.stores) store_sessions_.erase(store);
  channel_sessions_.erase(session.channel.get());
  disconnect_(*session.channel);
}

ServerSession* ServerSessions::FindSession(const Channel& channel) {
  const auto session = channel_sessions_.find(&channel);
  return session == channel_sessions_.end() ? nullptr : session->second;
}

ServerSession* ServerSessions::FindSession(const std::string& address) {
  const auto session = sessions_.find(address);
  return session == sessions_.end() ? nullptr : &session->second;
}

ServerSession* ServerSessions::FindSession(StoreId store) {
  const auto entry = store_sessions_.find(store);
  const auto boot = context_.state.store_boots.find(store);
  if (entry == store_sessions_.end() || boot == context_.state.store_boots.end()) return nullptr;
  ServerSession& session = *entry->second;
  return session.is_subscribed && boot->second.incarnation <= session.epoch ? &session : nullptr;
}

ServerSession* ServerSessions::MarkChanged(StoreId store) {
  ServerSession* session = FindSession(store);
  if (session != nullptr) ScheduleUpdate(*session);
  return session;
}

void ServerSessions::OnSegmentActivated(SegmentId id, const SegmentConfig& old_config) {
  const SegmentConfig& config = context_.state.FindSegment(id)->config;
  const auto mark_segment = [&](StoreId store, bool includes_disk) {
    ServerSession* session = MarkChanged(store);
    if (session == nullptr) return;
    session->changed_segments.push_back(id);
    if (includes_disk) session->changed_disks.push_back(id.disk);
  };
  const bool may_change_absent_peers = !context_.state.absent_replicas.ListStores(id).empty() ||
                                       config.reset_generation != old_config.reset_generation;
  for (const ReplicaEntry& entry : config.replicas) {
    mark_segment(entry.store,
                 may_change_absent_peers || old_config.FindReplica(entry.store) == nullptr);
  }
  // If the disk is deleted before the update, a dropped store gets no view and must learn of that.
  for (const ReplicaEntry& entry : old_config.replicas) {
    if (config.FindReplica(entry.store) == nullptr)
      mark_segment(entry.store, /*includes_disk=*/true);
  }
}

void ServerSessions::OnDiskChanged(const DiskState& disk) {
  for (const SegmentRecord& segment : disk.segments) {
    for (const ReplicaEntry& entry : segment.config.replicas) {
      if (ServerSession* session = MarkChanged(entry.store)) {
        session->changed_disks.push_back(disk.record.id());
      }
    }
  }
}

void ServerSessions::UpdateAllSessions() {
  for (auto& [address, session] : sessions_) ScheduleUpdate(session);
}

const pb::StoreDirectory& ServerSessions::GetStoreDirectory() {
  const GlobalState& state = context_.state;
  if (std::exchange(directory_check_epoch_, state.epoch) == state.epoch) return directory_;
  if (!std::exchange(is_directory_outdated_, false) && replaced_stores_.empty()) return directory_;
  std::vector<ServerId> servers(state.last_store_id);
  for (const auto& [id, store] : state.stores) {
    if (!store.record.is_replaced() || state.HoldsData(id)) servers[id - 1] = store.record.server();
  }
  if (!std::ranges::equal(servers, directory_.servers())) {
    directory_.set_epoch(state.epoch);
    directory_.mutable_servers()->Assign(servers.begin(), servers.end());
  }
  return directory_;
}

void ServerSessions::ScheduleUpdate(ServerSession& session) {
  if (!session.is_subscribed) return;
  const bool may_wait = session.changed_segments.size() < kMaxDeferredViewCount;
  (may_wait ? context_.deferrable_updates : context_.urgent_updates)
      .SubmitUpdate(
          session.channel, [this, &session] { EncodeChanges(session); },
          [this, &session] { SendUpdate(session); });
}

void ServerSessions::SendUpdate(ServerSession& session) {
  EncodeChanges(session);
  const GlobalState& state = context_.state;
  ArenaMessage<pb::Request> request;
  pb::MapUpdate& update = *request->mutable_map_update();
  update.set_epoch(state.epoch);
  update.set_feature_level(state.feature_level);
  const Epoch known_epoch = std::exchange(session.sent_epoch, state.epoch);
  if (!state.terms.empty()) update.set_term_id(state.terms.back().term_id());
  if (std::exchange(session.sent_term_id, update.term_id()) != update.term_id()) {
    update.mutable_terms()->Add(
        state.terms.end() - std::min(kSentTermCount, std::ssize(state.terms)), state.terms.end());
    AddEarlierTerms(state, known_epoch, update);
  }
  // A recovery needs the directory only for the segments of disks.
  if (!state.disks.empty() && session.sent_directory_epoch != GetStoreDirectory().epoch()) {
    *update.mutable_store_directory() = directory_;
    session.sent_directory_epoch = directory_.epoch();
  }
  update.mutable_requests()->Add(
      std::ranges::upper_bound(state.request_records, known_epoch, {}, &pb::RequestRecord::epoch),
      state.request_records.end());
  update.set_installation_id(state.installation_id);
  update.set_view_key(state.view_key);
  update.set_last_store_id(state.last_store_id);
  context_.AddMetadataAddresses(update);
  context_.AddRevocations(update, session.sent_revocation_count);
  context_.SendUpdate(session.channel, *request, *std::exchange(session.encoded_changes, {}));
}

void ServerSessions::EncodeChanges(ServerSession& session, bool is_complete) const {
  if (session.encoded_changes) return;
  const GlobalState& state = context_.state;
  ArenaMessage<pb::Request> request;
  pb::MapUpdate& update = *request->mutable_map_update();
  update.set_is_complete(is_complete);
  for (const SegmentId id : TakeDistinct(session.changed_segments)) {
    if (state.disks.contains(id.disk)) EncodeInto(state.BuildView(id), *update.add_segments());
  }
  for (const StoreId store : session.stores) {
    if (is_complete) {
      for (const SegmentId id : state.absent_replicas.ListSegments(store))
        AddAbsentReplica(state, store, id, update);
    } else {
      for (const pb::SegmentView& view : update.segments())
        AddAbsentReplica(state, store, Decode(view.id()), update);
    }
  }
  for (const DiskId id : TakeDistinct(session.changed_disks)) {
    if (const DiskState* disk = state.FindDisk(id)) {
      pb::DiskLayers& layers = *update.add_layers();
      DescribeLayers(*disk, layers);
      AppendAbsentPeers(state, session, layers);
      AddWriteBounds(*disk, layers);
    } else {
      update.add_deleted_disks(id);
    }
  }
  session.encoded_changes = {request->SerializeAsString(), update.segments_size()};
}

}  // namespace petal
