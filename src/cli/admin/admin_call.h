#pragma once

#include "base/status.h"
#include "base/units.h"
#include "protocol/admin.pb.h"
#include "protocol/cluster_options.h"

namespace petal {

// Runs CallAdmin on an event loop of its own, and blocks until it returns.
StatusOr<pb::AdminResponse> CallAdminBlocking(const ClusterOptions& cluster,
                                              const pb::AdminRequest& request, Duration timeout);

StatusOr<pb::ClusterStatus> FetchClusterStatus(const ClusterOptions& cluster, Duration timeout);

}  // namespace petal
