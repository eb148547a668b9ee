#pragma once

#include "metadata/leader/sessions/server_sessions.h"

namespace petal {

// Handles `request.trust_servers()`, whose names must be those of running storage servers.
Task<Status> TrustStorageServers(LeaderContext& context, ServerSessions& servers,
                                 const StoreMonitor& monitor, const pb::AdminRequest& request,
                                 pb::AdminResponse& response);

}  // namespace petal
