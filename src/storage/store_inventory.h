#pragma once

#include "storage/local_store.h"

namespace petal {

// Describes a stored replica for a recovery of the global state.
pb::StoreInventory::Replica DescribeStoredReplica(LocalStore& store, SegmentId segment);

}  // namespace petal
