#pragma once

#include "metadata/leader/command_log.h"

namespace petal {

// Commits the last counters of a server that has stopped, so that any earlier image of its stores
// is recognized. The leader must have accepted `heartbeat`.
Task<CallResult> RecordServerStop(LeaderContext& context, pb::ServerHeartbeat heartbeat);

}  // namespace petal
