#include "metadata/leader/server_sessions.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/coverage.h"
#include "metadata/commands/commands.h"
#include "metadata/leader/duplicate_guard.h"
#include "protocol/conversions.h"

namespace petal {
namespace {

// A larger update would block the server for too long.
constexpr size_t kMaxDeferredViewCount = 256;

template <typename Id>
std::vector<Id> TakeDistinct(std::vector<Id>& ids) {
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  return std::exchange(ids, {});
}

void DescribeLayers(const DiskState& state, pb::DiskLayers& message) {
  const pb::DiskRecord& disk = state.record;
  // Concatenated messages are parsed as one.
  pb::DiskRecord geometry;
  geometry.set_slot_count(static_cast<uint32_t>(state.segments.size()));
  disk.AppendToString(message.mutable_record());
  geometry.AppendToString(message.mutable_record());
  message.set_disk(disk.id());
  message.mutable_layers()->set_head(disk.head_layer());
  for (const pb::SnapshotRecord& snapshot : disk.snapshots()) {
    message.mutable_layers()->add_snapshots(snapshot.layer());
    if (!snapshot.is_pending()) message.set_min_write_layer(snapshot.layer() + 1);
    for (const std::string& gateway : snapshot.attachments()) {
      pb::SnapshotReader& reader = *message.add_snapshot_readers();
      reader.set_gateway(gateway);
      reader.set_layer(snapshot.layer());
    }
  }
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
  if (state == nullptr) return;
  store_addresses_[store] = state->record.address();
  endpoints_[state->record.address()].insert(store);
}

Task<CallResult> ServerSessions::Register(std::shared_ptr<Channel> channel,
                                          pb::RegisterServer request) {
  const GlobalState& state = context_.state;
  PETAL_CO_RETURN_IF_ERROR(co_await context_.log.ConfirmLeadership());
  const bool is_behind =
      request.highest_epoch() > state.epoch ||
      std::ranges::any_of(request.stores(), [&](const pb::RegisterServer::Store& store) {
        return !state.IsOnHistory(store.last_update());
      });
  if (is_behind && context_.log.GetHaltReason().ok()) {
    MarkCovered("metadata.leader_behind");
    context_.log.Halt(absl::FailedPreconditionError(
        fmt::format("the global state lacks changes that {} has seen; stop the metadata servers, "
                    "and run `petal metadata recover` on one",
                    request.name())));
    spdlog::critical("{}", GetMessage(context_.log.GetHaltReason()));
  }
  PETAL_CO_RETURN_IF_ERROR(context_.log.GetHaltReason());

  pb::Command command;
  pb::Command::RegisterStores& registration = *command.mutable_register_stores();
  *registration.mutable_request() = request;
  registration.mutable_request()->clear_stores();
  if (state.view_key.empty())
    registration.set_view_key(ViewSigner::GenerateKey(context_.node.loop));
  for (const pb::RegisterServer::Store& store : request.stores()) {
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
    if (context_.counters.Get(id->second).incarnation != record.incarnation()) continue;
    observed_boot.set_id(record.boot_id());
    observed_boot.set_commit_counter(context_.counters.Get(id->second).commit_counter);
  }
  PETAL_CO_RETURN_IF_ERROR(co_await AdmitStores(context_, monitor_, *this, channel, registration));
  PETAL_CO_ASSIGN_OR_RETURN(const Mutation mutation, PrepareStoreRegistration(state, registration));
  if (mutation) {
    context_.counters.RecordBoot(context_.GetTime());
    PETAL_CO_RETURN_IF_ERROR(co_await context_.log.Commit(std::move(command)));
  }
  if (!channel->IsOpen() || FindSession(*channel) != nullptr) {
    co_return absl::UnavailableError("the connection is closed or already registered");
  }

  pb::Response response;
  std::vector<StoreId> stores;
  for (const pb::RegisterServer::Store& store : request.stores()) {
    pb::ServerRegistration::Store& result = *response.mutable_server_registration()->add_stores();
    const auto id = state.store_ids.find(store.uuid());
    if (id == state.store_ids.end()) continue;
    const pb::StoreRecord& record = state.stores.at(id->second).record;
    if (record.boot_id() != store.boot_id())
      co_return absl::UnavailableError("a later boot exists");
    result.set_id(record.id());
    result.set_incarnation(record.incarnation());
    stores.push_back(record.id());
  }
  Close(request.address());
  for (const StoreId store : stores) {
    if (store_sessions_.contains(store)) Close(std::string(store_sessions_.at(store)->address));
  }
  ServerSession& session =
      sessions_[request.address()] = {request.address(), channel, stores, state.epoch};
  channel_sessions_[channel.get()] = &session;
  for (const StoreId store : stores) store_sessions_[store] = &session;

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

Status ServerSessions::Subscribe(Channel& channel, Epoch known_epoch) {
  ServerSession* session = FindSession(channel);
  if (session == nullptr) return absl::UnavailableError("not registered");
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
  session->is_subscribed = true;
  SendUpdate(*session, is_complete);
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
  for (const ReplicaEntry& entry : config.replicas) {
    mark_segment(entry.store, /*includes_disk=*/old_config.FindReplica(entry.store) == nullptr);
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

void ServerSessions::ScheduleUpdate(ServerSession& session) {
  if (!session.is_subscribed) return;
  const bool may_wait = session.changed_segments.size() < kMaxDeferredViewCount;
  (may_wait ? context_.deferrable_updates : context_.urgent_updates)
      .SubmitUpdate(session.channel,
                    [this, &session] { SendUpdate(session, /*is_complete=*/false); });
}

void ServerSessions::SendUpdate(ServerSession& session, bool is_complete) {
  const GlobalState& state = context_.state;
  ArenaMessage<pb::Request> request;
  pb::MapUpdate& update = *request->mutable_map_update();
  update.set_epoch(state.epoch);
  update.set_feature_level(state.feature_level);
  session.sent_epoch = state.epoch;
  if (!state.terms.empty()) update.set_term_id(state.terms.back().term_id());
  update.set_is_complete(is_complete);
  update.set_view_key(state.view_key);
  update.set_last_store_id(state.last_store_id);
  context_.AddMetadataAddresses(update);
  context_.AddRevocations(update, session.sent_revocation_count);
  for (const SegmentId id : TakeDistinct(session.changed_segments)) {
    if (state.disks.contains(id.disk)) EncodeInto(state.BuildView(id), *update.add_segments());
  }
  for (const DiskId id : TakeDistinct(session.changed_disks)) {
    if (const DiskState* disk = state.FindDisk(id)) {
      DescribeLayers(*disk, *update.add_layers());
    } else {
      update.add_deleted_disks(id);
    }
  }
  context_.pacer.RecordSent(session.channel, state.epoch, update.segments_size());
  session.channel->Notify(*request);
}

}  // namespace petal
