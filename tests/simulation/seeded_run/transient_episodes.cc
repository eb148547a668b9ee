#include <fmt/core.h>

#include "simulation/seeded_run/episodes.h"

namespace petal {
namespace {

// Draws a node whose failure leaves a majority of metadata servers.
SimulatedNode& DrawRedundantNode(Run& run) {
  while (true) {
    SimulatedNode& node = run.faults.DrawNode();
    const auto& metadata_nodes = run.cluster.GetMetadataNodes();
    if (metadata_nodes.size() > 1 || &node != &metadata_nodes.front()) return node;
  }
}

// Cuts `node` from the metadata servers, and perhaps from the other storage servers. A gateway may
// be cut from the metadata servers too.
void StartMetadataPartition(Run& run, const StorageNode& node) {
  RecordFault("metadata partition", node.GetName());
  run.cluster.BlockMetadataLinks(node);
  if (run.random.DrawChance(0.4)) {
    RecordFault("storage partition", node.GetName());
    for (const StorageNode& peer : run.cluster.GetStorageNodes())
      run.simulation.GetNetwork().Partition({node.GetName()}, {peer.GetName()});
  }
  if (run.random.DrawChance(0.2)) {
    const GatewayNode& gateway = run.random.DrawElement(run.cluster.GetGatewayNodes());
    RecordFault("metadata partition of a gateway", gateway.GetName());
    run.cluster.BlockMetadataLinks(gateway);
  }
}

}  // namespace

Status RunOverlappingFaults(Run& run) {
  run.RunRandomFaults(run.random.DrawBetween(5, 30));
  return absl::OkStatus();
}

Status RunSingleFault(Run& run) {
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  run.has_single_fault = true;
  run.StartLoad();
  SimulatedNode& node = DrawRedundantNode(run);
  run.faults.InjectNodeFault(node);
  run.RunForRandomDuration();
  const auto is_unaffected = [&](const GatewayNode& gateway, const Disk&) {
    return &gateway != &node;
  };
  return run.faults.ListStorageNodes().size() >= 3 ? run.CheckRedundantProgress(is_unaffected)
                                                   : run.CheckProgress(is_unaffected);
}

Status RunPartialPartition(Run& run) {
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  run.StartLoad();
  const std::string& first = run.random.DrawChance(0.5)
                                 ? run.random.DrawElement(run.cluster.GetGatewayNodes()).GetName()
                                 : DrawRedundantNode(run).GetName();
  const std::string& second = DrawRedundantNode(run).GetName();
  RecordFault("link partition", first + " and " + second);
  run.simulation.GetNetwork().Partition({first}, {second});
  run.RunForRandomDuration();
  return run.faults.ListStorageNodes().size() >= 3 ? run.CheckRedundantProgress()
                                                   : run.CheckProgress();
}

Status RunFailureBesideMetadataPartition(Run& run) {
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  StorageNode& failed = run.faults.DrawStorageNode();
  StorageNode& partitioned = run.faults.DrawStorageNode();
  // A partitioned server that is bypassed first remains a copy only together with a spare.
  if (&failed == &partitioned || run.faults.ListStorageNodes().size() < 3) return absl::OkStatus();
  const bool fails_first = run.random.DrawChance(0.5);
  for (const bool is_failure : {fails_first, !fails_first}) {
    run.io_workload.StartBursts();
    if (is_failure) {
      run.faults.InjectNodeFault(failed);
    } else {
      StartMetadataPartition(run, partitioned);
    }
    run.RunForRandomDuration();
    // Long enough for the leader to give up on the partitioned server.
    if (run.random.DrawChance(0.3)) run.simulation.RunFor(20s);
  }
  PETAL_RETURN_IF_ERROR(run.faults.ListStorageNodes().size() >= 4 ? run.CheckRedundantProgress()
                                                                  : run.CheckProgress());
  if (run.random.DrawChance(0.5)) return absl::OkStatus();
  run.io_workload.StartBursts();
  run.faults.Crash(partitioned);
  partitioned.Start();
  return run.CheckProgress();
}

Status RunFlapping(Run& run) {
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  run.has_single_fault = true;
  StorageNode& node = run.faults.DrawStorageNode();
  RecordFault("flapping", node.GetName());
  for (uint64_t count = run.random.DrawBetween(3, 8); count > 0; --count) {
    run.StartLoad();
    run.faults.InjectNodeFault(node);
    run.RunForRandomDuration();
    if (run.random.DrawChance(0.3)) PETAL_RETURN_IF_ERROR(run.CheckProgress());
    run.faults.Heal();
    run.RunForRandomDuration();
  }
  return absl::OkStatus();
}

Status RunMetadataOutage(Run& run) {
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  PETAL_ASSIGN_OR_RETURN(const std::set<std::string> shared_names, run.ListSharedDisks());
  run.io_workload.StartBursts();
  return run.CheckMetadataOutage(shared_names);
}

Status RunRollingRestart(Run& run) {
  for (uint64_t count = run.random.DrawBetween(1, 3); count > 0; --count) {
    PETAL_RETURN_IF_ERROR(run.Stabilize());
    run.StartLoad();
    if (MetadataNode* leader = run.cluster.FindLeader(); leader && run.random.DrawChance(0.3)) {
      RecordFault("leader handover");
      leader->GetServer()->HandOver();
    }
    StorageNode& node = run.faults.DrawStorageNode();
    RecordFault("storage handover", node.GetName());
    const auto is_done = std::make_shared<bool>(false);
    node.GetServer()->HandOver([is_done] { *is_done = true; });
    if (!run.simulation.RunUntil([&] { return *is_done; }, SimulatedCluster::kRequestTimeout)) {
      return absl::DeadlineExceededError("the handover of " + node.GetName() + " did not finish");
    }
    node.Kill();
    PETAL_RETURN_IF_ERROR(run.CheckProgress());
  }
  return absl::OkStatus();
}

}  // namespace petal
