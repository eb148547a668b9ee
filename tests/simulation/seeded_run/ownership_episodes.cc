#include <fmt/format.h>

#include "protocol/geometry.h"
#include "simulation/seeded_run/episodes.h"

namespace petal {
namespace {

// A disk with one attachment.
struct OwnedDisk {
  std::string name;
  GatewayNode* owner = nullptr;
  // Another gateway, if there is one; otherwise the owner.
  GatewayNode* successor = nullptr;
};

// Stabilizes the cluster and draws a disk. Its owner is null if no disk has one attachment.
StatusOr<OwnedDisk> DrawOwnedDisk(Run& run) {
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse listing, run.cluster.CallAdmin("list_disks"));
  auto& gateways = run.cluster.GetGatewayNodes();
  std::vector<OwnedDisk> disks;
  for (const pb::DiskInfo& disk : listing.disks()) {
    for (size_t index = 0; index < gateways.size() && disk.attachments_size() == 1; ++index) {
      if (gateways[index].GetName() != disk.attachments(0)) continue;
      disks.push_back({disk.name(), &gateways[index], &gateways[(index + 1) % gateways.size()]});
    }
  }
  return disks.empty() ? OwnedDisk() : run.random.DrawElement(disks);
}

Status ForceTakeover(Run& run, const OwnedDisk& disk) {
  RecordFault("forced takeover", disk.name);
  const std::string fields = FormatAttachmentFields(disk.name, disk.successor->GetName());
  return run.cluster.CallAdmin("attach_disk", fields + " force: true").status();
}

// Sends a request for the first block of each of the disk's first four stripes.
void SubmitToStripes(GatewayNode& gateway, const std::string& name, RequestKind kind) {
  for (uint64_t stripe = 0; stripe < 4; ++stripe) {
    gateway.SubmitRequest(name, {kind, stripe * kStripeSize});
  }
}

}  // namespace

// The owner fails with writes that have reached only some replicas, and one server may fail too.
Status RunTakeover(Run& run) {
  PETAL_ASSIGN_OR_RETURN(const OwnedDisk disk, DrawOwnedDisk(run));
  if (disk.owner == nullptr) return absl::OkStatus();
  const StorageNode& unreachable = run.faults.DrawStorageNode();
  run.StartPartialWrites(unreachable);
  run.faults.Crash(*disk.owner);
  StorageNode* crashed = run.random.DrawChance(0.6) ? &run.faults.DrawStorageNode() : nullptr;
  if (crashed != nullptr) run.faults.Crash(*crashed);
  disk.owner->Start();
  if (run.random.DrawChance(0.5)) run.simulation.GetNetwork().Heal();
  if (run.random.DrawChance(0.5)) {
    run.InjectFaultAtMark(run.random.DrawOneOf({"repair.replay_tail", "metadata.lease_wait"}));
  } else {
    PETAL_RETURN_IF_ERROR(ForceTakeover(run, disk));
    // The blocked links may lead to the only copy, with no server to relay: P4 does not apply.
    if (crashed != nullptr && crashed != &unreachable && run.faults.ListStorageNodes().size() < 3)
      run.simulation.GetNetwork().Heal();
    PETAL_RETURN_IF_ERROR(run.ReadEverything());
  }
  return run.CompareCopies();
}

