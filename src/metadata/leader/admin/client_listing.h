#pragma once

#include "metadata/leader/sessions/gateway_sessions.h"

namespace petal {

// Asks the gateways that have `disk` or one of its snapshots attached for their clients, and sets
// `disk.exports`.
Task<> AddExportClients(GatewaySessions& gateways, pb::DiskInfo& disk);

}  // namespace petal
