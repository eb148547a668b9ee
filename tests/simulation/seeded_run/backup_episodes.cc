#include <absl/strings/match.h>
#include <fmt/format.h>

#include "simulation/cluster/backup_command.h"
#include "simulation/seeded_run/disk_steps.h"
#include "simulation/seeded_run/episodes.h"

namespace petal {
namespace {

StatusOr<pb::DiskInfo> FetchDiskInfo(Run& run, const std::string& name) {
  PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse response,
                         run.cluster.CallAdmin("show_disk", fmt::format("name: '{}'", name)));
  return response.disks(0);
}

// A command takes tens of milliseconds.
void InjectFaultsDuring(Run& run, const BackupCommand& command) {
  for (uint64_t count = run.random.DrawBetween(1, 8); count > 0 && !command.IsFinished(); --count) {
    run.simulation.RunFor(run.random.DrawDuration(0ms, run.random.DrawOneOf({10ms, 50ms, 1000ms})));
    if (run.random.DrawChance(0.7)) run.faults.InjectOrEndFault();
  }
}

// Returns whether the global state has the digest of `snapshot` as that of `disk`, which the commit
// of a restore records.
StatusOr<bool> HasCommittedRestore(Run& run, const pb::DiskInfo& disk,
                                   const std::string& snapshot) {
  PETAL_ASSIGN_OR_RETURN(const GlobalState state, FetchGlobalState(run));
  const pb::DiskRecord& record = state.disks.at(disk.id()).record;
  if (record.digest().empty() || record.digest_generation() != record.generation()) return false;
  return std::ranges::any_of(disk.snapshots(), [&](const pb::SnapshotInfo& info) {
    return info.name() == snapshot && info.digest() == record.digest();
  });
}

// Runs the restore that `start` starts among faults, and perhaps crashes it. Returns whether the
// disk has the content of `snapshot` afterwards, instead of the former one.
StatusOr<bool> RunRestore(Run& run, BackupCommand& command, const std::string& disk,
                          const std::string& snapshot, const std::function<void()>& start) {
  if (run.random.DrawChance(0.3)) run.faults.Crash(run.faults.DrawStorageNode());
  start();
  InjectFaultsDuring(run, command);
  if (run.random.DrawChance(0.4))
    command.Crash(run.random.DrawOneOf({CrashKind::kKill, CrashKind::kPowerLoss}));
  run.faults.Heal();
  Status status = command.WaitForResult();
  bool is_undone = false;
  bool has_committed = false;
  if (absl::IsCancelled(status)) {
    RecordFault("crash of a restore", disk);
    PETAL_RETURN_IF_ERROR(run.Stabilize());
    run.simulation.RunFor(5s);
    PETAL_ASSIGN_OR_RETURN(const pb::DiskInfo info, FetchDiskInfo(run, disk));
    // A repetition that lacks space must keep the content that the crashed command has left.
    if (run.config.has_small_drives && info.undo_snapshot().empty()) {
      PETAL_ASSIGN_OR_RETURN(has_committed, HasCommittedRestore(run, info, snapshot));
    }
    is_undone = !info.undo_snapshot().empty() && run.random.DrawChance(0.5);
    is_undone ? command.StartRollback(disk, info.undo_snapshot()) : start();
    status = command.WaitForResult();
    // An import that crashed after its commit cannot be repeated. The History checks the content.
    if (info.undo_snapshot().empty() && absl::IsFailedPrecondition(status) &&
        absl::StrContains(GetMessage(status), "already has the content")) {
      return true;
    }
  }
  if (!LacksSpace(run, status)) PETAL_RETURN_IF_ERROR(status);
  return has_committed || (status.ok() && !is_undone);
}

// Exports the changes between two snapshots, rolls back to the first, and may import them again.
Status RestoreBetween(Run& run, const std::string& disk, const std::string& base,
                      const std::string& snapshot) {
  BackupCommand command(run.simulation, run.cluster);
  if (run.random.DrawChance(0.3)) run.StartRepair();
  run.io_workload.StartBursts();
  command.StartExport(disk, base, snapshot);
  InjectFaultsDuring(run, command);
  run.faults.Heal();
  PETAL_RETURN_IF_ERROR(command.WaitForResult());

  PETAL_RETURN_IF_ERROR(run.Stabilize());
  PETAL_ASSIGN_OR_RETURN(const pb::DiskInfo info, FetchDiskInfo(run, disk));
  PETAL_RETURN_IF_ERROR(run.DetachExport(disk, info.attachments()));
  PETAL_ASSIGN_OR_RETURN(bool is_restored, RunRestore(run, command, disk, base,
                                                      [&] { command.StartRollback(disk, base); }));
  if (!is_restored) return absl::OkStatus();
  run.cluster.GetHistory().RecordRestore(disk, disk + "@" + base);
  if (run.random.DrawChance(0.4)) return absl::OkStatus();
  PETAL_ASSIGN_OR_RETURN(
      is_restored, RunRestore(run, command, disk, snapshot, [&] { command.StartImport(disk); }));
  if (is_restored) run.cluster.GetHistory().RecordRestore(disk, disk + "@" + snapshot);
  return absl::OkStatus();
}

// Reads everything, and then frees the space of the snapshots `names`.
Status VerifyAndDeleteSnapshots(Run& run, const std::set<std::string>& names) {
  PETAL_RETURN_IF_ERROR(ListAttachedDisks(run).status());
  PETAL_RETURN_IF_ERROR(run.CompareCopies());
  PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse listing, ListAttachedDisks(run));
  for (const pb::DiskInfo& disk : listing.disks()) {
    for (const pb::SnapshotInfo& snapshot : disk.snapshots()) {
      if (!names.contains(snapshot.name())) continue;
      PETAL_RETURN_IF_ERROR(
          run.DetachExport(disk.name() + "@" + snapshot.name(), snapshot.attachments()));
      const auto fields = fmt::format("disk: '{}' snapshot: '{}'", disk.name(), snapshot.name());
      PETAL_RETURN_IF_ERROR(run.cluster.CallAdmin("delete_snapshot", fields).status());
    }
  }
  return absl::OkStatus();
}

}  // namespace

