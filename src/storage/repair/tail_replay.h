#pragma once

#include "storage/repair/record_fetch.h"
#include "storage/replica/replica.h"

namespace petal {

// Applies the last writes of a sealed source to a sealed replica, up to `target`.
Task<Status> ReplayTail(Replica& replica, RepairSource source, Version target);

// As ReplayTail, for a replica that first skips to `run_start`. That does not attach it, so it
// does not become a witness.
Task<Status> SkipAndReplayTail(Replica& replica, RepairSource source, Version run_start,
                               Version target);

}  // namespace petal
