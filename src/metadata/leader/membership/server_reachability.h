#pragma once

#include "metadata/leader/membership/store_monitor.h"
#include "metadata/leader/sessions/server_sessions.h"

namespace petal {

// Returns what a gateway's SecondServerWatch needs. It is empty, which forbids writes with one
// copy, if the leader reaches three servers with a working device. A long report is built only for
// a gateway that `has_sole_copy`.
pb::ServerReachability BuildServerReachability(const LeaderContext& context,
                                               const StoreMonitor& monitor,
                                               const ServerSessions& servers, bool has_sole_copy);

}  // namespace petal
