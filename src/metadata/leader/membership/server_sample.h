#pragma once

#include "metadata/leader/sessions/server_sessions.h"

namespace petal {

// Returns the response to `heartbeat`. It names a few storage servers unless the gateway has them,
// because those of the gateway's own disks may all be unable to carry a tunnel.
pb::Response BuildHeartbeatResponse(const ServerSessions& servers,
                                    const pb::GatewayHeartbeat& heartbeat);

}  // namespace petal
