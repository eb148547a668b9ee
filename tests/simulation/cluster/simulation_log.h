#pragma once

#include "simulation/environment/simulation.h"

namespace petal {

// While it exists, spdlog's lines start with the simulated time and the current host. Logging is
// off unless the environment variable SPDLOG_LEVEL names a level.
class SimulationLog {
 public:
  explicit SimulationLog(const Simulation& simulation);
  SimulationLog(const SimulationLog&) = delete;
  SimulationLog& operator=(const SimulationLog&) = delete;
  ~SimulationLog();
};

}  // namespace petal
