#include "metadata/leader/admin/command_confirmation.h"

#include <algorithm>
#include <optional>

#include "metadata/commands/ownership_commands.h"

namespace petal {
namespace {

// The first answer suffices, so slow or silent servers delay no command.
constexpr size_t kMaxAskedServerCount = 4;
// A client abandons a connection only after at least this much silence.
constexpr Duration kClientTimeout = 1s;

// Returns the name of the disk that `request` changes, "" if it changes another part of the global
// state, and nothing if it needs no confirmation.
std::optional<std::string> GetChangedDiskName(const pb::AdminRequest& request) {
  if (request.has_create_disk()) return request.create_disk().name();
  if (request.has_resize_disk()) return request.resize_disk().name();
  if (request.has_limit_disk()) return request.limit_disk().name();
  if (request.has_publish_disk()) return request.publish_disk().name();
  if (request.has_delete_disk()) return request.delete_disk().name();
  if (request.has_recover_disk()) return request.recover_disk().name();
  if (request.has_attach_disk()) return GetDiskName(request.attach_disk().name());
  if (request.has_detach_disk()) return GetDiskName(request.detach_disk().name());
  if (request.has_create_snapshot()) return request.create_snapshot().disk();
  if (request.has_cancel_snapshot()) return request.cancel_snapshot().disk();
  if (request.has_delete_snapshot()) return request.delete_snapshot().disk();
  if (request.has_revoke_credentials() || request.has_drain_server() ||
      request.has_remove_server()) {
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

// Returns connected stores among `candidates`, each with another session.
std::vector<StoreId> ChooseStores(const StoreMonitor& monitor, ServerSessions& sessions,
                                  const std::vector<StoreId>& candidates) {
  std::vector<StoreId> stores;
  std::set<std::string> addresses;
  for (const StoreId store : candidates) {
    const ServerSession* session = sessions.FindSession(store);
    if (session == nullptr || monitor.IsDown(store)) continue;
    if (addresses.insert(session->address).second) stores.push_back(store);
    if (stores.size() == kMaxAskedServerCount) break;
  }
  return stores;
}

// Yields whether one of `stores`, a nonempty result of ChooseStores, has made its updates durable.
Future<bool> RequestConfirmation(LeaderContext& context, ServerSessions& sessions,
                                 const std::vector<StoreId>& stores) {
  Future<bool> is_confirmed(context.node.loop);
  const auto pending_count = std::make_shared<size_t>(stores.size());
  for (const StoreId store : stores) {
    ServerSession& session = *sessions.FindSession(store);
    sessions.FlushUpdate(session, context.state.epoch);
    pb::Request request;
    request.mutable_recovery()->set_store_uuid(context.state.stores.at(store).record.uuid());
    session.channel->Call(
        request, context.node.GetTiming().device_timeout,
        [pending_count, set_result = is_confirmed.GetSetter()](const CallResult& result) {
          if (--*pending_count == 0 || result.ok()) set_result(result.ok());
        });
  }
  return is_confirmed;
}

}  // namespace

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

  if (!request.has_delete_disk()) candidates = ListDiskStores(state, *disk_name);
  // Every store records revocations.
  if (request.has_revoke_credentials() && ChooseStores(monitor, sessions, candidates).empty()) {
    for (const auto& [id, store] : state.stores) candidates.push_back(id);
  }
  const std::vector<StoreId> stores = ChooseStores(monitor, sessions, candidates);
  // A cluster without stores cannot be recovered.
  bool is_confirmed = state.stores.empty();
  if (!stores.empty()) is_confirmed = co_await RequestConfirmation(context, sessions, stores);
  if (!is_confirmed) is_confirmed = co_await backups.RequestBackup();
  if (is_confirmed) co_return result;
  co_return absl::UnavailableError(
      "the change is committed, but no storage server has confirmed it; check `petal status`");
}

}  // namespace petal
