#pragma once

#include <vector>

#include "simulation/environment/random.h"

namespace petal {

// Swarm testing: returns a non-empty random subset of `options`, in which each appears up to three
// times, to draw from. A run that omits most features reaches states that the full mix hides.
template <typename Container>
auto DrawSwarm(Random& random, const Container& options) {
  std::vector<typename Container::value_type> swarm;
  while (swarm.empty()) {
    for (const auto& option : options) {
      if (random.DrawChance(0.5)) swarm.insert(swarm.end(), random.DrawBetween(1, 3), option);
    }
  }
  return swarm;
}

}  // namespace petal
