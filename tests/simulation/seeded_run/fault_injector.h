#pragma once

#include <set>
#include <string>
#include <vector>

#include "simulation/cluster/simulated_cluster.h"
#include "simulation/environment/simulated_network.h"

namespace petal {

// Logs an injected fault and counts it among the coverage marks.
void RecordFault(const std::string& name, const std::string& target = "");

// Injects the faults that destroy no durable data, of the kinds that this run enables.
class FaultInjector {
 public:
  FaultInjector(Simulation& simulation, SimulatedCluster& cluster, const NetworkOptions& network);

  // The nodes that have not been retired.
  std::vector<SimulatedNode*> ListNodes() const;
  std::vector<StorageNode*> ListStorageNodes() const;
  std::vector<MetadataNode*> ListMetadataNodes() const;
  SimulatedNode& DrawNode();
  StorageNode& DrawStorageNode();

  // Stops `node` permanently.
  void Retire(SimulatedNode& node);

  // Kills `node` or cuts its power.
  void Crash(SimulatedNode& node);

  // Injects a fault that affects only `node` and its links.
  void InjectNodeFault(SimulatedNode& node);

  // Injects any fault, or ends one. Without `may_crash`, no process is stopped.
  void InjectOrEndFault(bool may_crash = true);

  // Ends every fault, and starts every node that has not been retired.
  void Heal();

 private:
  enum class NodeFault { kCrash, kPause, kIsolation, kOneWayIsolation, kReset, kHang, kSlowdown };
  enum class ClusterFault { kNone, kSplit, kBlockedLinks, kDelays, kResets, kPowerLoss };

  template <typename Node>
  std::vector<Node*> ListUnretired(std::deque<Node>& nodes) const;
  void Inject(NodeFault fault, SimulatedNode& node);
  void Inject(ClusterFault fault);
  void HealNode(SimulatedNode& node);
  void HealNetwork();

  Random& random_;
  SimulatedNetwork& network_;
  SimulatedCluster& cluster_;
  const NetworkOptions healthy_network_;
  std::vector<NodeFault> node_faults_;
  std::vector<ClusterFault> cluster_faults_;
  std::set<std::string> retired_names_;
};

}  // namespace petal
