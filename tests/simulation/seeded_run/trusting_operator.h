#pragma once

#include "simulation/seeded_run/run.h"

namespace petal {

// Follows the remedy of `witness_missing` and `metadata_unproven` for servers that hold no old
// image, once no node's return can end the wait. It acts only after Run::kStallBound, so it hides
// no violation of P4.
Task<> RunTrustingOperator(Run& run);

}  // namespace petal
