#include <algorithm>

#include "client/server_link.h"
#include "emulated_nodes.h"
#include "protocol/conversions.h"

namespace petal::leader_load {

EmulatedGateway::EmulatedGateway(Node node, SharedState& shared)
    : node_(std::move(node)), shared_(shared) {
  leader_.Start();
  tasks_.Spawn(ReportSuspects());
}

size_t EmulatedGateway::CountServedSegments() const {
  const auto is_blocking = [this](const ReplicaEntry& entry) {
    return entry.IsInWriteSet() && shared_.incarnations[entry.store] != entry.incarnation;
  };
  return std::ranges::count_if(views_, [&](const auto& entry) {
    const SegmentConfig& config = entry.second.config;
    return config.has_owner && std::ranges::none_of(config.replicas, is_blocking);
  });
}

Task<Status> EmulatedGateway::Register(Channel& channel) {
  ++shared_.registration_count;
  pb::Request request;
  request.mutable_register_gateway()->set_name(node_.name);
  request.mutable_register_gateway()->set_instance(instance_);
  request.mutable_register_gateway()->set_uri_template("nbd://emulated/{}");
  request.mutable_register_gateway()->set_shard_count(1);
  const CallResult result = co_await channel.Call(request, leader_.GetCallTimeout());
  co_return result.status();
}

pb::Request EmulatedGateway::BuildHeartbeat() {
  pb::Request request;
  request.mutable_gateway_heartbeat()->set_applied_epoch(leader_.GetEpoch());
  return request;
}

void EmulatedGateway::ApplyUpdate(const pb::MapUpdate& update) {
  for (const pb::SegmentView& view : update.segments()) views_[Decode(view.id())] = Decode(view);
  if (!update.disks().empty()) leader_.RequestHeartbeat();
}

void EmulatedGateway::HandleLeaderRequest(Channel& channel, const pb::Request& request) {
  if (!request.has_seal_owner()) return;
  pb::Response response;
  *response.mutable_owner_watermark() =
      Encode(Decode(request.seal_owner().view().config()).GetStartVersion());
  channel.Respond(request.id(), std::move(response));
}

Task<> EmulatedGateway::ReportSuspects() {
  const Duration interval = node_.GetTiming().suspicion_timeout;
  co_await Sleep(node_.loop, Duration(node_.loop.GetRandom() % interval.count()));
  while (true) {
    co_await Sleep(node_.loop, interval);
    const Time now = node_.loop.GetTime();
    const std::map<std::string, Time> earlier_times = std::exchange(failure_times_, {});
    for (const auto& [id, view] : views_) {
      for (const ReplicaEntry& entry : view.config.replicas) {
        if (!entry.IsInWriteSet() || shared_.incarnations[entry.store] != 0) continue;
        const std::string& address = view.GetAddress(entry);
        const auto earlier = earlier_times.find(address);
        const Time failure_time = earlier == earlier_times.end() ? now : earlier->second;
        if (!failure_times_.emplace(address, failure_time).second) continue;
        reporter_.Report(address, now - failure_time > ServerLink::kPersistentFailureTime);
      }
    }
  }
}

}  // namespace petal::leader_load
