#pragma once

// For coroutines that query a BlockStore. After success, the index is resident until the caller's
// next suspension. The functions do not suspend if it is resident already.

#include "blockstore/block_store.h"

namespace petal {

Task<Status> LoadIndex(EventLoop& loop, BlockStore& store, SegmentId segment, BlockRange blocks);

// Loads the index of a bounded prefix, which includes the first block.
Task<Status> LoadIndexPrefix(EventLoop& loop, BlockStore& store, SegmentId segment,
                             std::span<const BlockRange> ranges);
Task<Status> LoadIndexPrefix(EventLoop& loop, BlockStore& store, SegmentId segment,
                             uint64_t first_block);

}  // namespace petal
