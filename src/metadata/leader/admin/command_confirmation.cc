#include "metadata/leader/admin/command_confirmation.h"

#include <algorithm>

#include "metadata/commands/changed_disks.h"
#include "metadata/rules/command_witnesses.h"

namespace petal {
namespace {

// The first answers suffice, so slow or silent servers delay no command.
constexpr size_t kMaxAskedServerCount = 4;
// A client abandons a connection only after at least this much silence.
constexpr Duration kClientTimeout = 1s;
constexpr Duration kLastVoteTimeout = 100ms;

// Returns whether `request` changes a part of the global state that is no disk, and that a metadata
// recovery must keep.
bool ChangesMembership(const pb::AdminRequest& request) {
  return request.has_revoke_credentials() || request.has_drain_server() ||
         request.has_drain_device() || request.has_remove_server();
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

// Returns the disks that have a snapshot of the request with `idempotency_key`.
std::vector<std::string> ListGroupMembers(const GlobalState& state, uint64_t idempotency_key) {
  std::vector<std::string> names;
  for (const auto& [id, disk] : state.disks) {
    if (std::ranges::count(disk.record.snapshots(), idempotency_key,
                           &pb::SnapshotRecord::idempotency_key) != 0) {
      names.push_back(disk.record.name());
    }
  }
  return names;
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

// Returns the number of servers that must store a change. A recovery may lack any one of them, so
// it is 1 only if no second server has a connected store that is in use.
size_t CountRequiredServers(const LeaderContext& context, const StoreMonitor& monitor,
                            ServerSessions& sessions) {
  std::vector<StoreId> candidates;
  for (const auto& [id, store] : context.state.stores) {
    if (!store.record.is_expelled()) candidates.push_back(id);
  }
  return ChooseStores(monitor, sessions, candidates).size() >= 2 ? 2 : 1;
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
  const paxos::ReplicatedLog& log = context.log.GetLog();
  co_return status.ok() && (log.IsStoredOnAllVoters() || log.IsStoredTwiceInEveryQuorum());
}

// Yields whether enough servers have the present state, in the records of `candidates` or in a
// backup.
Task<bool> SaveState(LeaderContext& context, const StoreMonitor& monitor, ServerSessions& sessions,
                     BackupWriter& backups, std::vector<StoreId> candidates) {
  // A cluster without stores cannot be recovered.
  if (context.state.stores.empty()) co_return true;
  const auto confirm_records = [&](size_t server_count) {
    return RequestConfirmation(context, sessions, ChooseStores(monitor, sessions, candidates),
                               server_count);
  };
  const bool is_confirmed =
      co_await confirm_records(CountRequiredServers(context, monitor, sessions));
  if (is_confirmed) co_return true;
  const std::set<ServerId> backup_servers = co_await backups.RequestBackup();
  const size_t required_count = CountRequiredServers(context, monitor, sessions);
  if (backup_servers.size() >= required_count) co_return true;
  // A full device takes no backup, but can still replace its records.
  std::erase_if(candidates, [&](StoreId id) {
    const StoreState* store = context.state.FindStore(id);
    return store == nullptr || backup_servers.contains(store->record.server());
  });
  co_return co_await confirm_records(required_count - backup_servers.size());
}

Task<Status> ConfirmState(LeaderContext& context, const StoreMonitor& monitor,
                          ServerSessions& sessions, BackupWriter& backups,
                          std::vector<StoreId> candidates, bool removes_server) {
  bool is_confirmed =
      co_await SaveState(context, monitor, sessions, backups, std::move(candidates));
  if (!is_confirmed) {
    co_return absl::UnavailableError(
        "the change is committed, but no storage server has confirmed it, or only one of two; "
        "check `petal status` for servers that are down or full");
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
  std::vector<std::string> disk_names = ListChangedDisks(request);
  if (disk_names.empty() && !ChangesMembership(request)) {
    CallResult result = co_await handler;
    // These requests must work without storage servers, so only their keys are saved, if possible.
    if (result.ok() && request.has_request_id() && state.HasSeenKey(request.idempotency_key())) {
      const std::set<ServerId> backup_servers = co_await backups.RequestBackup();
      if (backup_servers.empty()) co_await RecordEpochOnWitnesses(context, monitor, sessions, 1);
    }
    co_return result;
  }
  const std::string disk_name = disk_names.empty() ? "" : disk_names.front();
  const CallResult answer = co_await client->Call(
      MakePing(), context.node.GetTiming().ScaleLeaderTimeout(kClientTimeout));
  if (!answer.ok())
    co_return absl::UnavailableError("the request was delayed, and is not executed");
  // If an earlier attempt has deleted the disk, its stores are unknown, and a backup confirms it.
  std::vector<StoreId> candidates;
  if (!state.HasSeenKey(request.idempotency_key())) candidates = ListDiskStores(state, disk_name);
  CallResult result = co_await handler;
  if (!result.ok()) co_return result;

  // A cancellation names one member, and its success reports the whole group as created.
  if (request.has_cancel_snapshot()) {
    const std::vector<std::string> members = ListGroupMembers(state, request.idempotency_key());
    bool is_saved = members.size() < 2;
    if (!is_saved) {
      const std::set<ServerId> backup_servers = co_await backups.RequestBackup();
      is_saved = backup_servers.size() >= CountRequiredServers(context, monitor, sessions);
    }
    if (!is_saved) disk_names.insert(disk_names.end(), members.begin(), members.end());
  }
  for (size_t index = 1; index < disk_names.size(); ++index) {
    PETAL_CO_RETURN_IF_ERROR(
        co_await ConfirmDiskRecord(context, monitor, sessions, backups, disk_names[index]));
  }
  if (!request.has_delete_disk()) candidates = ListDiskStores(state, disk_name);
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
