#pragma once

#include <memory>
#include <string>
#include <vector>

#include "metadata/leader/sessions/gateway_sessions.h"
#include "metadata/leader/sessions/server_sessions.h"

namespace petal {

// Keeps a copy of a storage server or gateway from displacing the process that is registered under
// the same name, the incumbent. A newcomer is refused while the incumbent answers. Otherwise:
//
//   newcomer                                    required absence of the incumbent
//   a restart, or a move to another address     none
//   the process that the incumbent displaced    10 s, longer than a restart
//   was refused before                          expulsion_timeout
//   has outdated data and another address       expulsion_timeout
//
// Both functions fail with AlreadyExists for a refusal. They set `is_readmitted` in their last
// argument, which must outlive the task. See journal/duplicate-nodes.md.

Task<Status> AdmitStores(LeaderContext& context, const StoreMonitor& monitor,
                         ServerSessions& sessions, std::shared_ptr<Channel> channel,
                         pb::Command::RegisterStores& command);

Task<Status> AdmitGateway(LeaderContext& context, GatewaySessions& sessions,
                          std::shared_ptr<Channel> channel, pb::RegisterGateway& request);

// Records the refusal of the process on `channel`, and returns AlreadyExists with `reason`. That
// process sets `was_refused` in its later registrations.
Status RefuseDuplicate(LeaderContext& context, const Channel& channel, const std::string& location,
                       const std::string& reason);

// Applies the delay for `was_refused` to a `request` that has no store of the cluster, and that
// would take over the address of `incumbents` without claiming any of them.
Status CheckEarlierRefusal(LeaderContext& context, const StoreMonitor& monitor,
                           const Channel& channel, const pb::RegisterServer& request,
                           const std::vector<StoreId>& incumbents);

// Returns whether the store runs, while the one that has replaced it has been down for 10 s.
bool MayRegainLabel(const LeaderContext& context, const StoreMonitor& monitor,
                    const pb::StoreRecord& record);

}  // namespace petal
