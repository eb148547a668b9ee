#pragma once

#include <map>
#include <set>
#include <string>

#include "runtime/event_loop.h"
#include "simulation/environment/simulation.h"

namespace petal {

class SimulatedCluster;

// Samples which healthy storage servers each gateway reaches, itself or through the leader's
// report. It reads the injected faults and whether a server has registered, and no node's view of
// a failure.
class ReachabilityRecorder {
 public:
  ReachabilityRecorder(Simulation& simulation, SimulatedCluster& cluster, EventLoop& loop);

  // Counts the servers that have been reachable without interruption, from shortly before the
  // elapsed time `start_time` until now.
  int CountReachableServers(const std::string& gateway, Duration start_time);

 private:
  struct Period {
    // Since when the gateway, and the leader, have reached the server.
    Duration gateway_time = Duration::max();
    Duration leader_time = Duration::max();
    // The sum of both nodes' GetStartCount, which reveals a fault between two samples.
    uint64_t start_count = 0;
    // The gateway has reached a leader that had reached the server.
    bool is_address_known = false;
  };

  void ScheduleSample();
  void TakeSample();

  Simulation& simulation_;
  SimulatedCluster& cluster_;
  // By the names of the gateway and of the server.
  std::map<std::string, std::map<std::string, Period>> periods_;
  // The servers that have registered, and have had a link to a running leader.
  std::set<std::string> registered_servers_;
  Timer timer_;
};

}  // namespace petal
