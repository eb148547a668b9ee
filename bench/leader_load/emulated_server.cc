#include "emulated_nodes.h"
#include "protocol/conversions.h"

namespace petal::leader_load {
namespace {

constexpr Duration kDiskUsageInterval = 5s;

}  // namespace

EmulatedServer::EmulatedServer(Node node, SharedState& shared,
                               const pb::RegisterServer& registration)
    : node_(std::move(node)),
      shared_(shared),
      listener_(
          node_,
          [this](Channel&) {
            return Channel::Handlers{.on_request = [this](Channel& channel, const auto& request) {
              HandleLeaderRequest(channel, request);
            }};
          },
          [](const std::string&) { return false; }) {
  *registration_.mutable_register_server() = registration;
  const std::string& address = registration.address();
  if (const Status status = listener_.Listen(address); !status.ok()) {
    AbortWithMessage(GetMessage(status));
  }
  shared_.is_running.at(address) = true;
  leader_.Start();
}

EmulatedServer::~EmulatedServer() {
  shared_.is_running.at(registration_.register_server().address()) = false;
  for (const auto& [id, store] : stores_) shared_.incarnations.at(id) = 0;
  ++shared_.kill_count;
}

Task<Status> EmulatedServer::Register(Channel& channel) {
  ++shared_.registration_count;
  PETAL_CO_ASSIGN_OR_RETURN(const pb::Response response,
                            co_await channel.Call(registration_, LeaderLink::kRegistrationTimeout));
  for (const pb::ServerRegistration::Store& store : response.server_registration().stores()) {
    stores_.try_emplace(store.id());
    shared_.incarnations.at(store.id()) = store.incarnation();
  }
  disk_usage_time_ = {};
  co_return absl::OkStatus();
}

pb::Request EmulatedServer::BuildHeartbeat() {
  const bool includes_disk_usages = node_.loop.GetTime() >= disk_usage_time_;
  if (includes_disk_usages) disk_usage_time_ = node_.loop.GetTime() + kDiskUsageInterval;
  pb::Request request;
  request.mutable_server_heartbeat()->set_applied_epoch(leader_.GetEpoch());
  for (const auto& [id, store] : stores_) {
    pb::ServerHeartbeat::Store& message = *request.mutable_server_heartbeat()->add_stores();
    message.set_id(id);
    message.set_commit_counter(++commit_counter_);
    for (const SegmentId segment : store.synced) {
      const SegmentConfig& config = store.configs.at(segment);
      pb::ServerHeartbeat::Replica& report = *message.add_synced();
      *report.mutable_segment() = Encode(segment);
      report.set_join_epoch(config.FindReplica(id)->join_epoch);
      report.set_generation(config.generation);
    }
    if (!includes_disk_usages) continue;
    message.set_includes_disk_usages(true);
    pb::ServerHeartbeat::DiskUsage* usage = nullptr;
    for (const auto& [segment, config] : store.configs) {
      if (usage == nullptr || usage->disk() != segment.disk) usage = message.add_disk_usages();
      usage->set_disk(segment.disk);
      usage->set_replica_count(usage->replica_count() + 1);
    }
  }
  return request;
}

void EmulatedServer::ApplyUpdate(const pb::MapUpdate& update) {
  for (const pb::SegmentView& view : update.segments()) {
    const SegmentConfig config = Decode(view.config());
    const SegmentId segment = Decode(view.id());
    auto& holders = holders_[segment];
    for (const StoreId id : std::exchange(holders, {})) {
      if (config.FindReplica(id) == nullptr) ApplyConfig(id, segment, config);
    }
    for (const ReplicaEntry& entry : config.replicas) {
      if (!stores_.contains(entry.store)) continue;
      holders.push_back(entry.store);
      ApplyConfig(entry.store, segment, config);
    }
  }
}

void EmulatedServer::ApplyConfig(StoreId id, SegmentId segment, const SegmentConfig& config) {
  Store& store = stores_.at(id);
  const ReplicaEntry* entry = config.FindReplica(id);
  store.synced.erase(segment);
  if (entry == nullptr) {
    store.configs.erase(segment);
    return;
  }
  store.configs[segment] = config;
  if (entry->state != ReplicaState::kSyncing || entry->incarnation != shared_.incarnations[id]) {
    return;
  }
  store.synced.insert(segment);
  leader_.RequestHeartbeat();
}

pb::Response EmulatedServer::BuildSealReports(const pb::Seal& seal) const {
  pb::Response response;
  for (const pb::Seal::Segment& segment : seal.segments()) {
    const StoreId store = segment.store() != 0 ? segment.store() : seal.store();
    const SegmentConfig& config = stores_.at(store).configs.at(Decode(segment.view().id()));
    const ReplicaProgress progress{.last = config.GetStartVersion(),
                                   .join_epoch = config.FindReplica(store)->join_epoch};
    *response.mutable_seal_reports()->add_reports()->mutable_progress() = Encode(progress);
  }
  return response;
}

void EmulatedServer::HandleLeaderRequest(Channel& channel, const pb::Request& request) {
  Responder responder(channel, request);
  if (request.has_seal()) {
    responder.Send(BuildSealReports(request.seal()));
  } else if (request.has_recovery()) {
    responder.SendStatus(absl::OkStatus());
  } else if (request.has_probe()) {
    pb::Response response;
    response.set_is_reachable(shared_.is_running.at(request.probe().address()));
    responder.Send(std::move(response));
  } else if (request.has_announce_leader()) {
    leader_.FollowLeader(request.announce_leader());
    responder.SendStatus(absl::OkStatus());
  }
}

}  // namespace petal::leader_load
