#pragma once

#include <optional>
#include <string>

#include "client/backup/backup_session.h"
#include "simulation/cluster/simulated_cluster.h"

namespace petal {

// Runs `snapshot rollback` and the commands for increments, one at a time, on a host of its own.
class BackupCommand {
 public:
  BackupCommand(Simulation& simulation, const SimulatedCluster& cluster);

  void StartRollback(const std::string& disk, const std::string& snapshot);
  void StartExport(const std::string& disk, const std::string& base, const std::string& snapshot);
  // Of the last export.
  void StartImport(const std::string& disk);

  // For the commands that start later.
  void SetTimeout(Duration timeout) { timeout_ = timeout; }
  // As SIGTERM.
  void Interrupt() { interruption_ = absl::CancelledError("interrupted by a signal"); }
  SimulatedProcess& GetProcess() { return process_; }

  bool IsFinished() const { return result_.has_value(); }
  // Runs the simulation.
  Status WaitForResult();
  // The result of an unfinished command becomes Cancelled.
  void Crash(CrashKind kind);

 private:
  BackupSession& StartSession(const std::string& disk);
  template <typename Result>
  Task<> RunTask(BackupSession& session, Task<Result> task);

  Simulation& simulation_;
  const SimulatedCluster& cluster_;
  Duration timeout_ = 24h;
  Status interruption_;
  std::string increment_;
  std::optional<Status> result_;
  SimulatedProcess process_;
};

}  // namespace petal
