#pragma once

#include "blockstore/block_store.h"
#include "protocol/io_messages.h"

// The requests that only clones need. No other part of a storage server knows of parents.
namespace petal {

// Bit i is set if `layer` sees a record of block blocks.begin + i. At most 64 blocks.
uint64_t GetRecordMask(const BlockStore& store, SegmentId segment, Layer layer, BlockRange blocks);

RecordSet MakeWhiteouts(BlockRange blocks, Layer layer);

// Passes the reply to a kPrepareFill to `on_done`, with the errors of BlockStore::Read.
void PrepareFill(BlockStore& store, SegmentId segment, BlockRange blocks,
                 BlockStore::ReadCallback on_done);

// Returns the records that a kFill with `payload` stores in `blocks`.
StatusOr<RecordSet> DecodeFill(SegmentId segment, BlockRange blocks, ByteSpan payload);

}  // namespace petal
