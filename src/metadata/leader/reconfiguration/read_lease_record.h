#pragma once

#include "metadata/leader/sessions/gateway_sessions.h"

namespace petal {

// These keep GlobalState::max_read_lease at or above every lease that a gateway may use.

// Must succeed before a gateway learns this leader's lease.
Task<Status> RaiseMaxReadLease(LeaderContext& context);

// Moves the record to this leader's lease; downwards only once every longer one has ended.
Task<> MaintainMaxReadLease(LeaderContext& context, GatewaySessions& gateways);

}  // namespace petal
