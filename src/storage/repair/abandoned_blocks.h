#pragma once

#include "storage/replica/replica.h"

namespace petal {

// Frees the data that `replica` keeps for the writes of its earlier runs, except for what a current
// replica still has in its index. Otherwise all of it stays until the sync ends, and on a nearly
// full device that sync could lack the space to revert those writes. The sync frees the rest as it
// copies the same data. Fails unless all of it is freed.
Task<Status> ReleaseAbandonedBlocks(Replica& replica);

}  // namespace petal
