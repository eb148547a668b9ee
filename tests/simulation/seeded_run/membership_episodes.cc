#include <fmt/core.h>

#include <algorithm>

#include "simulation/seeded_run/disk_steps.h"
#include "simulation/seeded_run/episodes.h"

namespace petal {
namespace {

// True if the other servers can hold all copies of everything.
bool CanLoseServer(Run& run) {
  return !run.config.has_small_drives &&
         run.faults.ListStorageNodes().size() > run.config.GetMaxCopyCount();
}

Status WaitForServerState(Run& run, const std::string& name, const std::string& state) {
  const Duration deadline = run.simulation.GetElapsedTime() + SimulatedCluster::kHealthTimeout;
  for (; run.simulation.GetElapsedTime() < deadline; run.simulation.RunFor(1s)) {
    PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse listing, run.cluster.CallAdmin("list_servers"));
    for (const pb::ServerInfo& server : listing.servers()) {
      if (server.name() == name && server.state() == state) return absl::OkStatus();
    }
  }
  return absl::DeadlineExceededError(name + " did not reach the state " + state);
}

// The leader drains a device with many damaged blocks, which can leave too few servers for a
// further drain. Only then is a refusal correct, and the drain must start once a server is added.
Status StartDrain(Run& run, const std::string& fields) {
  while (true) {
    Status status = run.cluster.CallAdmin("drain_server", fields).status();
    if (!absl::IsFailedPrecondition(status)) return status;
    PETAL_ASSIGN_OR_RETURN(const size_t server_count, CountUsableServers(run));
    if (server_count > run.config.GetMaxCopyCount()) return status;
    RecordFault("added server", run.cluster.AddStorageNode().GetName());
    PETAL_RETURN_IF_ERROR(run.cluster.WaitUntilHealthy());
  }
}

// The server returns, or other faults begin, while its slots move.
Status RunEarlyEvacuation(Run& run) {
  StorageNode& node = run.faults.DrawStorageNode();
  RecordFault("outage of minutes", node.GetName());
  run.StartLoad();
  run.faults.Crash(node);
  if (!run.cluster.WaitForMark("metadata.early_evacuation", 130s).ok()) return absl::OkStatus();
  run.cluster.WaitForMark("metadata.move_slots", 1s).IgnoreError();
  run.StartLoad();
  if (run.random.DrawChance(0.5)) node.Start();
  run.RunRandomFaults(run.random.DrawBelow(10));
  return absl::OkStatus();
}

// T1: for `duration`, no segment of the three-copy disk `name` has current replicas on fewer than
// two servers other than `failed_node`.
Status MonitorOtherCopies(Run& run, const std::string& name, const StorageNode& failed_node,
                          Duration duration) {
  const Duration end_time = run.simulation.GetElapsedTime() + duration;
  for (; run.simulation.GetElapsedTime() < end_time; run.simulation.RunFor(50ms)) {
    PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse details,
                           run.cluster.CallAdmin("show_disk", fmt::format("name: '{}'", name)));
    for (const pb::SegmentInfo& segment : details.disks(0).segments()) {
      std::set<std::string> servers;
      for (const pb::ReplicaInfo& replica : segment.replicas()) {
        if (replica.state() == "current") servers.insert(replica.server());
      }
      servers.erase(failed_node.GetName());
      if (servers.size() >= 2) continue;
      return absl::InternalError(fmt::format("T1: only {} has failed, but {} has the segment {}",
                                             failed_node.GetName(), name,
                                             segment.ShortDebugString()));
    }
  }
  return absl::OkStatus();
}

Status CreateThreeCopyDisk(Run& run, const std::string& name,
                           std::initializer_list<int> slot_counts) {
  constexpr uint64_t kSize = 2 * kMiB;
  GatewayNode& gateway = run.random.DrawElement(run.cluster.GetGatewayNodes());
  PETAL_RETURN_IF_ERROR(
      CreateAttachedDisk(run, name, gateway,
                         fmt::format("size_bytes: {} copy_count: 3 slot_count: {}", kSize,
                                     run.random.DrawOneOf(slot_counts))));
  PETAL_RETURN_IF_ERROR(run.cluster.RunRequest(gateway, name, {RequestKind::kWrite, 0, kSize}));
  return run.cluster.WaitUntilHealthy();
}

// `node` fails, and returns while its slots of the three-copy disk `name` move.
Status InterruptRemirroring(Run& run, const std::string& name, StorageNode& node) {
  RecordFault("return during re-mirroring", node.GetName());
  run.faults.Crash(node);
  SetRepairLatency(run, 50ms);
  PETAL_RETURN_IF_ERROR(run.cluster.WaitForMark("metadata.move_slots", 130s));
  run.simulation.RunFor(run.random.DrawDuration(0ms, 300ms));
  node.Start();
  PETAL_RETURN_IF_ERROR(MonitorOtherCopies(run, name, node, 5s));
  SetRepairLatency(run, run.config.network.min_latency);
  return absl::OkStatus();
}

}  // namespace

