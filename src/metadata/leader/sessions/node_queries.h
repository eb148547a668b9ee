#pragma once

#include "metadata/leader/sessions/gateway_sessions.h"
#include "metadata/leader/sessions/server_sessions.h"

namespace petal {

// Administration requests that the leader passes on to other nodes. It keeps no state for them.

// Has every storage server and gateway measure its load, and returns the busiest rows.
Task<pb::LoadReport> MeasureLoad(const ServerSessions& servers, const GatewaySessions& gateways,
                                 pb::AdminRequest::MeasureLoad request);

// Sends every connected gateway a map update, and waits until it has arrived or has timed out.
Task<> DeliverGatewayUpdates(GatewaySessions& gateways);

// Advances each cursor of `request` for a short time. Without cursors, it starts on every replica.
Task<StatusOr<pb::ScrubResult>> ScrubDisk(const GlobalState& state, const StoreMonitor& monitor,
                                          ServerSessions& servers,
                                          pb::AdminRequest::ScrubDisk request);

}  // namespace petal
