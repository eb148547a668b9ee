#pragma once

#include "storage/repair/record_fetch.h"
#include "storage/replica/replica.h"

namespace petal {

// Applies the last writes of a sealed source to a sealed replica, up to `target`.
Task<Status> ReplayTail(Replica& replica, RepairSource source, Version target);

}  // namespace petal
