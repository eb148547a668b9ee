#include "metadata/leader/admin/backup_writer.h"

#include <algorithm>
#include <tuple>

#include "base/coverage.h"
#include "metadata/recovery/backup.h"

namespace petal {
namespace {

constexpr size_t kCopyCount = 3;
constexpr size_t kChunkBytes = 256 * kKiB;
constexpr Duration kMinInterval = 10s;
constexpr Duration kMaxInterval = 10min;
// A command that waits for a backup repeats its request at once.
constexpr Duration kFailureDelay = 1s;
// Serializing blocks the leader, so the minimum interval grows with the state.
constexpr Duration kIntervalPerByte = 20us;

// A change of this value starts a backup after the minimum interval.
auto SummarizeDirectory(const GlobalState& state) {
  // A recovery waits for the gateways as witnesses, but for no library client.
  const auto gateway_count = std::ranges::count_if(
      state.gateways, [](const auto& entry) { return !entry.second.uri_template().empty(); });
  // A recovery counts a device as missing if its rollback is newer than the backup.
  Epoch rollback_epoch = 0;
  for (const auto& [id, boot] : state.store_boots)
    rollback_epoch = std::max(rollback_epoch, boot.trusted_since);
  return std::tuple(gateway_count, rollback_epoch, state.last_store_id, state.stores.size(),
                    state.last_disk_id, state.disks.size(), state.revoked_serials.size(),
                    state.absent_replicas.GetConflicts().size(), state.feature_level);
}

size_t CountConnectedServers(const ServerSessions& servers) {
  std::set<std::string> names;
  for (const auto& [address, session] : servers.GetSessions()) {
    if (!session.stores.empty()) names.insert(session.channel->GetPeer().name());
  }
  return names.size();
}

}  // namespace

BackupWriter::BackupWriter(LeaderContext& context, const StoreMonitor& monitor,
                           ServerSessions& servers)
    : context_(context), monitor_(monitor), servers_(servers) {
  tasks_.Spawn(RunBackups());
}

Future<std::set<ServerId>> BackupWriter::RequestBackup() {
  Future<std::set<ServerId>> servers(context_.node.loop);
  requests_.emplace(context_.state.epoch, servers.GetSetter());
  AnswerRequests(saved_epoch_, saved_servers_);
  if (!requests_.empty() && wake_) wake_(true);
  return servers;
}

void BackupWriter::AnswerRequests(Epoch epoch, const std::set<ServerId>& servers) {
  while (!requests_.empty() && requests_.begin()->first <= epoch) {
    requests_.extract(requests_.begin()).mapped()(servers);
  }
}

Task<> BackupWriter::RunBackups() {
  const GlobalState& state = context_.state;
  decltype(SummarizeDirectory(state)) saved_directory;
  Time due_time = context_.GetTime();
  Duration interval = kMinInterval;
  size_t copy_count = 0;
  while (true) {
    if (requests_.empty()) {
      Future<bool> woken(context_.node.loop);
      woken.SetAfter(interval, false);
      wake_ = woken.GetSetter();
      co_await woken;
    }
    const auto directory = SummarizeDirectory(state);
    const bool lacks_copies = copy_count < std::min(kCopyCount, CountConnectedServers(servers_));
    if (requests_.empty() && directory == saved_directory && context_.GetTime() < due_time &&
        !lacks_copies)
      continue;
    const std::string backup =
        EncodeBackup(state, context_.node.cluster.cluster_id, context_.workers);
    interval = std::max(kMinInterval, kIntervalPerByte * static_cast<int64_t>(backup.size()));
    const Epoch epoch = state.epoch;
    const std::set<ServerId> servers = co_await WriteCopies(backup, epoch);
    copy_count = servers.size();
    AnswerRequests(epoch, servers);
    if (copy_count == 0) {
      co_await Sleep(context_.node.loop, kFailureDelay);
      continue;
    }
    MarkCovered("metadata.backup_written");
    saved_directory = directory;
    due_time = context_.GetTime() + kMaxInterval;
  }
}

// One at a time, because a store drops its former backup at the first chunk.
Task<std::set<ServerId>> BackupWriter::WriteCopies(const std::string& backup, Epoch epoch) {
  std::set<StoreId> tried_stores;
  std::set<ServerId> used_servers;
  while (used_servers.size() < kCopyCount && tried_stores.size() < 16 * kCopyCount) {
    const StoreId store = ChooseStore(tried_stores, used_servers);
    if (store == 0) break;
    tried_stores.insert(store);
    const ServerId server = context_.state.GetServerOf(store).id();
    const Status status = co_await WriteCopy(store, backup, epoch);
    if (!status.ok()) continue;
    used_servers.insert(server);
    if (used_servers.size() < 2) continue;
    saved_epoch_ = epoch;
    saved_servers_ = used_servers;
    AnswerRequests(epoch, used_servers);
  }
  co_return used_servers;
}

StoreId BackupWriter::ChooseStore(const std::set<StoreId>& tried_stores,
                                  const std::set<ServerId>& used_servers) const {
  const auto& racks = context_.state.placement.server_racks;
  StoreId same_rack_store = 0;
  for (const auto& [id, store] : context_.state.stores) {
    const ServerId server = store.record.server();
    if (tried_stores.contains(id) || used_servers.contains(server) || store.record.is_expelled() ||
        servers_.FindSession(id) == nullptr || monitor_.IsDown(id)) {
      continue;
    }
    const auto shares_rack = [&](ServerId other) {
      // It may have been removed since it got its copy.
      return racks.contains(other) && racks.at(other) == racks.at(server);
    };
    if (std::ranges::none_of(used_servers, shares_rack)) return id;
    if (same_rack_store == 0) same_rack_store = id;
  }
  return same_rack_store;
}

Task<Status> BackupWriter::WriteCopy(StoreId store, const std::string& backup, Epoch epoch) {
  pb::Request request;
  request.mutable_recovery()->set_store_uuid(context_.state.stores.at(store).record.uuid());
  pb::BackupChunk& chunk = *request.mutable_recovery()->mutable_put_backup_chunk();
  chunk.set_epoch(epoch);
  chunk.set_chunk_count(DivideRoundingUp(backup.size(), kChunkBytes));
  for (uint32_t index = 0; index < chunk.chunk_count(); ++index) {
    const ServerSession* session = servers_.FindSession(store);
    if (session == nullptr) co_return absl::UnavailableError("the store has disconnected");
    chunk.set_index(index);
    chunk.set_data(backup.substr(index * kChunkBytes, kChunkBytes));
    const CallResult result =
        co_await session->channel->Call(request, context_.node.GetTiming().device_timeout);
    PETAL_CO_RETURN_IF_ERROR(result.status());
  }
  co_return absl::OkStatus();
}

}  // namespace petal
