#include <fmt/format.h>

#include "simulation/seeded_run/episodes.h"
#include "simulation/seeded_run/modelled_outages.h"

namespace petal {
namespace {

// Detaches `disk` and deletes its snapshots.
Status ReleaseDisk(Run& run, const pb::DiskInfo& disk) {
  for (const pb::SnapshotInfo& snapshot : disk.snapshots()) {
    PETAL_RETURN_IF_ERROR(
        run.DetachExport(disk.name() + "@" + snapshot.name(), snapshot.attachments()));
    const std::string fields =
        fmt::format("disk: '{}' snapshot: '{}'", disk.name(), snapshot.name());
    PETAL_RETURN_IF_ERROR(run.cluster.CallAdmin("delete_snapshot", fields).status());
  }
  return run.DetachExport(disk.name(), disk.attachments());
}

// One server misses writes, and returns after another has failed with writes in flight. Its merge
// from the spare is interrupted. That merge is deferred only if the leader reaches the owner.
Status InterruptMerge(Run& run, bool is_deferred) {
  std::vector<StorageNode*> nodes = run.faults.ListStorageNodes();
  if (nodes.size() < 3) return absl::OkStatus();
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  StorageNode& absent_node = *run.random.DrawElement(nodes);
  std::erase(nodes, &absent_node);
  StorageNode& survivor = *run.random.DrawElement(nodes);
  std::erase(nodes, &survivor);
  run.faults.Crash(absent_node);
  PETAL_RETURN_IF_ERROR(run.CheckRedundantProgress());
  if (run.random.DrawChance(0.4)) {
    // A spare that replaces another covers nothing.
    StorageNode& spare = *run.random.DrawElement(nodes);
    run.faults.Crash(spare);
    run.simulation.RunFor(1s);
    spare.Start();
    run.simulation.RunFor(1s);
  }
  run.StartPartialWrites(survivor);
  run.faults.Crash(survivor);
  run.simulation.RunFor(run.random.DrawDuration(0s, 1s));
  if (is_deferred) {
    for (StorageNode* node : nodes) {
      for (SimulatedDrive* drive : node->GetDrives()) drive->GetOptions().max_latency = 20ms;
    }
    run.io_workload.StartBursts();
  } else {
    for (const GatewayNode& gateway : run.cluster.GetGatewayNodes())
      run.cluster.PartitionFromMetadata(gateway);
  }
  absent_node.Start();
  if (run.cluster.WaitForMark("repair.merge", 5s).ok()) {
    const Duration max_delay = is_deferred ? 50ms : run.random.DrawOneOf({0ms, 1ms, 10ms});
    run.simulation.RunFor(run.random.DrawDuration(0s, max_delay));
    RecordFault("interrupted merge");
    if (run.random.DrawChance(0.7)) {
      for (StorageNode* node : nodes) run.faults.Crash(*node);
    } else {
      run.faults.InjectNodeFault(run.faults.DrawNode());
    }
  }
  run.simulation.GetNetwork().Heal();
  survivor.Start();
  run.InjectFaultAtMark(is_deferred ? "repair.sync_under_seal" : "storage.discard_merge");
  return run.CompareCopies();
}

}  // namespace

Status RunInterruptedSync(Run& run) {
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  run.StartRepair();
  run.InjectFaultAtMark(
      run.random.DrawOneOf({"repair.newer_write", "repair.source_ahead", "repair.full_copy"}));
  return run.CompareCopies();
}

Status RunInterruptedMerge(Run& run) { return InterruptMerge(run, /*is_deferred=*/false); }

Status RunInterruptedDeferredMerge(Run& run) { return InterruptMerge(run, /*is_deferred=*/true); }

// The gateways fail, and then the servers one after the other. All but one of them start again.
Status RunSuccessiveStops(Run& run) {
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  if (run.random.DrawChance(0.5)) run.StartPartialWrites(run.faults.DrawStorageNode());
  std::vector<StorageNode*> nodes = run.faults.ListStorageNodes();
  // Until then, the gateways write to the spares.
  const size_t count_at_gateway_crash = nodes.size() - run.random.DrawBelow(2);
  StorageNode* last_node = nullptr;
  for (; !nodes.empty(); std::erase(nodes, last_node)) {
    if (nodes.size() > count_at_gateway_crash) run.io_workload.StartBursts();
    if (nodes.size() == count_at_gateway_crash) {
      for (GatewayNode& gateway : run.cluster.GetGatewayNodes()) run.faults.Crash(gateway);
    }
    last_node = run.random.DrawElement(nodes);
    run.faults.Crash(*last_node);
    run.simulation.RunFor(run.random.DrawDuration(0s, 500ms));
  }
  run.simulation.GetNetwork().Heal();
  for (SimulatedNode* node : run.faults.ListNodes()) {
    if (node != last_node) node->Start();
  }
  run.simulation.RunFor(6s);
  run.io_workload.StartBursts();
  run.RunForRandomDuration();
  return run.CompareCopies();
}

Status RunLayeredRepairs(Run& run) {
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  return RunModelledOutages(run.simulation, run.cluster, /*outage_count=*/3);
}

// A server returns from an image that is too recent for the leader to know better, while the owners
// are the only witnesses and cannot be sealed. They must keep their disks, so none may be shared.
Status RunUnwitnessedRollback(Run& run) {
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  PETAL_ASSIGN_OR_RETURN(const std::set<std::string> shared_names, run.ListSharedDisks());
  if (!shared_names.empty()) return absl::OkStatus();
  StorageNode& node = run.faults.DrawStorageNode();
  const StorageNode::Image image = node.SaveImage();
  PETAL_RETURN_IF_ERROR(run.CheckProgress());
  RecordFault("unwitnessed rollback", node.GetName());
  for (const GatewayNode& gateway : run.cluster.GetGatewayNodes())
    run.cluster.PartitionFromMetadata(gateway);
  for (StorageNode* each : run.faults.ListStorageNodes()) each->Kill();
  node.RestoreImage(image);
  node.Start();
  run.simulation.RunFor(3s);
  run.simulation.GetNetwork().Heal();
  run.io_workload.StartBursts();
  run.simulation.RunFor(2s);
  return run.Stabilize();
}

// One server fails with the gateways, and holds writes that its peer lacks. It returns after the
// takeovers, shortly before or after that peer fails.
Status RunAbandonedWrites(Run& run) {
  std::vector<StorageNode*> nodes = run.faults.ListStorageNodes();
  if (nodes.size() < 3) return absl::OkStatus();
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  StorageNode& survivor = *run.random.DrawElement(nodes);
  std::erase(nodes, &survivor);
  StorageNode& absent_node = *run.random.DrawElement(nodes);
  SimulatedNetwork& network = run.simulation.GetNetwork();
  run.StartPartialWrites(survivor);
  for (GatewayNode& gateway : run.cluster.GetGatewayNodes()) {
    network.ResetConnections(gateway.GetName());
    run.faults.Crash(gateway);
  }
  run.faults.Crash(absent_node);
  network.Heal();
  for (GatewayNode& gateway : run.cluster.GetGatewayNodes()) gateway.Start();
  // A spare that finishes its copy needs no merge.
  run.cluster.WaitForMark("repair.copy_below_run", 4s).IgnoreError();
  run.io_workload.StartBursts();
  if (run.random.DrawChance(0.3)) absent_node.Start();
  run.simulation.RunFor(run.random.DrawOneOf({0ms, 0ms, 10ms, 500ms}));
  run.faults.Crash(survivor);
  network.Heal();
  absent_node.Start();
  run.StartLoad();
  run.simulation.RunFor(1s);
  if (run.random.DrawChance(0.5)) run.InjectFaultAtMark("repair.abandoned_block_waits");
  return run.CompareCopies();
}

// Two servers lose their drives. The operator accepts the loss and zeroes every disk.
Status RunDiskRecovery(Run& run) {
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  run.io_workload.StartBursts();
  for (int count = 0; count < 2; ++count) {
    StorageNode& node = run.faults.DrawStorageNode();
    run.faults.Crash(node);
    RecordFault("wiped storage server, with data loss", node.GetName());
    node.Wipe();
    run.RunForRandomDuration();
  }
  run.io_workload.Stop();
  run.faults.Heal();
  run.simulation.RunFor(20s);
  PETAL_ASSIGN_OR_RETURN(pb::AdminResponse listing, run.cluster.CallAdmin("list_disks"));
  // Clones precede their parents, and are deleted with their parent's data.
  std::sort(
      listing.mutable_disks()->begin(), listing.mutable_disks()->end(),
      [](const pb::DiskInfo& left, const pb::DiskInfo& right) { return left.id() > right.id(); });
  for (const pb::DiskInfo& disk : listing.disks()) {
    if (disk.health() != "unavailable") continue;
    PETAL_RETURN_IF_ERROR(ReleaseDisk(run, disk));
    const auto is_lost_parent = [&](const pb::DiskInfo& other) {
      return disk.parent().starts_with(other.name() + "@") && other.health() == "unavailable";
    };
    if (std::ranges::any_of(listing.disks(), is_lost_parent)) {
      PETAL_RETURN_IF_ERROR(
          run.cluster.CallAdmin("delete_disk", fmt::format("name: '{}'", disk.name())).status());
      continue;
    }
    GatewayNode& gateway = run.random.DrawElement(run.cluster.GetGatewayNodes());
    PETAL_RETURN_IF_ERROR(
        run.cluster
            .CallAdmin("recover_disk", fmt::format("name: '{}' includes_clones: true", disk.name()))
            .status());
    PETAL_RETURN_IF_ERROR(
        run.cluster.CallAdmin("attach_disk", FormatAttachmentFields(disk.name(), gateway.GetName()))
            .status());
    PETAL_RETURN_IF_ERROR(run.cluster.RunRequest(
        gateway, disk.name(), {RequestKind::kWriteZeroes, 0, disk.size_bytes()}));
  }
  return run.Stabilize();
}

}  // namespace petal
