#pragma once

#include "blockstore/block_store.h"
#include "protocol/io_messages.h"

// The requests that only clones need. No other part of a storage server knows of parents.
namespace petal {

class Replica;

// Bit i is set if `layer` sees a record of block blocks.begin + i. At most 64 blocks.
uint64_t GetRecordMask(const BlockStore& store, SegmentId segment, Layer layer, BlockRange blocks);

// Returns the ascending `extents`, and a whiteout for each other part of `blocks`. Those whiteouts
// are marked as shared, because a write that replaces them frees no space.
std::vector<AllocatedExtent> AddWhiteoutsForHoles(const std::vector<AllocatedExtent>& extents,
                                                  BlockRange blocks);

RecordSet MakeWhiteouts(BlockRange blocks, Layer layer);

// Passes the reply to a kPrepareFill to `on_done`, with the errors of BlockStore::Read.
void PrepareFill(const Replica& replica, BlockRange blocks, BlockStore::ReadCallback on_done);

// Returns the records that a kFill with `payload` stores in `blocks`.
StatusOr<RecordSet> DecodeFill(SegmentId segment, BlockRange blocks, ByteSpan payload);

// Replaces all layers of `blocks` by `content`. Like any write to a replica with a gap, it leaves a
// record of each block in the group of its layer.
Status StoreFill(BlockStore& store, SegmentId segment, const WriteStamp& stamp, BlockRange blocks,
                 RecordSet content);

}  // namespace petal
