#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "protocol/feature_level.h"

namespace petal {

struct SeedResult {
  std::string failure;  // Empty if every check passed.
  uint64_t trace_hash = 0;
  std::map<std::string, uint64_t> counts;  // Totals, faults and coverage marks.

  friend bool operator==(const SeedResult&, const SeedResult&) = default;
};

// Runs the cluster, workload and faults that `seed` determines, and checks every promise.
SeedResult RunSeed(uint64_t seed, FeatureLevel feature_level = kMaxFeatureLevel);

}  // namespace petal
