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

}  // namespace

Status RunOverlappingFaults(Run& run) {
  run.RunRandomFaults(run.random.DrawBetween(5, 30));
  return absl::OkStatus();
}

Status RunSingleFault(Run& run) {
  PETAL_RETURN_IF_ERROR(run.Stabilize());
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
  return run.CheckProgress();
}

Status RunFlapping(Run& run) {
  PETAL_RETURN_IF_ERROR(run.Stabilize());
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

// Fills the drives through a large disk, and requires that zeroing it makes them writable again.
Status RunFullDrives(Run& run) {
  if (!run.config.has_small_drives) return absl::OkStatus();
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  GatewayNode& gateway = run.cluster.GetGatewayNodes().front();
  const std::string name = fmt::format("filler{}", run.simulation.GetEventCount());
  const std::string attachment = FormatAttachmentFields(name, gateway.GetName());
  const size_t server_count = run.cluster.GetStorageNodes().size();
  const uint64_t size = run.config.cluster.drive_size * server_count;
  const auto call = [&](const std::string& action, const std::string& fields) {
    return run.cluster.CallAdmin(action, fields).status();
  };
  PETAL_RETURN_IF_ERROR(
      call("create_disk", fmt::format("name: '{}' size_bytes: {} slot_count: 4", name, size)));
  PETAL_RETURN_IF_ERROR(call("attach_disk", attachment));
  Status status;
  const ClusterConfig& config = run.config.cluster;
  if (config.first_drive_size != 0) {
    // One replica commits this write, while the other passes its soft limit and its capacity.
    status =
        run.cluster.RunRequest(gateway, name, {RequestKind::kWrite, 0, config.first_drive_size});
  }
  for (uint64_t offset = 0; status.ok() && offset < size; offset += kMiB) {
    status = run.cluster.RunRequest(gateway, name, {RequestKind::kWrite, offset, kMiB});
  }
  if (!absl::IsResourceExhausted(status)) {
    return absl::InternalError("expected ResourceExhausted on full drives, got " +
                               status.ToString());
  }
  RecordFault("full drives");
  run.io_workload.StartBursts();
  PETAL_RETURN_IF_ERROR(run.CheckProgress());
  run.faults.InjectNodeFault(run.faults.DrawStorageNode());
  run.RunForRandomDuration();
  run.faults.Heal();
  PETAL_RETURN_IF_ERROR(run.ReadEverything());
  PETAL_RETURN_IF_ERROR(
      run.cluster.RunRequest(gateway, name, {RequestKind::kWriteZeroes, 0, size}));
  // Otherwise the workload could fill the drives again.
  run.io_workload.Stop();
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  if (run.cluster.GetStorageNodes().size() != server_count) {
    return absl::InternalError("the cluster needed another server after its data was zeroed");
  }
  PETAL_RETURN_IF_ERROR(run.cluster.RunRequest(gateway, name, {RequestKind::kWrite}));
  PETAL_RETURN_IF_ERROR(call("detach_disk", attachment));
  return call("delete_disk", fmt::format("name: '{}'", name));
}

}  // namespace petal
