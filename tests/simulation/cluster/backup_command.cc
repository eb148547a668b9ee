#include "simulation/cluster/backup_command.h"

#include <fmt/format.h>

#include "client/backup/increment_export.h"
#include "client/backup/restore.h"

namespace petal {
namespace {

Task<Status> AppendToFile(std::string* file, std::string data) {
  *file += data;
  co_return absl::OkStatus();
}

Task<StatusOr<std::string>> ReadFromFile(const std::string* file, uint64_t offset,
                                         uint64_t length) {
  co_return file->substr(offset, length);
}

}  // namespace

BackupCommand::BackupCommand(Simulation& simulation, const SimulatedCluster& cluster)
    : simulation_(simulation),
      cluster_(cluster),
      process_(simulation, fmt::format("backup-{}", simulation.GetEventCount())) {}

BackupSession& BackupCommand::StartSession(const std::string& disk) {
  Crash(CrashKind::kKill);
  process_.Restart();
  result_.reset();
  interruption_ = absl::OkStatus();
  const BackupOptions options{
      .gateway = {.cluster = cluster_.GetConfig().cluster,
                  .name = fmt::format("export-{:08x}", simulation_.GetEventCount())},
      .timeout = timeout_,
      .check_interruption = [this] { return interruption_; }};
  return process_.Emplace<BackupSession>(process_, process_.GetNetwork(), options, disk);
}

template <typename Result>
Task<> BackupCommand::RunTask(BackupSession& session, Task<Result> task) {
  const Result result = co_await task;
  const Status detached = co_await session.DetachAll();
  result_ = result.ok() ? detached : result.status();
}

void BackupCommand::StartRollback(const std::string& disk, const std::string& snapshot) {
  BackupSession& session = StartSession(disk);
  process_.Emplace<TaskScope>().Spawn(RunTask(session, RollBackDisk(session, snapshot)));
}

void BackupCommand::StartExport(const std::string& disk, const std::string& base,
                                const std::string& snapshot) {
  BackupSession& session = StartSession(disk);
  increment_.clear();
  const IncrementSink sink = std::bind_front(AppendToFile, &increment_);
  process_.Emplace<TaskScope>().Spawn(
      RunTask(session, ExportIncrement(session, base, snapshot, sink)));
}

void BackupCommand::StartImport(const std::string& disk) {
  BackupSession& session = StartSession(disk);
  const IncrementSource source = std::bind_front(ReadFromFile, &increment_);
  process_.Emplace<TaskScope>().Spawn(RunTask(session, ImportIncrement(session, source)));
}

Status BackupCommand::WaitForResult() {
  simulation_.RunUntil([this] { return IsFinished(); }, SimulatedCluster::kHealthTimeout);
  return result_.value_or(absl::DeadlineExceededError("the backup command did not finish"));
}

void BackupCommand::Crash(CrashKind kind) {
  if (process_.IsRunning()) process_.Crash(kind);
  if (!IsFinished()) result_ = absl::CancelledError("the command has crashed");
}

}  // namespace petal
