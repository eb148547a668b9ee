#pragma once

#include "base/status.h"
#include "protocol/admin.pb.h"
#include "protocol/cluster_options.h"
#include "runtime/event_loop.h"
#include "runtime/network.h"
#include "runtime/task.h"

namespace petal {

// Finds the leader, sends it `request` and retries through leader changes, so that a change is
// applied at most once. After `timeout` it fails with DeadlineExceeded, and the change may or may
// not have been applied. Every error message is one line that names the cause and the remedy.
Task<StatusOr<pb::AdminResponse>> CallAdmin(EventLoop& loop, Network& network,
                                            ClusterOptions cluster, pb::AdminRequest request,
                                            Duration timeout);

}  // namespace petal
