#include "simulation/seeded_run/fault_injector.h"

#include <spdlog/spdlog.h>

#include <array>

#include "base/coverage.h"
#include "simulation/seeded_run/swarm.h"

namespace petal {

void RecordFault(const std::string& name, const std::string& target) {
  spdlog::info("fault: {} {}", name, target);
  MarkCovered(("fault: " + name).c_str());
}

FaultInjector::FaultInjector(Simulation& simulation, SimulatedCluster& cluster,
                             const NetworkOptions& network)
    : random_(simulation.GetRandom()),
      network_(simulation.GetNetwork()),
      cluster_(cluster),
      healthy_network_(network) {
  using enum NodeFault;
  node_faults_ = DrawSwarm(random_, std::array{kCrash, kCrash, kPause, kIsolation, kOneWayIsolation,
                                               kReset, kHang, kSlowdown});
  using enum ClusterFault;
  cluster_faults_ =
      DrawSwarm(random_, std::array{kNone, kSplit, kBlockedLinks, kDelays, kResets, kPowerLoss});
  HealNetwork();
}

std::vector<SimulatedNode*> FaultInjector::ListNodes() const {
  std::vector<SimulatedNode*> nodes = cluster_.ListNodes();
  std::erase_if(nodes, [&](const auto* node) { return retired_names_.contains(node->GetName()); });
  return nodes;
}

template <typename Node>
std::vector<Node*> FaultInjector::ListUnretired(std::deque<Node>& nodes) const {
  std::vector<Node*> unretired;
  for (Node& node : nodes) {
    if (!retired_names_.contains(node.GetName())) unretired.push_back(&node);
  }
  return unretired;
}

std::vector<StorageNode*> FaultInjector::ListStorageNodes() const {
  return ListUnretired(cluster_.GetStorageNodes());
}

std::vector<MetadataNode*> FaultInjector::ListMetadataNodes() const {
  return ListUnretired(cluster_.GetMetadataNodes());
}

SimulatedNode& FaultInjector::DrawNode() {
  MetadataNode* leader = cluster_.FindLeader();
  if (leader != nullptr && random_.DrawChance(0.1)) return *leader;
  if (random_.DrawChance(0.3)) return DrawStorageNode();
  const auto nodes = ListNodes();
  return *random_.DrawElement(nodes);
}

StorageNode& FaultInjector::DrawStorageNode() {
  const auto nodes = ListStorageNodes();
  return *random_.DrawElement(nodes);
}

void FaultInjector::Retire(SimulatedNode& node) {
  Crash(node);
  retired_names_.insert(node.GetName());
}

void FaultInjector::Crash(SimulatedNode& node) {
  const std::string role = node.GetName().substr(0, node.GetName().find('-'));
  if (random_.DrawChance(0.5)) {
    RecordFault("kill " + role);
    node.Kill();
  } else {
    RecordFault("power loss " + role);
    node.PowerOff();
  }
}

void FaultInjector::InjectNodeFault(SimulatedNode& node) {
  Inject(random_.DrawElement(node_faults_), node);
}

void FaultInjector::InjectOrEndFault(bool may_crash) {
  const uint64_t percentile = random_.DrawBelow(100);
  if (percentile < 40) {
    const NodeFault fault = random_.DrawElement(node_faults_);
    if (may_crash || fault != NodeFault::kCrash) Inject(fault, DrawNode());
  } else if (percentile < 52) {
    const ClusterFault fault = random_.DrawElement(cluster_faults_);
    if (may_crash || fault != ClusterFault::kPowerLoss) Inject(fault);
  } else if (percentile < 67) {
    HealNetwork();
  } else {
    for (SimulatedNode* node : ListNodes()) {
      if (random_.DrawChance(0.6)) HealNode(*node);
    }
  }
}

void FaultInjector::Heal() {
  HealNetwork();
  for (SimulatedNode* node : ListNodes()) HealNode(*node);
}

void FaultInjector::Inject(NodeFault fault, SimulatedNode& node) {
  const std::string& name = node.GetName();
  auto* const storage_node = dynamic_cast<StorageNode*>(&node);
  if (storage_node == nullptr && (fault == NodeFault::kHang || fault == NodeFault::kSlowdown)) {
    fault = NodeFault::kPause;
  }
  switch (fault) {
    case NodeFault::kCrash:
      return Crash(node);
    case NodeFault::kPause:
      RecordFault("pause");
      return node.Pause();
    case NodeFault::kIsolation:
      RecordFault("isolation", name);
      return network_.Isolate(name);
    case NodeFault::kOneWayIsolation: {
      const bool is_outbound = random_.DrawChance(0.5);
      RecordFault(is_outbound ? "outbound isolation" : "inbound isolation", name);
      for (const SimulatedNode* peer : ListNodes()) {
        network_.BlockLink(is_outbound ? name : peer->GetName(),
                           is_outbound ? peer->GetName() : name);
      }
      return;
    }
    case NodeFault::kReset:
      RecordFault("connection reset", name);
      return network_.ResetConnections(name);
    case NodeFault::kHang:
      RecordFault("drive hang", name);
      return random_.DrawElement(storage_node->GetDrives())->SetHung(true);
    case NodeFault::kSlowdown:
      RecordFault("drive slowdown", name);
      random_.DrawElement(storage_node->GetDrives())->GetOptions().max_latency =
          random_.DrawOneOf({5ms, 50ms, 400ms});
      return;
  }
}

void FaultInjector::Inject(ClusterFault fault) {
  switch (fault) {
    case ClusterFault::kNone:
      return;
    case ClusterFault::kSplit: {
      std::array<std::vector<std::string>, 2> sides;
      for (const auto* node : ListNodes()) random_.DrawElement(sides).push_back(node->GetName());
      RecordFault("partition", fmt::format("of {}", fmt::join(sides[0], " ")));
      return network_.Partition(sides[0], sides[1]);
    }
    case ClusterFault::kBlockedLinks:
      for (uint64_t count = random_.DrawBetween(1, 6); count > 0; --count) {
        const std::string& source = DrawNode().GetName();
        const std::string& destination = DrawNode().GetName();
        RecordFault("one-way link partition", fmt::format("from {} to {}", source, destination));
        network_.BlockLink(source, destination);
      }
      return;
    case ClusterFault::kDelays:
      RecordFault("packet delays");
      network_.GetOptions().long_delay_probability = random_.DrawOneOf({0.002, 0.05});
      return;
    case ClusterFault::kResets:
      RecordFault("random resets");
      network_.GetOptions().reset_probability = random_.DrawOneOf({0.002, 0.05});
      return;
    case ClusterFault::kPowerLoss: {
      const bool is_total = random_.DrawChance(0.5);
      RecordFault(is_total ? "power loss of all nodes" : "power loss of several nodes");
      for (SimulatedNode* node : ListNodes()) {
        if (is_total || random_.DrawChance(0.5)) node->PowerOff();
      }
      return;
    }
  }
}

void FaultInjector::HealNode(SimulatedNode& node) {
  if (const auto* storage_node = dynamic_cast<StorageNode*>(&node)) {
    for (SimulatedDrive* drive : storage_node->GetDrives()) {
      drive->SetHung(false);
      drive->GetOptions().max_latency = DriveOptions().max_latency;
    }
  }
  node.Start();
}

void FaultInjector::HealNetwork() {
  spdlog::info("healing the network");
  network_.GetOptions() = healthy_network_;
  network_.Heal();
}

}  // namespace petal
