#pragma once

// Applies ResolveLostRecords between a local replica and a source, in either direction.

#include "storage/repair/lost_records.h"
#include "storage/replica/replica.h"

namespace petal {

// Replaces the kLost records among the `damaged` ones of a replica on `store` by those of `source`,
// as far as these are provably the same, and updates `damaged`. It transfers no data. Returns
// whether the source may hold the content of a remaining one.
Task<StatusOr<bool>> RebuildLostRecords(LocalStore& store, RepairSource source, SegmentId segment,
                                        UnprovenContent unproven_content,
                                        std::vector<BlockRecord>& damaged);

// As RebuildLostRecords for a prefix of the lost `run`, without listing each block's records.
// Shortens `run` to its leading blocks that the source leaves unchanged, which may be none.
Task<StatusOr<bool>> RebuildLostRun(LocalStore& store, RepairSource source, SegmentId segment,
                                    BlockRange& run);

// Replaces the kLost records of `batch`, which has its history, by those of `replica` in the same
// way, and sets its unproven_records. An install of the batch then keeps their data.
Task<Status> SubstituteOwnRecords(const Replica& replica, UnprovenContent unproven_content,
                                  RecordBatch& batch);

}  // namespace petal