Status RunBackupAndRestore(Run& run) {
  if (run.config.cluster.cluster.max_feature_level < kFeatureLevelV06) return absl::OkStatus();
  PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse listing, ListAttachedDisks(run));
  if (listing.disks().empty()) return absl::OkStatus();
  const pb::DiskInfo& disk = run.random.DrawElement(listing.disks());
  std::vector<std::string> names;
  while (names.size() < 2) {
    const StatusOr<std::string> name = CreateLoadedSnapshot(run, disk);
    if (!name.ok()) return LacksSpace(run, name.status()) ? absl::OkStatus() : name.status();
    names.push_back(name->substr(disk.name().size() + 1));
  }
  PETAL_RETURN_IF_ERROR(RestoreBetween(run, disk.name(), names[0], names[1]));
  return VerifyAndDeleteSnapshots(run, {names.begin(), names.end()});
}

Status RunSnapshotGroup(Run& run) {
  if (run.config.cluster.cluster.max_feature_level < kFeatureLevelV06) return absl::OkStatus();
  PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse listing, ListAttachedDisks(run));
  if (listing.disks_size() < 2) return absl::OkStatus();
  const std::string name = fmt::format("group{}", run.simulation.GetEventCount());
  std::string fields;
  for (const pb::DiskInfo& disk : listing.disks())
    fields += fmt::format("members {{ disk: '{}' snapshot: '{}' }} ", disk.name(), name);
  std::optional<Status> result;
  const pb::AdminRequest request = MakeAdminRequest("create_snapshot_group", fields);
  const auto create_group = [&]() -> Task<> {
    const SimulatedCluster::AdminResult response = co_await run.cluster.SendAdminRequest(request);
    result = response.status();
  };
  if (run.random.DrawChance(0.5)) run.faults.InjectOrEndFault();
  TaskScope command;
  command.Spawn(create_group());
  for (uint64_t count = run.random.DrawBetween(1, 6); count > 0; --count) {
    run.io_workload.StartDenseWrites();
    run.simulation.RunFor(run.random.DrawDuration(0ms, run.random.DrawOneOf({5ms, 20ms, 1500ms})));
    run.faults.InjectOrEndFault();
  }
  run.faults.Heal();
  run.simulation.RunUntil([&] { return result.has_value(); }, SimulatedCluster::kHealthTimeout);
  const Status status = result.value_or(absl::DeadlineExceededError("the group did not finish"));
  if (!LacksSpace(run, status)) PETAL_RETURN_IF_ERROR(status);
  return VerifyAndDeleteSnapshots(run, {name});
}

}  // namespace petal
