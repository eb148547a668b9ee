#pragma once

#include <map>

#include "client/disk_session.h"

namespace petal {

// Adds a bounded, uniform sample of the segments that cannot serve, of the disks with requests. The
// leader changes them first, and probes their members through this gateway if it cannot reach them.
void AddStuckSegments(std::map<DiskId, DiskSession>& sessions, EventLoop& loop,
                      pb::GatewayHeartbeat& heartbeat);

}  // namespace petal
