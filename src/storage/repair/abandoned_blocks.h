#pragma once

#include "storage/replica/replica.h"

namespace petal {

// Frees the data that `replica` keeps for the writes of its earlier runs, if a current replica has
// shown that it needs none of that data. Otherwise the data stays until the sync ends, and on a
// nearly full device that sync could lack the space to revert those writes.
Task<Status> ReleaseAbandonedBlocks(Replica& replica);

}  // namespace petal
