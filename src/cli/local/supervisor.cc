#include "cli/local/supervisor.h"

#include <fmt/format.h>

#include <csignal>
#include <thread>
#include <utility>

#include "cli/local/process.h"
#include "daemon/pid_file.h"

namespace petal {
namespace {

// Longer than a daemon's own shutdown timeout.
constexpr Duration kStopTimeout = 15s;

Time GetDeadline(Duration timeout) { return std::chrono::steady_clock::now() + timeout; }

// An exiting process releases its pid file before its sockets and other locks. A node that has run
// before may therefore find those in use, and gets more attempts.
Status RetryStart(const LocalNode& node, Status status, Time retry_deadline, Time deadline) {
  for (Duration delay = 10ms;
       absl::IsFailedPrecondition(status) && GetDeadline(0s) < retry_deadline; delay *= 2) {
    std::this_thread::sleep_for(delay);
    PETAL_ASSIGN_OR_RETURN(const FileDescriptor ready_pipe, SpawnDaemon(node));
    status = WaitUntilReady(node, ready_pipe, deadline);
  }
  return status;
}

// A process with a hung device cannot finish exiting, but releases its pid file and other locks.
bool WaitUntilStopped(const LocalNode& node, const NodeProcess& process, Time deadline) {
  for (bool is_released = false; !process.WaitForExit(std::min(deadline, GetDeadline(1s)));) {
    if (is_released) break;
    if (GetDeadline(0s) >= deadline) return false;
    is_released = FindPidFileHolder(node.GetPidPath()).value_or(-1) == 0;
  }
  return true;
}

}  // namespace

Status StartNodes(const std::vector<LocalNode>& nodes, Duration timeout) {
  struct Launch {
    const LocalNode& node;
    bool has_run_before;
    StatusOr<FileDescriptor> ready_pipe;
  };
  std::vector<Launch> launches;
  launches.reserve(nodes.size());
  for (const LocalNode& node : nodes) {
    launches.push_back({node, std::filesystem::exists(node.GetPidPath()), SpawnDaemon(node)});
  }
  Status first_error;
  for (const auto& [node, has_run_before, ready_pipe] : launches) {
    const Time deadline = GetDeadline(timeout);
    Status status =
        ready_pipe.ok() ? WaitUntilReady(node, *ready_pipe, deadline) : ready_pipe.status();
    if (has_run_before && first_error.ok()) {
      status = RetryStart(node, status, GetDeadline(1s), deadline);
    }
    first_error.Update(status);
    if (absl::IsDeadlineExceeded(status)) break;
  }
  return first_error;
}

Status StopNodes(const std::vector<LocalNode>& nodes, int signal_number) {
  std::vector<std::pair<LocalNode, NodeProcess>> processes;
  for (const LocalNode& node : nodes) {
    PETAL_ASSIGN_OR_RETURN(std::optional<NodeProcess> process, NodeProcess::Find(node));
    if (!process) continue;
    // A later SIGCONT could discard the SIGSTOP for which a leak check at the exit waits.
    process->SendSignal(SIGCONT);
    process->SendSignal(signal_number);
    processes.emplace_back(node, *std::move(process));
  }
  const Time deadline = GetDeadline(kStopTimeout);
  Status status;
  for (const auto& [node, process] : processes) {
    if (WaitUntilStopped(node, process, deadline)) continue;
    process.SendSignal(SIGKILL);
    if (WaitUntilStopped(node, process, GetDeadline(kStopTimeout))) continue;
    status.Update(absl::DeadlineExceededError(fmt::format(
        "{} has not exited after SIGKILL; check that you own it and that its devices respond",
        node.GetName())));
  }
  return status;
}

Status StopCluster(const std::vector<LocalNode>& nodes) {
  // SIGINT skips the handover. The metadata servers record the storage servers' stops.
  Status status;
  for (const pb::Role role : {pb::ROLE_GATEWAY, pb::ROLE_STORAGE, pb::ROLE_METADATA}) {
    status.Update(StopNodes(SelectNodes(nodes, role), SIGINT));
  }
  return status;
}

StatusOr<std::vector<LocalNode>> ResumeAndListStoppedNodes(const std::vector<LocalNode>& nodes) {
  std::vector<LocalNode> stopped_nodes;
  for (const LocalNode& node : nodes) {
    PETAL_ASSIGN_OR_RETURN(const std::optional<NodeProcess> process, NodeProcess::Find(node));
    if (!process ||
        (process->IsKilled() && WaitUntilStopped(node, *process, GetDeadline(kStopTimeout)))) {
      stopped_nodes.push_back(node);
    } else {
      process->SendSignal(SIGCONT);
    }
  }
  return stopped_nodes;
}

}  // namespace petal
