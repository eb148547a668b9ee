#pragma once

#include <sys/types.h>

#include <optional>

#include "base/status.h"
#include "base/units.h"
#include "cli/local/node.h"
#include "daemon/process_handle.h"
#include "runtime/files.h"

namespace petal {

// The running daemon of a local node.
class NodeProcess : public ProcessHandle {
 public:
  // Returns nothing if no process holds the node's pid file.
  static StatusOr<std::optional<NodeProcess>> Find(const LocalNode& node);

  // Whether it has received SIGKILL or exited. A killed process keeps its locks for a while.
  bool IsKilled() const;

 private:
  NodeProcess(pid_t pid, ProcessHandle handle) : ProcessHandle(std::move(handle)), pid_(pid) {}

  pid_t pid_;
};

// Starts the node's daemon in a new session, with its output appended to the node's log and none of
// this process's descriptors. Returns the descriptor to pass to WaitUntilReady.
StatusOr<FileDescriptor> SpawnDaemon(const LocalNode& node, bool takes_over = false);

// Waits for the daemon's start-up. Fails with FailedPrecondition and the daemon's own message if it
// reported an error, with Internal if it crashed, and with DeadlineExceeded at `deadline`.
Status WaitUntilReady(const LocalNode& node, const FileDescriptor& ready_pipe, Time deadline);

}  // namespace petal
