#pragma once

#include <optional>

#include "metadata/leader/membership/store_monitor.h"
#include "metadata/leader/sessions/server_sessions.h"

namespace petal {

// Returns what a gateway's SecondServerWatch needs. Returns nothing, which forbids writes with one
// copy, if the leader reaches three servers with a working device. A long report is built only for
// a gateway that `has_sole_copy`.
std::optional<pb::ServerReachability> BuildServerReachability(const LeaderContext& context,
                                                              const StoreMonitor& monitor,
                                                              const ServerSessions& servers,
                                                              bool has_sole_copy);

}  // namespace petal
