#pragma once

// Each group of kParityGroupSize log blocks has a parity block: the XOR of those written so far. It
// may be outdated, so a block that it yields counts only if its checksum matches.

#include "blockstore/log_layout.h"

namespace petal::blockstore {

using BlockBytes = std::array<uint8_t, kBlockSize>;

void AddToParity(ByteSpan block, BlockBytes& parity);

// Returns the parity of the blocks that precede `log_block_index` in its group.
Task<BlockBytes> ComputeLogParity(DeviceIo io, const LogLayout& layout, uint64_t log_block_index);

// Returns the content of a damaged log block whose checksum is seeded with `chain`, if the parity
// and the other blocks of its group yield it.
Task<std::optional<BlockBytes>> ReconstructLogBlock(DeviceIo io, const LogLayout& layout,
                                                    uint64_t log_block_index, uint64_t chain);

}  // namespace petal::blockstore
