#pragma once

#include "simulation/seeded_run/run.h"

namespace petal {

// Follows the remedy of `witness_missing` and `metadata_unproven` for servers that hold no old
// image, once no node's return can end the wait. It acts only after Run::kStallBound, but
// Run::Stabilize waits longer, so an episode that must heal without an operator clears
// Run::allows_trust.
Task<> RunTrustingOperator(Run& run);

}  // namespace petal
