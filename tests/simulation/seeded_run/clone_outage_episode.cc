#include <fmt/format.h>

#include "protocol/geometry.h"
#include "simulation/seeded_run/disk_steps.h"
#include "simulation/seeded_run/episodes.h"

namespace petal {
namespace {

// Single blocks change below this offset, so that they often meet.
constexpr uint64_t kHotSize = 12 * kBlockSize;
// From kStripeSize on, it exceeds the 4 MiB that a zeroing with NO_HOLE writes at a time.
constexpr uint64_t kCloneSize = 5 * kMiB;

// A new clone, whose parent has holes among its first blocks.
class CloneOutage {
 public:
  explicit CloneOutage(Run& run)
      : run_(run),
        random_(run.random),
        gateway_(random_.DrawElement(run.cluster.GetGatewayNodes())) {}

  Status CreateClone();
  Status ZeroDuringSnapshot();
  Status FlattenAmongFailures();

 private:
  Status CreateDisk(const std::string& name, const std::string& fields);
  Status CreateSnapshot(const std::string& disk, Duration timeout);
  Status Send(const std::string& name, const DiskRequest& request);
  DiskRequest DrawHotRequest(RequestKind kind);
  // No step must finish, because the parent or a block may be unavailable.
  void RunRandomSteps(double flatten_probability);
  void SlowDownDrives();

