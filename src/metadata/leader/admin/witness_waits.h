#pragma once

#include <map>
#include <set>
#include <string>

#include "metadata/leader/membership/store_monitor.h"
#include "metadata/leader/sessions/gateway_sessions.h"
#include "protocol/problem_set.h"

namespace petal {

// Describes the segments of one disk whose seals lack a witness, and the nodes that could be one.
class WitnessWaits {
 public:
  WitnessWaits(const GlobalState& state, const StoreMonitor& monitor, GatewaySessions& gateways,
               const DiskState& disk)
      : state_(state), monitor_(monitor), gateways_(gateways), disk_(disk) {}

  // Returns false if segment `index` has no running replica that an operator could trust.
  bool AddSegment(uint32_t index);
  void AddProblems(ProblemSet& problems) const;

 private:
  const GlobalState& state_;
  const StoreMonitor& monitor_;
  GatewaySessions& gateways_;
  const DiskState& disk_;
  // By the name of each unproven server.
  std::map<std::string, std::set<std::string>> absent_nodes_;
};

}  // namespace petal
