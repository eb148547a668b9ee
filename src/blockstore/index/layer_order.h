#pragma once

#include "blockstore/index/index_pager.h"

namespace petal::blockstore {

// Admits a mutation of `blocks` and `layers`. Fails with FailedPrecondition if `layers` end within
// a layer group, and it would replace a kLost record that may stand for a record above them. Fails
// with Unavailable while it reads the leaves that decide that.
Status CheckLayerOrder(IndexPager& pager, SegmentId segment, const Replica& replica,
                       BlockRange blocks, LayerRange layers);

// Admits a Write or Zero, which is to append `change`. Fails with FailedPrecondition if it could
// become visible above an overlapping change of its generation in a higher layer: a trim may have
// left no tombstone, and compaction may have moved a record down within its layer group.
Status CheckChangeOrder(const Replica& replica, const Change& change);

}  // namespace petal::blockstore
