#pragma once

#include "metadata/leader/sessions/gateway_sessions.h"

namespace petal {

// Asks the gateways that have `disk` or one of its snapshots attached for their clients, and sets
// `disk.exports`.
Task<> AddExportClients(GatewaySessions& gateways, pb::DiskInfo& disk);

// Runs `detach` while the export in `request` has no client and admits none, or fails without
// starting it.
Task<Status> RunWithoutClients(LeaderContext& context, GatewaySessions& gateways, DiskId disk,
                               const pb::AdminRequest::DetachDisk& request, Task<Status> detach);

}  // namespace petal
