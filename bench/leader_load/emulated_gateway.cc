#include <algorithm>

#include "emulated_nodes.h"
#include "protocol/conversions.h"

namespace petal::leader_load {

EmulatedGateway::EmulatedGateway(Node node, SharedState& shared)
    : node_(std::move(node)), shared_(shared) {
  leader_.Start();
  tasks_.Spawn(ReportSuspects());
}

const std::vector<EmulatedGateway::Member>& EmulatedGateway::ListMembers() {
  if (!members_.empty()) return members_;
  owned_count_ = 0;
  for (const auto& [id, view] : views_) {
    if (!view.config.has_owner) continue;
    ++owned_count_;
    for (const ReplicaEntry& entry : view.config.replicas) {
      if (!entry.IsInWriteSet()) continue;
      members_.push_back({entry.store, entry.incarnation, &view.GetAddress(entry)});
    }
  }
  return members_;
}

size_t EmulatedGateway::CountServedSegments() {
  const bool is_served = std::ranges::all_of(ListMembers(), [this](const Member& member) {
    return shared_.incarnations[member.store] == member.incarnation;
  });
  return is_served ? owned_count_ : 0;
}

Task<Status> EmulatedGateway::Register(Channel& channel) {
  ++shared_.registration_count;
  pb::Request request;
  request.mutable_register_gateway()->set_name(node_.name);
  request.mutable_register_gateway()->set_instance(instance_);
  request.mutable_register_gateway()->set_uri_template("nbd://emulated/{}");
  request.mutable_register_gateway()->set_shard_count(1);
  const CallResult result = co_await channel.Call(request, LeaderLink::kRegistrationTimeout);
  co_return result.status();
}

pb::Request EmulatedGateway::BuildHeartbeat() {
  pb::Request request;
  request.mutable_gateway_heartbeat()->set_applied_epoch(leader_.GetEpoch());
  return request;
}

void EmulatedGateway::ApplyUpdate(const pb::MapUpdate& update) {
  members_.clear();
  for (const pb::SegmentView& view : update.segments()) views_[Decode(view.id())] = Decode(view);
  if (!update.disks().empty()) leader_.RequestHeartbeat();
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
    const std::map<std::string, Time> earlier_times = std::exchange(failure_times_, {});
    for (const Member& member : ListMembers()) {
      if (shared_.incarnations[member.store] != 0) continue;
      const auto earlier = earlier_times.find(*member.address);
      const Time failure_time = earlier == earlier_times.end() ? now : earlier->second;
      if (!failure_times_.emplace(*member.address, failure_time).second) continue;
      // PathFinder needs about this long to find a server unreachable.
      reporter_.Report({.address = *member.address, .is_persistent = now - failure_time > 1s});
    }
  }
}

}  // namespace petal::leader_load
