#include <absl/strings/match.h>
#include <fmt/format.h>

#include "client/clones/flatten_driver.h"
#include "simulation/seeded_run/disk_steps.h"
#include "simulation/seeded_run/episodes.h"

namespace petal {
namespace {

// It keeps the data within the drives.
constexpr int kMaxDiskCountWithClones = 4;

Task<> FlattenDisk(SimulatedCluster& cluster, std::string name, std::string gateway,
                   std::optional<Status>& result) {
  SimulatedProcess& process = cluster.GetAdminProcess();
  const ClientOptions options{.cluster = cluster.GetConfig().cluster, .name = gateway};
  const std::function ignore_progress = [](const pb::DiskInfo&) { return absl::OkStatus(); };
  const StatusOr<pb::DiskInfo> disk =
      co_await DriveFlatten(process, process.GetNetwork(), options, name, 24h, ignore_progress);
  result = disk.status();
}

StatusOr<bool> HasRecoveredAncestor(Run& run, DiskId clone) {
  PETAL_ASSIGN_OR_RETURN(const GlobalState state, FetchGlobalState(run));
  for (const DiskState* disk = state.FindDisk(clone); disk->record.has_parent();) {
    disk = state.FindDisk(disk->record.parent().disk());
    for (const SegmentRecord& segment : disk->segments) {
      if (segment.config.reset_generation != 0) return true;
    }
  }
  return false;
}

}  // namespace

Status RunCloneCreation(Run& run) {
  if (run.config.cluster.cluster.max_feature_level < kFeatureLevelV06) return absl::OkStatus();
  PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse listing, ListAttachedDisks(run));
  if (listing.disks().empty() || listing.disks_size() >= kMaxDiskCountWithClones)
    return absl::OkStatus();
  const StatusOr<std::string> parent =
      CreateLoadedSnapshot(run, run.random.DrawElement(listing.disks()));
  Status status = parent.status();
  if (status.ok()) {
    status =
        run.cluster
            .CallAdmin("create_disk", fmt::format("name: 'clone{}' parent: '{}' copy_count: {}",
                                                  run.simulation.GetEventCount(), *parent,
                                                  run.admin_workload.DrawCopyCount()))
            .status();
  }
  if (!LacksSpace(run, status) && !LacksServers(status)) PETAL_RETURN_IF_ERROR(status);
  return run.AttachEverything();
}

// A clone is flattened among faults, by its gateway or by the command's.
Status RunFlatten(Run& run) {
  PETAL_RETURN_IF_ERROR(RunCloneCreation(run));
  PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse listing, ListAttachedDisks(run));
  std::vector<pb::DiskInfo> clones;
  std::ranges::copy_if(listing.disks(), std::back_inserter(clones),
                       [](const pb::DiskInfo& disk) { return !disk.parent().empty(); });
  if (clones.empty()) return absl::OkStatus();
  const pb::DiskInfo& clone = run.random.DrawElement(clones);
  for (int count = clone.snapshots_size(); count < 2 && run.random.DrawChance(0.6); ++count) {
    const Status status = CreateLoadedSnapshot(run, clone).status();
    if (!LacksSpace(run, status)) PETAL_RETURN_IF_ERROR(status);
  }
  PETAL_RETURN_IF_ERROR(ChangeRanges(run, clone));
  PETAL_RETURN_IF_ERROR(run.AttachEverything());
  if (run.random.DrawChance(0.2))
    PETAL_RETURN_IF_ERROR(run.DetachExport(clone.name(), clone.attachments()));
  if (run.random.DrawChance(0.3)) run.StartRepair();
  if (run.random.DrawChance(0.3)) run.faults.Crash(run.faults.DrawStorageNode());

  RecordFault("flatten", clone.name());
  std::optional<Status> result;
  TaskScope command;
  command.Spawn(FlattenDisk(run.cluster, clone.name(),
                            fmt::format("flatten-{}", run.simulation.GetEventCount()), result));
  for (uint64_t count = run.random.DrawBetween(1, 6); count > 0; --count) {
    run.io_workload.StartBursts();
    run.io_workload.StartDenseWrites();
    run.cluster.WaitForMark("client.fill", 1s).IgnoreError();
    if (run.random.DrawChance(0.4)) {
      const StorageNode& skipped = run.faults.DrawStorageNode();
      for (const std::string& gateway : clone.attachments())
        run.simulation.GetNetwork().BlockLink(gateway, skipped.GetName());
      run.StartPartialWrites(skipped);
    }
    if (run.random.DrawChance(0.3)) run.faults.Crash(GetGateway(run, clone));
    run.faults.InjectOrEndFault(/*may_crash=*/true);
    run.RunForRandomDuration();
  }
  run.faults.Heal();
  if (!run.simulation.RunUntil([&] { return result.has_value(); },
                               SimulatedCluster::kHealthTimeout)) {
    return absl::DeadlineExceededError("the flatten did not finish after healing");
  }
  bool awaits_upgrade = false;
  if (run.config.cluster.cluster.max_feature_level < kFeatureLevelV07 &&
      absl::StrContains(result->message(), "has had a `disk recover`")) {
    PETAL_ASSIGN_OR_RETURN(awaits_upgrade, HasRecoveredAncestor(run, clone.id()));
  }
  if (!awaits_upgrade && !LacksSpace(run, *result)) PETAL_RETURN_IF_ERROR(*result);
  PETAL_RETURN_IF_ERROR(ListAttachedDisks(run).status());
  return run.CompareCopies();
}

}  // namespace petal
