#include <fmt/core.h>

#include "base/coverage.h"
#include "simulation/seeded_run/episodes.h"

namespace petal {
namespace {

Status CallAdmin(Run& run, const std::string& action, const std::string& fields) {
  return run.cluster.CallAdmin(action, fields).status();
}

// Creates empty disks until the leader refuses one, at most `max_count`, and returns their names.
StatusOr<std::vector<std::string>> CreateEmptyDisks(Run& run, size_t max_count, int slot_count) {
  std::vector<std::string> names;
  while (names.size() < max_count) {
    const std::string name = fmt::format("empty{}", run.simulation.GetEventCount());
    const Status status =
        CallAdmin(run, "create_disk",
                  fmt::format("name: '{}' size_bytes: {} slot_count: {}", name, kMiB, slot_count));
    if (absl::IsResourceExhausted(status)) break;
    // Small drives may be too full of data for any new disk.
    if (absl::IsFailedPrecondition(status) && run.config.has_small_drives) break;
    PETAL_RETURN_IF_ERROR(status);
    names.push_back(name);
  }
  return names;
}

}  // namespace

Status RunFullLogs(Run& run) {
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  const uint64_t overflow_count = GetCoverageCounts()["blockstore.log_overflow"];
  const bool is_small = run.config.has_small_drives;
  PETAL_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                         CreateEmptyDisks(run, is_small ? 8 : 2, is_small ? 1024 : 64));
  // Each snapshot adds a record for every replica, which advances the checkpoints.
  for (const std::string& name : names) {
    const std::string fields = fmt::format("disk: '{}' snapshot: 'empty'", name);
    const Status status = CallAdmin(run, "create_snapshot", fields);
    if (absl::IsResourceExhausted(status)) break;
    PETAL_RETURN_IF_ERROR(status);
    PETAL_RETURN_IF_ERROR(CallAdmin(run, "delete_snapshot", fields));
  }
  RecordFault("full logs");
  run.io_workload.StartBursts();
  PETAL_RETURN_IF_ERROR(run.CheckProgress());
  run.faults.Crash(run.faults.DrawStorageNode());
  const bool has_two_servers_left = run.faults.ListStorageNodes().size() >= 3;
  PETAL_RETURN_IF_ERROR(has_two_servers_left ? run.CheckRedundantProgress() : run.CheckProgress());
  run.RunForRandomDuration();
  if (run.random.DrawChance(0.5)) run.faults.Heal();
  for (const std::string& name : names) {
    PETAL_RETURN_IF_ERROR(CallAdmin(run, "delete_disk", fmt::format("name: '{}'", name)));
  }
  if (run.config.has_large_device_log_share &&
      GetCoverageCounts()["blockstore.log_overflow"] > overflow_count) {
    MarkCovered("simulator.large_device_log_share_overflowed");
  }
  return run.Stabilize();
}

Status RunSnapshotChurn(Run& run) {
  if (run.config.has_small_drives) return absl::OkStatus();
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  PETAL_RETURN_IF_ERROR(run.AttachEverything());
  PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse listing, run.cluster.CallAdmin("list_disks"));
  if (listing.disks().empty()) return absl::OkStatus();
  const std::string& disk = run.random.DrawElement(listing.disks()).name();
  const auto format_fields = [&](const std::string& snapshot) {
    return fmt::format("disk: '{}' snapshot: '{}'", disk, snapshot);
  };
  RecordFault("snapshot churn", disk);
  std::vector<std::string> snapshots;
  for (uint64_t round = run.random.DrawBetween(4, 16); round > 0; --round) {
    if (round % 8 == 4) {
      PETAL_RETURN_IF_ERROR(run.Stabilize());
      run.StartRepair();
    }
    run.io_workload.StartBursts();
    run.io_workload.StartDenseWrites();
    run.simulation.RunFor(run.random.DrawDuration(0ms, 3ms));
    const std::string name = fmt::format("churn{}", run.simulation.GetEventCount());
    const Status status = CallAdmin(run, "create_snapshot", format_fields(name));
    // A shared disk has changed its owner.
    if (absl::IsAborted(status)) continue;
    PETAL_RETURN_IF_ERROR(status);
    snapshots.push_back(name);
    while (snapshots.size() > run.random.DrawBelow(3)) {
      const std::string deleted = run.random.DrawElement(snapshots);
      std::erase(snapshots, deleted);
      PETAL_RETURN_IF_ERROR(CallAdmin(run, "delete_snapshot", format_fields(deleted)));
    }
  }
  const std::string& gateway = run.cluster.GetGatewayNodes().front().GetName();
  const auto format_attachment = [&](const std::string& snapshot) {
    return FormatAttachmentFields(fmt::format("{}@{}", disk, snapshot), gateway);
  };
  for (const std::string& name : snapshots) {
    PETAL_RETURN_IF_ERROR(CallAdmin(run, "attach_disk", format_attachment(name)));
  }
  PETAL_RETURN_IF_ERROR(run.CompareCopies());
  for (const std::string& name : snapshots) {
    PETAL_RETURN_IF_ERROR(CallAdmin(run, "detach_disk", format_attachment(name)));
    PETAL_RETURN_IF_ERROR(CallAdmin(run, "delete_snapshot", format_fields(name)));
  }
  return absl::OkStatus();
}

}  // namespace petal
