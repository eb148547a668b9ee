#pragma once

// A kLost record has no checksum, so only versions can show that another replica has its content.
// See docs/block-index.md.

#include "protocol/segment_config.h"
#include "storage/repair/record_fetch.h"

namespace petal {

// Returns the blocks of the kLost `records`, ascending and disjoint.
std::vector<BlockRange> ListLostBlocks(std::span<const BlockRecord> records);

// Returns the records of `target`, with each kLost one replaced by the content of `witness` if that
// is provably the same. Data appears as a kDamaged record with its checksum. Both batches need
// their history.
std::vector<BlockRecord> ResolveLostRecords(const RecordBatch& target, const RecordBatch& witness,
                                            const SegmentConfig& config);

}  // namespace petal
