#pragma once

#include "metadata/leader/store_monitor.h"
#include "protocol/channel.h"

namespace petal {

// A store's first map update deletes the replicas that were dropped during its absence. Call this
// before that update, for the stores of a committed registration. It lists such replicas again, as
// offline, in the segments that have no running current replica.
Task<Status> KeepReturnedReplicas(LeaderContext& context, const StoreMonitor& monitor,
                                  Channel& channel, const pb::RegisterServer& registration);

}  // namespace petal
