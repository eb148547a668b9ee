#pragma once

#include "storage/replica/replica.h"

namespace petal {

// Restores the records that `replica` has copied as damaged, from the data that its abandoned
// writes have replaced. It also works for a replica outside the write set.
Task<Status> RestoreFromReplacedBlocks(Replica& replica);

// Ends a sync or a merge that has copied everything, and makes `replica` complete. That frees the
// data which its abandoned writes have replaced, so it first calls RestoreFromReplacedBlocks.
Task<Status> CloseReplicaGap(Replica& replica);

}  // namespace petal
