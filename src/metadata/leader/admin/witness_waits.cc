#include "metadata/leader/admin/witness_waits.h"

#include <fmt/format.h>

namespace petal {

bool WitnessWaits::AddSegment(uint32_t index) {
  const SegmentRecord& segment = disk_.segments[index];
  std::set<std::string> unproven_servers;
  std::set<std::string> absent_nodes;
  for (const ReplicaEntry& entry : segment.config.replicas) {
    if (!entry.IsInWriteSet() && !entry.IsReplaced()) continue;
    const StoreFacts store = monitor_.GetFacts(entry.store);
    const std::string& name = state_.GetServerOf(entry.store).name();
    if (store.liveness != Liveness::kUp) {
      if (!state_.stores.at(entry.store).record.is_replaced()) absent_nodes.insert(name);
    } else if (entry.incarnation >= store.trusted_since &&
               !store.IsIntactSince(entry.incarnation)) {
      unproven_servers.insert(name);
    }
  }
  const pb::GatewayRecord* owner = state_.FindSegmentOwner({disk_.record.id(), index});
  if (owner != nullptr && !gateways_.IsConnected(owner->name(), disk_.record.id()))
    absent_nodes.insert(owner->name());
  for (const std::string& name : unproven_servers)
    absent_nodes_[name].insert(absent_nodes.begin(), absent_nodes.end());
  return !unproven_servers.empty();
}

void WitnessWaits::AddProblems(ProblemSet& problems) const {
  for (const auto& [server, nodes] : absent_nodes_) {
    problems.insert({.kind = ProblemKind::kWitnessMissing,
                     .node = server,
                     .disk = disk_.record.name(),
                     .detail = nodes.empty() ? "no other node can tell"
                                             : fmt::format("the return of {} can end the wait",
                                                           fmt::join(nodes, ", "))});
  }
}

}  // namespace petal
