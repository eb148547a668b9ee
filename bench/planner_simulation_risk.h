#pragma once

#include <cstdint>

#include "metadata/placement.h"

namespace petal {

// Prints rebuild time and risk of data loss for `input`, and for the same servers and disks on one
// global ring and on independent random rings. docs/placement.md states the model.
// A rebuild starts `delay_seconds` after a failure. All disks must have the same copy count.
void PrintLayoutComparison(const PlacementInput& input, uint64_t seed, double delay_seconds);

// Prints over how many devices and servers the planner spreads the repair of one server.
void PrintRepairWidth(PlacementInput input, uint64_t seed, double delay_seconds);

}  // namespace petal
