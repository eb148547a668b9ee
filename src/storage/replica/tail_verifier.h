#pragma once

#include "blockstore/block_store.h"
#include "runtime/future.h"

namespace petal {

// Starts reading the blocks of the logged writes of `segment` above `watermark`. The result is the
// last of those writes that has a damaged block; Version() if none has.
Future<Version> FindDamagedWrite(EventLoop& loop, BlockStore& blocks, SegmentId segment,
                                 Version watermark);

}  // namespace petal
