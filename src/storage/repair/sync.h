#pragma once

#include <vector>

#include "storage/repair/record_fetch.h"
#include "storage/replica/replica.h"

// A sync closes a replica's gap from a complete source: with a delta of the blocks that either has
// changed, or with a full copy if the change logs do not reach back far enough.
namespace petal {

// Syncs from a current replica, while the owner's writes keep arriving.
Task<Status> SyncReplica(Replica& replica);

// Syncs a sealed replica, from a source that is complete up to the start of its run.
Task<Status> SyncUnderSeal(Replica& replica, RepairSource source);

// Replaces `ranges` in all layers from a source that is complete up to the start of the run.
Task<Status> RevertBlocks(Replica& replica, RepairSource source, std::vector<BlockRange> ranges);

}  // namespace petal
