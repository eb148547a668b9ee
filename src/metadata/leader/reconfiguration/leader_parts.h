#pragma once

#include "metadata/leader/membership/failure_detector.h"
#include "metadata/leader/sessions/gateway_sessions.h"

namespace petal {

// The parts of a leader from which every stage of a reconfiguration learns the state of the nodes.
struct LeaderParts {
  LeaderContext& context;
  StoreMonitor& monitor;
  ServerSessions& servers;
  GatewaySessions& gateways;
  FailureDetector& detector;
};

}  // namespace petal
