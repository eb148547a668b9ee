#pragma once

#include <sys/types.h>

#include <optional>

#include "base/status.h"
#include "base/units.h"
#include "cli/local/node.h"
#include "runtime/files.h"

namespace petal {

// The running daemon of a local node. It holds a pidfd, so a signal never reaches a later process
// with the same id.
class NodeProcess {
 public:
  // Returns nothing if no process holds the node's pid file.
  static StatusOr<std::optional<NodeProcess>> Find(const LocalNode& node);

  void SendSignal(int signal_number) const;

  // Whether it has received SIGKILL or exited. A killed process keeps its locks for a while.
  bool IsKilled() const;

  // Returns false if it still runs at `deadline`.
  bool WaitForExit(Time deadline) const;

 private:
  NodeProcess(pid_t pid, FileDescriptor pidfd) : pid_(pid), pidfd_(std::move(pidfd)) {}

  pid_t pid_;
  FileDescriptor pidfd_;
};

// Starts the node's daemon in a new session, with its output appended to the node's log and none of
// this process's descriptors. Returns the descriptor to pass to WaitUntilReady.
StatusOr<FileDescriptor> SpawnDaemon(const LocalNode& node);

// Waits for the daemon's start-up. Fails with FailedPrecondition and the daemon's own message if it
// reported an error, with Internal if it crashed, and with DeadlineExceeded at `deadline`.
Status WaitUntilReady(const LocalNode& node, const FileDescriptor& ready_pipe, Time deadline);

}  // namespace petal
