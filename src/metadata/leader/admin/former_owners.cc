#include "metadata/leader/admin/former_owners.h"

#include <fmt/format.h>

#include <algorithm>

namespace petal {
namespace {

// Returns "" if the gateway has been forgotten.
std::string FindGatewayName(const GlobalState& state, uint64_t instance) {
  for (const auto& [name, gateway] : state.gateways) {
    if (gateway.instance() == instance ||
        std::ranges::count(gateway.earlier_instances(), instance) != 0) {
      return name;
    }
  }
  return "";
}

// Returns whether `instance` has learned that it does not own `disk`, or has provably exited.
bool HasStopped(const GatewaySessions& gateways, const GlobalState& state,
                const pb::DiskRecord& disk, uint64_t instance) {
  const auto& sessions = gateways.GetSessions();
  return std::any_of(sessions.begin(), sessions.end(), [&](const auto& entry) {
    const GatewaySession& session = entry.second;
    if (session.instance != instance) return session.exited_instances.contains(instance);
    const auto gateway = state.gateways.find(session.name);
    return gateway != state.gateways.end() && disk.owner_instance() != instance &&
           disk.id() % gateway->second.shard_count() == session.shard_index &&
           session.is_subscribed && session.applied_epoch >= session.sent_epoch &&
           !session.changed_disks.contains(disk.id());
  });
}

}  // namespace

Status CheckFormerOwnersStopped(const GlobalState& state, GatewaySessions& gateways,
                                const DiskState& disk, const std::set<uint32_t>& segment_indexes) {
  const pb::DiskRecord& record = disk.record;
  std::set<uint64_t> instances = {record.owner_instance()};
  bool has_unknown_owner = false;
  for (const uint32_t index : segment_indexes) {
    const SegmentRecord& segment = disk.segments[index];
    if (!segment.config.has_owner || segment.is_lease_free) continue;
    instances.insert(segment.former_owner_instance);
    has_unknown_owner |=
        segment.former_owner_instance == 0 && segment.config.generation != record.generation();
  }
  // The name and the instance. A gateway has instance 0 until it registers after a recovery.
  std::set<std::pair<std::string, uint64_t>> processes;
  if (has_unknown_owner) {
    instances.insert({record.previous_instance(), record.rebuild_owner_instance()});
    for (const auto& [name, gateway] : state.gateways) processes.emplace(name, gateway.instance());
  }
  for (const uint64_t instance : instances) {
    if (instance != 0) processes.emplace(FindGatewayName(state, instance), instance);
  }
  for (const auto& [name, instance] : processes) {
    if (HasStopped(gateways, state, record, instance)) continue;
    const GatewaySession* session = gateways.FindSession(name, record.id());
    const bool may_confirm =
        session == nullptr
            ? !name.empty() && gateways.MayStillRegister(name, record.id())
            : session->instance == instance && gateways.IsConnected(name, record.id());
    return {may_confirm ? StatusCode::kUnavailable : StatusCode::kFailedPrecondition,
            fmt::format("a process of {} may still run beside the missing servers, and acknowledge "
                        "writes to disk {:?} that would be lost; reconnect it, or make sure that "
                        "it has stopped and add --gateway-stopped",
                        name.empty() ? "a gateway" : name, record.name())};
  }
  return absl::OkStatus();
}

}  // namespace petal
