#pragma once

#include <set>
#include <vector>

#include "storage/repair/record_fetch.h"
#include "storage/replica/replica.h"

namespace petal {

// Gives the sealed `replica` the newest version of each block that any of the sealed `sources` has,
// before a recovery continues from it. The first source is `replica` itself. If the newest version
// of a block is unknown, it fails and changes nothing. After any other failure, the replica's gap
// and change log still tell a later sync what to copy. See PlanSalvageSteps for `given_up_indexes`.
Task<Status> SalvageBlocks(Replica& replica, std::vector<RepairSource> sources,
                           std::set<size_t> given_up_indexes);

}  // namespace petal
