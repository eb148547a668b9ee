#include <fmt/core.h>

#include <algorithm>

#include "simulation/seeded_run/episodes.h"

namespace petal {
namespace {

constexpr size_t kMaxDriveCount = 4;

// Returns whether the cluster supports the commands, and has the space to move a server's data.
StatusOr<bool> PrepareServerChange(Run& run) {
  if (run.config.has_small_drives) return false;
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse response, run.cluster.CallAdmin("get_status"));
  run.StartLoad();
  return response.status().feature_level() >= kFeatureLevelV06;
}

// A new spare can occupy a drained device again, so the removal is repeated.
Status RemoveDrainedDevice(Run& run, const std::string& fields) {
  Status status;
  for (int attempt = 0; attempt < 60; ++attempt) {
    status = run.cluster.CallAdmin("remove_server", fields).status();
    if (!absl::IsFailedPrecondition(status)) break;
    run.simulation.RunFor(1s);
  }
  return status;
}

}  // namespace

Status RunDeviceReplacement(Run& run) {
  PETAL_ASSIGN_OR_RETURN(const bool is_possible, PrepareServerChange(run));
  StorageNode& node = run.faults.DrawStorageNode();
  if (!is_possible || node.GetDrives().size() >= kMaxDriveCount) return absl::OkStatus();
  const auto format_fields = [&](const std::string& label) {
    return fmt::format("name: '{}' device: '{}'", node.GetName(), label);
  };
  const size_t index = run.random.DrawBelow(node.GetDrives().size());
  SimulatedDrive& drive = *node.GetDrives()[index];
  const std::string fields = format_fields(StorageNode::GetDriveLabel(index));
  RecordFault("device replacement", node.GetName());
  const std::string new_label = node.InsertDrive(drive.GetSize());
  PETAL_RETURN_IF_ERROR(run.cluster.CallAdmin("add_device", format_fields(new_label)).status());
  PETAL_RETURN_IF_ERROR(run.cluster.CallAdmin("drain_device", fields).status());
  if (run.random.DrawChance(0.5)) node.GetDrives().front()->Enlarge(8 * kMiB);
  run.RunRandomFaults(run.random.DrawBelow(10));
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  run.StartLoad();
  if (run.random.DrawChance(0.2))
    return run.cluster.CallAdmin("drain_device", fields + " cancel: true").status();
  PETAL_RETURN_IF_ERROR(RemoveDrainedDevice(run, fields));
  if (!run.simulation.RunUntil([&] { return !drive.IsOpen(); }, Run::kStallBound))
    return absl::DeadlineExceededError("the removed device is still open");
  drive.RestoreImage({});
  PETAL_RETURN_IF_ERROR(run.cluster.CallAdmin("add_device", fields).status());
  return run.CheckRedundantProgress();
}

Status RunMaintenance(Run& run) {
  PETAL_ASSIGN_OR_RETURN(const bool is_possible, PrepareServerChange(run));
  if (!is_possible) return absl::OkStatus();
  StorageNode& node = run.faults.DrawStorageNode();
  const std::string fields = fmt::format("name: '{}'", node.GetName());
  RecordFault("maintenance", node.GetName());
  const Status status =
      run.cluster.CallAdmin("set_maintenance", fields + " duration_ms: 7200000").status();
  // A takeover can leave a segment with one current copy for a moment.
  if (!absl::IsFailedPrecondition(status)) {
    PETAL_RETURN_IF_ERROR(status);
    PETAL_RETURN_IF_ERROR(run.CheckRedundantProgress());
    // P4 also holds if another server fails while this one still runs.
    run.faults.Crash(run.random.DrawChance(0.5) ? node : run.faults.DrawStorageNode());
    PETAL_RETURN_IF_ERROR(run.CheckProgress());
    run.RunRandomFaults(run.random.DrawBelow(10));
    run.faults.Heal();
  }
  return run.cluster.CallAdmin("set_maintenance", fields, SimulatedCluster::kHealthTimeout)
      .status();
}

}  // namespace petal