// P2, P3: the old owner misses the takeover, as may one server, and keeps sending requests.
Status RunPartitionedOwner(Run& run) {
  PETAL_ASSIGN_OR_RETURN(const OwnedDisk disk, DrawOwnedDisk(run));
  if (disk.owner == disk.successor) return absl::OkStatus();
  RecordFault("partitioned owner", disk.owner->GetName());
  run.io_workload.Stop();
  PETAL_RETURN_IF_ERROR(run.CheckProgress());
  if (run.random.DrawChance(0.6)) {
    run.cluster.SplitNetwork({disk.owner, &run.faults.DrawStorageNode()});
  } else if (run.random.DrawChance(0.6)) {
    run.cluster.BlockMetadataLinks(*disk.owner);
  } else {
    run.cluster.PartitionFromMetadata(*disk.owner);
  }
  if (run.random.DrawChance(0.3)) run.cluster.WaitForMark("metadata.expel", 25s).IgnoreError();
  // These arrive between the seal and the end of the lease.
  disk.owner->GetProcess().StartTimer(run.random.DrawDuration(0s, 2s), [disk] {
    SubmitToStripes(*disk.owner, disk.name, RequestKind::kWrite);
  });
  PETAL_RETURN_IF_ERROR(ForceTakeover(run, disk));
  for (int step = 0; step < 12; ++step) {
    SubmitToStripes(*disk.successor, disk.name, RequestKind::kWrite);
    run.simulation.RunFor(run.random.DrawDuration(0s, 600ms));
    SubmitToStripes(*disk.owner, disk.name, RequestKind::kRead);
  }
  SubmitToStripes(*disk.owner, disk.name, RequestKind::kWrite);
  run.RunForRandomDuration();
  return run.CheckProgress([&](const GatewayNode& gateway, const Disk& each) {
    return &gateway == disk.successor && each.GetName() == disk.name;
  });
}

// The owner is silent while a repair needs it, loses the disk, and returns with unfinished writes.
Status RunRevokedOwner(Run& run) {
  PETAL_ASSIGN_OR_RETURN(const OwnedDisk disk, DrawOwnedDisk(run));
  if (disk.owner == nullptr) return absl::OkStatus();
  StorageNode& node = run.faults.DrawStorageNode();
  run.StartPartialWrites(node);
  RecordFault("silent owner", disk.owner->GetName());
  run.cluster.SplitNetwork({disk.owner});
  run.faults.Crash(node);
  run.simulation.RunFor(1s);
  node.Start();
  run.cluster.WaitForMark("metadata.revoke_owner", 10s).IgnoreError();
  run.admin_workload.Start();
  run.RunForRandomDuration();
  return absl::OkStatus();
}

// P5: writes before the cut wait for a slow server, while writes after it finish on the others.
Status RunSlowSnapshotCut(Run& run) {
  PETAL_ASSIGN_OR_RETURN(const OwnedDisk disk, DrawOwnedDisk(run));
  if (disk.owner == nullptr || run.config.has_small_drives) return absl::OkStatus();
  StorageNode& node = run.faults.DrawStorageNode();
  RecordFault("snapshot with a slow server", node.GetName());
  for (SimulatedDrive* drive : node.GetDrives()) drive->GetOptions().max_latency = 50ms;
  run.io_workload.StartDenseWrites();
  run.simulation.RunFor(run.random.DrawDuration(0ms, 10ms));
  const std::string snapshot = fmt::format("cut{}", run.simulation.GetEventCount());
  const std::string fields = fmt::format("disk: '{}' snapshot: '{}'", disk.name, snapshot);
  const std::string attachment =
      FormatAttachmentFields(disk.name + "@" + snapshot, disk.owner->GetName());
  PETAL_RETURN_IF_ERROR(run.cluster.CallAdmin("create_snapshot", fields).status());
  run.faults.Heal();
  PETAL_RETURN_IF_ERROR(run.cluster.CallAdmin("attach_disk", attachment).status());
  PETAL_RETURN_IF_ERROR(run.ReadEverything());
  PETAL_RETURN_IF_ERROR(run.cluster.CallAdmin("detach_disk", attachment).status());

  run.StartRepair();
  RecordFault("snapshot deletion during repair");
  return run.cluster.CallAdmin("delete_snapshot", fields).status();
}

Status RunHandovers(Run& run) {
  for (uint64_t count = run.random.DrawBetween(2, 8); count > 0; --count) {
    run.StartLoad();
    run.faults.InjectOrEndFault(/*may_crash=*/true);
    for (GatewayNode& gateway : run.cluster.GetGatewayNodes()) {
      if (gateway.CanStartHandover()) gateway.StartHandover();
    }
    run.io_workload.StartDenseWrites();
    run.RunForRandomDuration();
  }
  return absl::OkStatus();
}

}  // namespace petal
