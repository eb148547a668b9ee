#pragma once

// Applies ResolveLostRecords between a local replica and a source, in either direction.

#include "storage/repair/record_fetch.h"
#include "storage/replica/replica.h"

namespace petal {

// Replaces the kLost records among the `damaged` ones of a replica on `store` by those of `source`,
// as far as these are provably the same, and updates `damaged`. It transfers no data.
Task<Status> RebuildLostRecords(LocalStore& store, RepairSource source, SegmentId segment,
                                std::vector<BlockRecord>& damaged);

// Replaces the kLost records of `batch`, which has its history, by those of `replica` in the same
// way. An install of the batch then keeps their data.
Task<Status> SubstituteOwnRecords(const Replica& replica, RecordBatch& batch);

}  // namespace petal
