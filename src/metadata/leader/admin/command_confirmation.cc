#include "metadata/leader/admin/command_confirmation.h"

#include <algorithm>
#include <optional>

#include "metadata/commands/ownership_commands.h"
#include "metadata/rules/command_witnesses.h"

namespace petal {
namespace {

// The first answers suffice, so slow or silent servers delay no command.
constexpr size_t kMaxAskedServerCount = 4;
// A client abandons a connection only after at least this much silence.
constexpr Duration kClientTimeout = 1s;
constexpr Duration kLastVoteTimeout = 100ms;

// Returns the name of the disk that `request` changes, "" if it changes another part of the global
// state, and nothing if it needs no confirmation.
std::optional<std::string> GetChangedDiskName(const pb::AdminRequest& request) {
  if (request.has_create_disk()) return request.create_disk().name();
  if (request.has_resize_disk()) return request.resize_disk().name();
  if (request.has_limit_disk()) return request.limit_disk().name();
  if (request.has_set_disk()) return request.set_disk().name();
  if (request.has_publish_disk()) return request.publish_disk().name();
  if (const std::string& name = request.rename_disk().name(); GetDiskName(name) != name)
    return GetDiskName(name);
  if (request.has_rename_disk()) return request.rename_disk().new_name();
  if (request.has_flatten_disk()) return request.flatten_disk().name();
  if (request.has_delete_disk()) return request.delete_disk().name();
  if (request.has_recover_disk()) return request.recover_disk().name();
  if (request.has_attach_disk()) return GetDiskName(request.attach_disk().name());
  if (request.has_detach_disk()) return GetDiskName(request.detach_disk().name());
  if (request.has_detach_unused_disk()) return GetDiskName(request.detach_unused_disk().name());
  if (request.has_create_snapshot()) return request.create_snapshot().disk();
  if (const auto& members = request.create_snapshot_group().members(); !members.empty())
    return members.begin()->disk();
  if (request.has_begin_restore()) return request.begin_restore().disk();
  if (request.has_finish_restore()) return request.finish_restore().disk();
  if (request.has_cancel_snapshot()) return request.cancel_snapshot().disk();
  if (request.has_delete_snapshot()) return request.delete_snapshot().disk();
  if (request.has_revoke_credentials() || request.has_drain_server() ||
      request.has_drain_device() || request.has_remove_server()) {
    return "";
  }
  return std::nullopt;
}

std::vector<StoreId> ListDiskStores(const GlobalState& state, const std::string& name) {
  std::vector<StoreId> stores;
  const DiskState* disk = state.FindDisk(name);
  if (disk == nullptr) return stores;
  for (const SegmentRecord& segment : disk->segments) {
    for (const ReplicaEntry& entry : segment.config.replicas) stores.push_back(entry.store);
  }
  return stores;
}

// Returns connected stores among `candidates`, each on another server.
std::vector<StoreId> ChooseStores(const StoreMonitor& monitor, ServerSessions& sessions,
                                  const std::vector<StoreId>& candidates) {
  std::vector<StoreId> stores;
  std::set<std::string> names;
  for (const StoreId store : candidates) {
    const ServerSession* session = sessions.FindSession(store);
    if (session == nullptr || monitor.IsDown(store)) continue;
    if (names.insert(session->channel->GetPeer().name()).second) stores.push_back(store);
    if (stores.size() == kMaxAskedServerCount) break;
  }
  return stores;
}

// Yields whether `count` of `stores`, a result of ChooseStores, have made their updates durable.
Future<bool> RequestConfirmation(LeaderContext& context, ServerSessions& sessions,
                                 const std::vector<StoreId>& stores, size_t count) {
  Future<bool> is_confirmed(context.node.loop);
  if (stores.size() < count) {
    is_confirmed.GetSetter()(false);
    return is_confirmed;
  }
  const auto pending_count = std::make_shared<size_t>(stores.size());
  const auto success_count = std::make_shared<size_t>(0);
  for (const StoreId store : stores) {
    ServerSession& session = *sessions.FindSession(store);
    sessions.FlushUpdate(session, context.state.epoch);
    pb::Request request;
    request.mutable_recovery()->set_store_uuid(context.state.stores.at(store).record.uuid());
    session.channel->Call(request, context.node.GetTiming().device_timeout,
                          [=, set_result = is_confirmed.GetSetter()](const CallResult& result) {
                            if (result.ok()) ++*success_count;
                            if (--*pending_count == 0 || *success_count >= count)
                              set_result(*success_count >= count);
                          });
  }
  return is_confirmed;
}

// Yields whether enough nodes know the present state that every proof of a later one asks one of
// them; see StateProof.
Task<bool> InformWitnesses(LeaderContext& context, const StoreMonitor& monitor,
                           ServerSessions& sessions, bool has_removed_server) {
  const GlobalState& state = context.state;
  if (state.stores.empty() || context.log.GetLog().IsStoredOnAllVoters()) co_return true;
  const size_t server_count = CountWitnessServers(state) + (has_removed_server ? 1 : 0);
  const StoreId last_store_id = state.last_store_id;
  const bool is_confirmed = co_await RecordEpochOnWitnesses(
      context, monitor, sessions, server_count >= kMinRedundantWitnessCount ? 2 : 1);
  if (is_confirmed) {
    context.log.AddWitnessStores(last_store_id);
    co_return true;
  }
  // A voter that has returned confirms what it has stored only with its next vote.
  const Status status = co_await context.log.Commit(pb::Command());
  co_await Sleep(context.node.loop, kLastVoteTimeout);
  co_return status.ok() && context.log.GetLog().IsStoredOnAllVoters();
}

Task<Status> ConfirmState(LeaderContext& context, const StoreMonitor& monitor,
                          ServerSessions& sessions, BackupWriter& backups,
                          std::vector<StoreId> candidates, bool removes_server) {
  const std::vector<StoreId> stores = ChooseStores(monitor, sessions, candidates);
  // A cluster without stores cannot be recovered.
  bool is_confirmed = context.state.stores.empty();
  if (!is_confirmed) is_confirmed = co_await RequestConfirmation(context, sessions, stores, 1);
  if (!is_confirmed) is_confirmed = co_await backups.RequestBackup();
  if (!is_confirmed) {
    co_return absl::UnavailableError(
        "the change is committed, but no storage server has confirmed it; check `petal status`");
  }
  is_confirmed = co_await InformWitnesses(context, monitor, sessions, removes_server);
  if (is_confirmed) co_return absl::OkStatus();
  co_return absl::UnavailableError(
      "the change is committed, but too few servers have confirmed it; start every metadata "
      "server, or another storage server");
}

}  // namespace

Future<bool> RecordEpochOnWitnesses(LeaderContext& context, const StoreMonitor& monitor,
                                    ServerSessions& sessions, size_t server_count) {
  std::vector<StoreId> candidates;
  for (const auto& [id, store] : context.state.stores) {
    if (IsWitnessStore(context.state, id)) candidates.push_back(id);
  }
  return RequestConfirmation(context, sessions, ChooseStores(monitor, sessions, candidates),
                             server_count);
}

Task<CallResult> ConfirmAdminRequest(LeaderContext& context, const StoreMonitor& monitor,
                                     ServerSessions& sessions, BackupWriter& backups,
                                     std::shared_ptr<Channel> client, pb::AdminRequest request,
                                     Task<CallResult> handler) {
  const GlobalState& state = context.state;
  const std::optional<std::string> disk_name = GetChangedDiskName(request);
  if (!disk_name) co_return co_await handler;
  const CallResult answer = co_await client->Call(
      MakePing(), context.node.GetTiming().ScaleLeaderTimeout(kClientTimeout));
  if (!answer.ok())
    co_return absl::UnavailableError("the request was delayed, and is not executed");
  std::vector<StoreId> candidates = ListDiskStores(state, *disk_name);
  CallResult result = co_await handler;
  if (!result.ok()) co_return result;

  for (int index = 1; index < request.create_snapshot_group().members_size(); ++index) {
    const std::string& name = request.create_snapshot_group().members(index).disk();
    PETAL_CO_RETURN_IF_ERROR(co_await ConfirmDiskRecord(context, monitor, sessions, backups, name));
  }
  if (!request.has_delete_disk()) candidates = ListDiskStores(state, *disk_name);
  // Every store records revocations.
  if (request.has_revoke_credentials() && ChooseStores(monitor, sessions, candidates).empty()) {
    for (const auto& [id, store] : state.stores) candidates.push_back(id);
  }
  PETAL_CO_RETURN_IF_ERROR(co_await ConfirmState(context, monitor, sessions, backups, candidates,
                                                 request.has_remove_server()));
  co_return result;
}

Task<Status> ConfirmDiskRecord(LeaderContext& context, const StoreMonitor& monitor,
                               ServerSessions& sessions, BackupWriter& backups,
                               const std::string& name) {
  return ConfirmState(context, monitor, sessions, backups, ListDiskStores(context.state, name),
                      /*removes_server=*/false);
}

}  // namespace petal
