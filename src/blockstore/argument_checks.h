#pragma once

// Validates the arguments of BlockStore's mutations. Failures are InvalidArgument unless stated.

#include <span>

#include "base/bytes.h"
#include "base/status.h"
#include "blockstore/store_types.h"

namespace petal::blockstore {

Status CheckRange(BlockRange blocks, Layer layer);
Status CheckDataSize(ByteSpan data);
// Fails with DataLoss if a block of `data` does not match the checksum of its record.
Status CheckInstall(SegmentId segment, BlockRange blocks, LayerRange layers,
                    std::span<const BlockRecord> records, ByteSpan data);

}  // namespace petal::blockstore