  Run& run_;
  Random& random_;
  GatewayNode& gateway_;
  int snapshot_count_ = 0;
};

Status CloneOutage::CreateDisk(const std::string& name, const std::string& fields) {
  return CreateAttachedDisk(
      run_, name, gateway_,
      fmt::format("copy_count: {} {}", run_.admin_workload.DrawCopyCount(), fields));
}

Status CloneOutage::CreateSnapshot(const std::string& disk, Duration timeout) {
  const std::string fields = fmt::format("disk: '{}' snapshot: '{}'", disk, snapshot_count_++);
  return run_.cluster.CallAdmin("create_snapshot", fields, timeout).status();
}

Status CloneOutage::Send(const std::string& name, const DiskRequest& request) {
  return run_.cluster.RunRequest(gateway_, name, request);
}

DiskRequest CloneOutage::DrawHotRequest(RequestKind kind) {
  return {kind, random_.DrawBelow(kHotSize / kBlockSize) * kBlockSize,
          random_.DrawBetween(1, 3) * kBlockSize};
}

Status CloneOutage::CreateClone() {
  PETAL_RETURN_IF_ERROR(
      CreateDisk("sparse", fmt::format("size_bytes: {} slot_count: 4", kCloneSize)));
  PETAL_RETURN_IF_ERROR(Send("sparse", {RequestKind::kWrite, kCloneSize - kStripeSize}));
  for (uint64_t offset = 0; offset <= kHotSize; offset += random_.DrawBetween(1, 5) * kBlockSize)
    PETAL_RETURN_IF_ERROR(Send("sparse", {RequestKind::kWrite, offset}));
  PETAL_RETURN_IF_ERROR(CreateSnapshot("sparse", SimulatedCluster::kRequestTimeout));
  return CreateDisk("sparse-clone", "parent: 'sparse@0'");
}

void CloneOutage::SlowDownDrives() {
  for (StorageNode* node : run_.faults.ListStorageNodes()) {
    for (SimulatedDrive* drive : node->GetDrives()) drive->GetOptions().max_latency = 20ms;
  }
}

Status CloneOutage::ZeroDuringSnapshot() {
  RecordFault("snapshot during a zeroing");
  PETAL_RETURN_IF_ERROR(Send("sparse-clone", {RequestKind::kWrite, kCloneSize - kStripeSize}));
  SlowDownDrives();
  const uint64_t offset = kStripeSize + random_.DrawBelow(kStripeSize / 512) * 512;
  gateway_.SubmitRequest("sparse-clone",
                         {RequestKind::kWriteAllocatedZeroes, offset, kCloneSize - offset});
  PETAL_RETURN_IF_ERROR(CreateSnapshot("sparse-clone", SimulatedCluster::kRequestTimeout));
  if (random_.DrawChance(0.3)) run_.faults.Crash(gateway_);
  return run_.Stabilize();
}

void CloneOutage::RunRandomSteps(double flatten_probability) {
  for (uint64_t count = random_.DrawBetween(2, 8); count > 0; --count) {
    const RequestKind kind = random_.DrawOneOf({RequestKind::kWrite, RequestKind::kWriteZeroes});
    run_.cluster.RunRequest(gateway_, "sparse-clone", DrawHotRequest(kind), 1s).IgnoreError();
    if (snapshot_count_ < 4 && random_.DrawChance(0.15))
      CreateSnapshot("sparse-clone", 1s).IgnoreError();
  }
  if (!random_.DrawChance(flatten_probability)) return;
  RecordFault("flatten", "sparse-clone");
  run_.cluster.CallAdmin("flatten_disk", "name: 'sparse-clone'").IgnoreError();
  run_.simulation.RunFor(random_.DrawDuration(0s, 1s));
}

// All homes but one fail, perhaps with an abandoned write. Then the last one fails, and they merge.
Status CloneOutage::FlattenAmongFailures() {
  RunRandomSteps(/*flatten_probability=*/0);
  PETAL_ASSIGN_OR_RETURN(const auto servers, ListSegmentServers(run_, "sparse-clone"));
  std::vector<StorageNode*> absent_nodes = servers.front();
  StorageNode& survivor = *random_.DrawElement(absent_nodes);
  std::erase(absent_nodes, &survivor);
  SimulatedNetwork& network = run_.simulation.GetNetwork();
  const bool abandons_write = random_.DrawChance(0.5);
  if (abandons_write) {
    SlowDownDrives();
    network.BlockLink(gateway_.GetName(), survivor.GetName());
    gateway_.SubmitRequest("sparse-clone", DrawHotRequest(RequestKind::kWrite));
    run_.simulation.RunFor(25ms);
    network.ResetConnections(gateway_.GetName());
    run_.faults.Crash(gateway_);
  }
  for (StorageNode* node : absent_nodes) run_.faults.Crash(*node);
  if (abandons_write) {
    network.Heal();
    // The spare copies after the takeover, and no replica merges once that copy is complete.
    SetRepairLatency(run_, 100ms);
    gateway_.Start();
    CreateSnapshot("sparse-clone", 10s).IgnoreError();
    // Without the read, the History would accept the abandoned write in that snapshot.
    for (const RequestKind kind : {RequestKind::kRead, RequestKind::kWrite})
      run_.cluster.RunRequest(gateway_, "sparse-clone", {kind, 0, 2 * kHotSize}, 1s).IgnoreError();
  } else {
    RunRandomSteps(/*flatten_probability=*/0.8);
  }
  run_.faults.Crash(survivor);
  for (StorageNode* node : absent_nodes) node->Start();
  if (abandons_write) {
    SetRepairLatency(run_, run_.config.network.min_latency);
    run_.cluster.RunRequest(gateway_, "sparse-clone", {RequestKind::kRead}, 5s).IgnoreError();
  }
  run_.cluster.WaitForMark("repair.merge", 5s).IgnoreError();
  RunRandomSteps(/*flatten_probability=*/1);
  PETAL_RETURN_IF_ERROR(run_.Stabilize());
  // The flatten continues by itself.
  return WaitForFlatten(run_, "sparse-clone");
}

}  // namespace

Status RunCloneOutage(Run& run) {
  if (run.config.cluster.cluster.max_feature_level < kFeatureLevelV06 || run.random.DrawChance(0.5))
    return absl::OkStatus();
  run.io_workload.Stop();
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  CloneOutage outage(run);
  const Status status = outage.CreateClone();
  if (LacksServers(status)) return absl::OkStatus();
  PETAL_RETURN_IF_ERROR(status);
  if (run.random.DrawChance(0.6)) PETAL_RETURN_IF_ERROR(outage.ZeroDuringSnapshot());
  PETAL_RETURN_IF_ERROR(outage.FlattenAmongFailures());
  PETAL_RETURN_IF_ERROR(run.AttachEverything());
  return run.CompareCopies();
}

}  // namespace petal
