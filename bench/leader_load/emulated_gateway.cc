#include <algorithm>

#include "emulated_nodes.h"
#include "protocol/conversions.h"

namespace petal::leader_load {

EmulatedGateway::EmulatedGateway(Node node, SharedState& shared)
    : node_(std::move(node)), shared_(shared) {
  leader_.Start();
  tasks_.Spawn(ReportSuspects());
}

void EmulatedGateway::CheckView(const SegmentView& view) {
  const auto earlier = unserved_.extract(view.id);
  for (const ReplicaEntry& entry : view.config.replicas) {
    // The first views may arrive before their servers have registered.
    if (shared_.kill_count == 0 || !entry.IsInWriteSet() ||
        shared_.incarnations[entry.store] == entry.incarnation)
      continue;
    const std::string& address = view.GetAddress(entry);
    unserved_[view.id].push_back(address);
    ++failed_servers_.try_emplace(address, FailedServer{node_.loop.GetEventTime()})
          .first->second.segment_count;
  }
  if (!earlier) return;
  progress_.served_time = node_.loop.GetTime();
  for (const std::string& address : earlier.mapped()) {
    if (--failed_servers_.at(address).segment_count == 0) failed_servers_.erase(address);
  }
}

void EmulatedGateway::CheckViewsAfterKills() {
  const uint64_t kill_count = shared_.kill_count;
  if (std::exchange(checked_kill_count_, kill_count) == kill_count) return;
  // A scan of all views would delay the other nodes of this thread.
  const auto is_running = [this](StoreId store) { return shared_.incarnations[store] != 0; };
  if (std::ranges::all_of(used_stores_, is_running)) return;
  for (const auto& [id, view] : views_) {
    if (!std::ranges::all_of(view.config.replicas, is_running, &ReplicaEntry::store))
      CheckView(view);
  }
}

SegmentProgress EmulatedGateway::GetProgress() {
  CheckViewsAfterKills();
  progress_.served_count = views_.size() - unserved_.size();
  return progress_;
}

pb::RegisterGateway EmulatedGateway::BuildRegistration(const std::string& name) {
  pb::RegisterGateway request;
  request.set_name(name);
  request.set_instance(std::hash<std::string>()(name));
  request.set_uri_template("nbd://emulated/{}");
  request.set_shard_count(1);
  return request;
}

Task<Status> EmulatedGateway::Register(Channel& channel) {
  ++shared_.registration_count;
  pb::Request request;
  *request.mutable_register_gateway() = BuildRegistration(node_.name);
  const CallResult result = co_await channel.Call(request, LeaderLink::kRegistrationTimeout);
  co_return result.status();
}

pb::Request EmulatedGateway::BuildHeartbeat() {
  pb::Request request;
  request.mutable_gateway_heartbeat()->set_applied_epoch(leader_.GetEpoch());
  request.mutable_gateway_heartbeat()->set_server_sample_size(server_sample_size_);
  return request;
}

void EmulatedGateway::HandleHeartbeatResponse(const pb::Response& response) {
  if (response.has_server_sample()) server_sample_size_ = response.server_sample().addresses_size();
}

void EmulatedGateway::ApplyUpdate(const pb::MapUpdate& update) {
  shared_.view_count += update.segments_size();
  for (const pb::SegmentView& view : update.segments()) {
    if (view.config().has_owner()) {
      for (const pb::ReplicaEntry& entry : view.config().replicas())
        used_stores_.insert(entry.store());
      CheckView(views_[Decode(view.id())] = Decode(view));
    }
  }
  if (!update.segments().empty()) progress_.view_time = node_.loop.GetTime();
  for (const pb::DiskView& disk : update.disks()) {
    if (disk.has_pending_snapshot()) tasks_.Spawn(CommitSnapshot(disk));
  }
  if (!update.disks().empty()) leader_.RequestHeartbeat();
}

Task<> EmulatedGateway::CommitSnapshot(pb::DiskView disk) {
  pb::Request request;
  request.mutable_owner_request()->set_action(pb::OwnerRequest::COMMIT_SNAPSHOT);
  request.mutable_owner_request()->set_disk(disk.id());
  request.mutable_owner_request()->set_generation(disk.generation());
  request.mutable_owner_request()->set_head_layer(disk.head_layer());
  while (true) {
    if (const std::shared_ptr<Channel> channel = leader_.GetChannel()) {
      const CallResult result = co_await channel->Call(request, leader_.GetCallTimeout());
      if (result.ok() || channel->IsOpen()) co_return;
    }
    co_await Sleep(node_.loop, node_.GetTiming().suspicion_timeout);
  }
}

void EmulatedGateway::HandleLeaderRequest(Channel& channel, const pb::Request& request) {
  if (!request.has_seal_owned_segments()) {
    // An emulated attachment has no endpoint, and there is no connection to relay a call on.
    return Responder(channel, request)
        .SendStatus(request.has_get_endpoint()
                        ? absl::OkStatus()
                        : absl::FailedPreconditionError("the gateway is emulated"));
  }
  pb::Response response;
  const auto get_watermark = [this](const pb::SegmentView& view) {
    return Encode(views_.at(Decode(view.id())).config.GetStartVersion());
  };
  for (const pb::Seal::Segment& segment : request.seal_owned_segments().segments()) {
    *response.mutable_seal_reports()->add_reports()->mutable_highest_watermark() =
        get_watermark(segment.view());
  }
  channel.Respond(request.id(), std::move(response));
}

Task<> EmulatedGateway::ReportSuspects() {
  const Duration interval = node_.GetTiming().suspicion_timeout;
  co_await Sleep(node_.loop, Duration(node_.loop.GetRandom() % interval.count()));
  while (true) {
    co_await Sleep(node_.loop, interval);
    const Time now = node_.loop.GetTime();
    CheckViewsAfterKills();
    for (const auto& [address, failure] : failed_servers_) {
      if (shared_.is_running.at(address)) continue;
      // A gateway needs about this long to find a server unreachable.
      reporter_.Report({.address = address, .is_persistent = now - failure.notice_time > 1s});
    }
  }
}

}  // namespace petal::leader_load
