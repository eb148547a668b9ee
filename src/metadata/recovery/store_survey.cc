#include "metadata/recovery/store_survey.h"

#include <fmt/format.h>

#include "base/coverage.h"
#include "metadata/recovery/backup.h"
#include "metadata/recovery/member_selection.h"
#include "protocol/conversions.h"

namespace petal {
namespace {

constexpr Duration kCallTimeout = 20s;
// With the retained watermarks, a page stays below Channel::kMaxClientFrameSize.
constexpr uint32_t kSegmentsPerPage = 8192;

Status MakeRecoveryError() { return absl::UnavailableError("the metadata is being recovered"); }

// The write set of an exited owner is unknown, so its reports name store 0, which is never present.
void AddEarlierWatermarks(const std::string& gateway, const pb::EarlierWatermarks& earlier,
                          OwnerReports& reports) {
  for (const pb::SegmentWatermark& watermark : earlier.watermarks()) {
    pb::OwnedSegments::Segment& latest = reports[Decode(watermark.segment())];
    if (latest.has_watermark() && Decode(watermark.version()) <= Decode(latest.watermark()))
      continue;
    *latest.mutable_watermark() = watermark.version();
    *latest.mutable_base() = watermark.base();
    latest.set_gateway(gateway);
    latest.clear_write_set();
    latest.add_write_set(0);
  }
}

}  // namespace

StoreSurvey::StoreSurvey(Node& node)
    : node_(node),
      listener_(
          node,
          [this](Channel&) {
            return Channel::Handlers{.on_request =
                                         std::bind_front(&StoreSurvey::HandleRequest, this)};
          },
          [](const std::string&) { return false; }) {}

void StoreSurvey::HandleRequest(Channel& channel, const pb::Request& request) {
  const pb::Hello& peer = channel.GetPeer();
  const bool is_storage = peer.role() == pb::ROLE_STORAGE;
  const bool is_gateway =
      peer.role() == pb::ROLE_GATEWAY && peer.feature_level() >= kFeatureLevelV06;
  if (peer.role() == pb::ROLE_GATEWAY) {
    const Time now = node_.loop.GetTime();
    GatewayContact& contact =
        gateway_contacts_.try_emplace(peer.name(), GatewayContact{now}).first->second;
    contact.last_time = now;
    contact.must_register = peer.feature_level() >= kFeatureLevelV07;
  }
  if (is_gateway && !request.has_find_leader()) return HandleGatewayRequest(channel, request);
  if (request.has_find_leader()) {
    pb::Response response;
    response.mutable_leader_hint()->set_is_leader(is_storage || is_gateway);
    return channel.Respond(request.id(), std::move(response));
  }
  if (is_storage && request.register_server().name() == peer.name()) {
    pb::RegisterServer server = request.register_server();
    server.clear_stores();
    for (const pb::RegisterServer::Store& store : request.register_server().stores()) {
      if (const auto known = stores_.find(store.uuid()); known != stores_.end()) {
        if (known->second.server.address() == server.address()) continue;
        duplicate_error_ = absl::FailedPreconditionError(
            fmt::format("{} runs at both {} and {}; stop the copy", known->second.GetName(),
                        known->second.server.address(), server.address()));
        continue;
      }
      const SurveyedStore& surveyed = silent_stores_[store.uuid()] = {
          server, store, channel.GetPeerSerial(), peer.feature_level()};
      if (store.has_failed()) continue;
      if (pending_uuids_.insert(store.uuid()).second) tasks_.Spawn(AddStore(surveyed));
    }
  }
  channel.Respond(request.id(), MakeRecoveryError());
}

void StoreSurvey::HandleGatewayRequest(Channel& channel, const pb::Request& request) {
  const std::string& name = channel.GetPeer().name();
  GatewayContact& contact = gateway_contacts_.at(name);
  if (!request.has_register_gateway()) {
    AddEarlierWatermarks(name, request.earlier_watermarks(), owner_reports_);
    // A gateway of 0.6.0 would delete a report that has succeeded.
    const bool is_accepted = contact.must_register && request.has_earlier_watermarks();
    return channel.Respond(request.id(),
                           is_accepted ? CallResult(pb::Response()) : MakeRecoveryError());
  }
  const pb::RegisterGateway& registration = request.register_gateway();
  pb::HistoryPosition& position = gateway_positions_[name];
  if (registration.last_update().epoch() > position.stamp().epoch()) {
    position.set_installation_id(
        std::max(registration.installation_id(), registration.update_installation_id()));
    *position.mutable_stamp() = registration.last_update();
  }
  if (registration.instance() != contact.registration.instance()) contact.reported_shards.clear();
  contact.registration = registration;
  tasks_.Spawn(QueryGateway(channel.shared_from_this(), request));
}

// The gateway closes the connection once its registration is answered.
Task<> StoreSurvey::QueryGateway(std::shared_ptr<Channel> channel, pb::Request request) {
  GatewayContact& contact = gateway_contacts_.at(channel->GetPeer().name());
  const Status status = co_await FetchOwnerReports(*channel);
  channel->Respond(request.id(), MakeRecoveryError());
  if (status.ok() && request.register_gateway().instance() == contact.registration.instance())
    contact.reported_shards.insert(request.register_gateway().shard_index());
}

Task<Status> StoreSurvey::FetchOwnerReports(Channel& channel) {
  const std::string gateway = channel.GetPeer().name();
  pb::Request request;
  pb::ListOwnedSegments& page = *request.mutable_list_owned_segments();
  page.set_max_segment_count(kSegmentsPerPage);
  while (true) {
    PETAL_CO_ASSIGN_OR_RETURN(const pb::Response response,
                              co_await channel.Call(request, kCallTimeout));
    for (const pb::OwnedSegments::Segment& report : response.owned_segments().segments()) {
      pb::OwnedSegments::Segment& latest = owner_reports_[Decode(report.id())];
      if (Decode(report.watermark()) < Decode(latest.watermark())) continue;
      latest = report;
      latest.set_gateway(gateway);
    }
    for (const pb::EarlierWatermarks& retained : response.retained_watermarks())
      AddEarlierWatermarks(gateway, retained, retained_reports_[retained.instance()]);
    if (response.next_owned_disk() <= page.first_disk()) co_return absl::OkStatus();
    page.set_first_disk(response.next_owned_disk());
  }
}

bool StoreSurvey::HasSurveyedGateway(const std::string& gateway) const {
  const auto entry = gateway_contacts_.find(gateway);
  if (entry == gateway_contacts_.end()) return false;
  const GatewayContact& contact = entry->second;
  if (contact.must_register || contact.registration.shard_count() != 0)
    return contact.reported_shards.size() >= std::max(contact.registration.shard_count(), 1U);
  return contact.last_time - contact.first_time >= kMinSurveyTime;
}

std::set<std::string> StoreSurvey::ListRunningGateways() const {
  std::set<std::string> names;
  for (const auto& [name, contact] : gateway_contacts_) {
    if (!contact.registration.uri_template().empty()) names.insert(name);
  }
  return names;
}

OwnerReports StoreSurvey::BuildOwnerReports(const SurveyedStores& members) const {
  OwnerReports reports = owner_reports_;
  for (const auto& [installation_id, retained] : retained_reports_) {
    if (!HasInstallation(members, installation_id)) continue;
    for (const auto& [id, report] : retained) {
      if (Decode(report.watermark()) > Decode(reports[id].watermark())) reports[id] = report;
    }
  }
  return reports;
}

Future<CallResult> StoreSurvey::CallStore(const SurveyedStore& store, pb::RecoveryRequest action) {
  std::shared_ptr<Channel>& channel = channels_[store.server.address()];
  if (!channel || !channel->IsOpen()) {
    channel = Channel::Connect(node_, pb::ROLE_STORAGE, store.server.address());
  }
  action.set_store_uuid(store.description.uuid());
  pb::Request request;
  *request.mutable_recovery() = std::move(action);
  return channel->Call(request, kCallTimeout);
}

Future<CallResult> StoreSurvey::FetchBackupChunk(const SurveyedStore& store, uint32_t index) {
  pb::RecoveryRequest action;
  action.set_get_backup_chunk(index);
  return CallStore(store, std::move(action));
}

Task<> StoreSurvey::AddStore(SurveyedStore store) {
  const std::string uuid = store.description.uuid();
  const CallResult result = co_await FetchBackupChunk(store, 0);
  pending_uuids_.erase(uuid);
  // Its server tries to register again.
  if (!result.ok()) co_return;
  store.hints = result->recovery().hints();
  backups_.emplace(result->recovery().backup_chunk().epoch(), uuid);
  silent_stores_.erase(uuid);
  stores_.emplace(uuid, std::move(store));
}

Task<StatusOr<GlobalState>> StoreSurvey::LoadBackup(const SurveyedStore& store) {
  std::string bytes;
  for (uint32_t index = 0, chunk_count = 1; index < chunk_count; ++index) {
    PETAL_CO_ASSIGN_OR_RETURN(const pb::Response response, co_await FetchBackupChunk(store, index));
    chunk_count = response.recovery().backup_chunk().chunk_count();
    bytes += response.recovery().backup_chunk().data();
  }
  co_return DecodeBackup(bytes, node_.cluster.cluster_id);
}

Task<> StoreSurvey::LoadNewerBackup(GlobalState& state) {
  while (!backups_.empty() && backups_.rbegin()->first > state.epoch) {
    const std::string uuid = backups_.extract(std::prev(backups_.end())).value().second;
    if (!stores_.contains(uuid)) continue;
    StatusOr<GlobalState> backup = co_await LoadBackup(stores_.at(uuid));
    if (!backup.ok() || !IsSameInstallation(state, *backup)) continue;
    MarkCovered("recovery.stored_backup");
    state = *std::move(backup);
    RevokeCredentials(state.revoked_serials);
  }
}

bool StoreSurvey::RevokeCredentials(std::span<const uint64_t> serials) {
  node_.revocations.Add(serials);
  const auto is_revoked = [this](const auto& entry) {
    return node_.revocations.GetSerials().contains(entry.second.serial);
  };
  std::erase_if(silent_stores_, is_revoked);
  return std::erase_if(stores_, is_revoked) != 0;
}

Task<Status> StoreSurvey::FetchInventories(SurveyedStores& stores, pb::RecoveryRequest action) {
  std::vector<Future<CallResult>> replies;
  for (const auto& [uuid, store] : stores) replies.push_back(CallStore(store, action));
  auto next_reply = replies.begin();
  for (auto& [uuid, store] : stores) {
    Future<CallResult>& reply = *next_reply++;
    CallResult result = co_await reply;
    if (!result.ok()) {
      co_return absl::UnavailableError(fmt::format("cannot {} {}: {}",
                                                   action.has_fence_epoch() ? "fence" : "list",
                                                   store.GetName(), GetMessage(result.status())));
    }
    pb::RecoveryResponse& response = *result->mutable_recovery();
    store.inventory = std::move(*response.mutable_inventory());
    store.inventory.mutable_deleted_disks()->MergeFrom(response.hints().deleted_disks());
  }
  co_return absl::OkStatus();
}

Task<Status> StoreSurvey::ListInventories(SurveyedStores& stores) {
  pb::RecoveryRequest action;
  action.set_list_inventory(true);
  return FetchInventories(stores, std::move(action));
}

Task<Status> StoreSurvey::DropReplicas(const SurveyedStore& store,
                                       pb::RecoveryRequest::Segments segments) {
  pb::RecoveryRequest action;
  *action.mutable_drop_replicas() = std::move(segments);
  const CallResult result = co_await CallStore(store, std::move(action));
  if (result.ok()) co_return absl::OkStatus();
  co_return absl::UnavailableError(fmt::format("cannot delete the superseded replicas of {}: {}",
                                               store.GetName(), GetMessage(result.status())));
}

Task<Status> StoreSurvey::FenceStores(SurveyedStores& stores, Epoch fence_epoch) {
  pb::RecoveryRequest action;
  action.set_fence_epoch(fence_epoch);
  return FetchInventories(stores, std::move(action));
}

}  // namespace petal
