#pragma once

#include <vector>

#include "base/status.h"
#include "base/units.h"
#include "cli/local/node.h"

namespace petal {

// Starts the daemons of `nodes` in parallel, and waits until each listens. Returns the first error
// of WaitUntilReady; the other daemons keep running.
Status StartNodes(const std::vector<LocalNode>& nodes, Duration timeout);

// Sends `signal_number` to the daemons of `nodes`, paused ones included, and waits until they have
// exited. A daemon that does not exit in time is killed.
Status StopNodes(const std::vector<LocalNode>& nodes, int signal_number);

// Stops all of `nodes` in an order that causes no failover.
Status StopCluster(const std::vector<LocalNode>& nodes);

// Resumes the paused daemons among `nodes`, and returns the nodes that have no daemon.
StatusOr<std::vector<LocalNode>> ResumeAndListStoppedNodes(const std::vector<LocalNode>& nodes);

}  // namespace petal