Status RunAddServer(Run& run) {
  if (run.cluster.GetStorageNodes().size() >= Run::kMaxStorageCount) return absl::OkStatus();
  RecordFault("added server", run.cluster.AddStorageNode().GetName());
  run.RunRandomFaults(run.random.DrawBelow(10));
  return absl::OkStatus();
}

Status RunDrainServer(Run& run) {
  if (!CanLoseServer(run)) return absl::OkStatus();
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  StorageNode& node = run.faults.DrawStorageNode();
  const std::string fields = fmt::format("name: '{}'", node.GetName());
  RecordFault("drain", node.GetName());
  run.StartLoad();
  PETAL_RETURN_IF_ERROR(StartDrain(run, fields));
  run.RunRandomFaults(run.random.DrawBelow(10));
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  PETAL_RETURN_IF_ERROR(WaitForServerState(run, node.GetName(), "drained"));
  if (run.random.DrawChance(0.3)) {
    return run.cluster.CallAdmin("drain_server", fields + " cancel: true").status();
  }
  run.faults.Retire(node);
  return run.cluster.CallAdmin("remove_server", fields).status();
}

// P8: the metadata servers fail in the middle of a planned change.
Status RunOutageDuringMigration(Run& run) {
  if (!CanLoseServer(run)) return absl::OkStatus();
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  PETAL_ASSIGN_OR_RETURN(const std::set<std::string> shared_names, run.ListSharedDisks());
  const std::string fields = fmt::format("name: '{}'", run.faults.DrawStorageNode().GetName());
  PETAL_RETURN_IF_ERROR(StartDrain(run, fields));
  run.cluster.WaitForMark("metadata.move_slots", 2s).IgnoreError();
  run.io_workload.StartDenseWrites();
  run.simulation.RunFor(run.random.DrawDuration(0s, run.random.DrawOneOf({5ms, 50ms})));
  PETAL_RETURN_IF_ERROR(run.CheckMetadataOutage(shared_names));
  run.faults.Heal();
  return run.cluster.CallAdmin("drain_server", fields + " cancel: true").status();
}

// Once per run, since running nodes keep their lists of metadata addresses.
Status RunMetadataReplacement(Run& run) {
  const size_t member_count = run.config.cluster.metadata_count;
  if (member_count < 3 || run.cluster.GetMetadataNodes().size() > member_count)
    return absl::OkStatus();
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  MetadataNode& old_node = run.random.DrawElement(run.cluster.GetMetadataNodes());
  RecordFault("metadata server replacement", old_node.GetName());
  run.StartLoad();
  if (run.random.DrawChance(0.5)) run.faults.Crash(old_node);
  const MetadataNode& new_node = run.cluster.AddMetadataNode();
  PETAL_RETURN_IF_ERROR(run.cluster.ReplaceMetadataNode(old_node, new_node));
  run.RunForRandomDuration();
  run.faults.Retire(old_node);
  return run.CheckProgress();
}

Status RunExpulsion(Run& run) {
  const Duration timeout = run.config.cluster.cluster.timing.expulsion_timeout;
  if (!CanLoseServer(run)) return absl::OkStatus();
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  if (timeout > 1min) return RunEarlyEvacuation(run);
  StorageNode& node = run.faults.DrawStorageNode();
  RecordFault("expulsion", node.GetName());
  run.StartLoad();
  if (run.random.DrawChance(0.5)) {
    run.faults.Retire(node);
  } else {
    run.simulation.GetNetwork().Isolate(node.GetName());  // It returns with its old maps.
  }
  PETAL_RETURN_IF_ERROR(WaitForServerState(run, node.GetName(), "expelled"));
  run.StartLoad();
  PETAL_RETURN_IF_ERROR(run.CheckProgress());
  run.RunRandomFaults(run.random.DrawBelow(10));
  return absl::OkStatus();
}

Status RunReturnDuringRemirroring(Run& run) {
  constexpr char kName[] = "remirrored";
  PETAL_ASSIGN_OR_RETURN(const size_t server_count, CountUsableServers(run));
  if (server_count <= run.config.GetMaxCopyCount()) return absl::OkStatus();
  PETAL_RETURN_IF_ERROR(CreateThreeCopyDisk(run, kName, {4, 4, 6}));
  PETAL_ASSIGN_OR_RETURN(const auto servers, ListSegmentServers(run, kName));
  return InterruptRemirroring(run, kName, *run.random.DrawElement(run.random.DrawElement(servers)));
}

Status RunReturnToFourServers(Run& run) {
  constexpr char kName[] = "four-servers";
  PETAL_RETURN_IF_ERROR(run.cluster.WaitUntilHealthy());
  PETAL_RETURN_IF_ERROR(CreateThreeCopyDisk(run, kName, {4}));
  for (size_t index = 0; index < 4; ++index) {
    // An earlier return can have left the ring with three servers.
    PETAL_ASSIGN_OR_RETURN(const auto servers, ListSegmentServers(run, kName));
    PETAL_RETURN_IF_ERROR(InterruptRemirroring(run, kName, *servers[index].front()));
    PETAL_RETURN_IF_ERROR(run.Stabilize());
  }
  return run.CompareCopies();
}

}  // namespace petal
