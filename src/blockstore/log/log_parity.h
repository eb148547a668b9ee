#pragma once

// Each group of kParityGroupSize log blocks has a parity block: the XOR of those written so far. It
// may be outdated, so a block that it yields counts only if its checksum matches. A stripe of
// consecutive log blocks interleaves LogLayout::GetParityStride groups, so that adjacent bad
// sectors fall into different groups.

#include <map>

#include "blockstore/log/log_layout.h"

namespace petal::blockstore {

using BlockBytes = std::array<uint8_t, kBlockSize>;
// Blocks that are to be written to the device.
using BlockRepairs = std::map<Location, BlockBytes>;
// One block for each group of a stripe.
using StripeParity = std::vector<BlockBytes>;

void AddToParity(ByteSpan block, BlockBytes& parity);
// An unreadable block counts as zeros.
Task<> ReadIntoParity(DeviceIo io, Location location, BlockBytes& parity);

// Durably writes the parity of the log blocks [`begin_index`, `end_index`). It then omits the
// earlier blocks of the first stripe. Returns that of the unfinished stripe.
Task<StatusOr<StripeParity>> WriteLogParity(DeviceIo io, const LogLayout& layout,
                                            uint64_t begin_index, uint64_t end_index);

// Returns the parity of the log blocks [`index`, `end_index`) of one stripe.
Task<StripeParity> ComputeStripeParity(DeviceIo io, const LogLayout& layout, uint64_t index,
                                       uint64_t end_index);

// Returns the content of a damaged log block whose checksum is seeded with `chain`, if the parity
// and the other blocks of its group yield it. `recorded_parity` is from FindParityRecords.
Task<std::optional<BlockBytes>> ReconstructLogBlock(DeviceIo io, const LogLayout& layout,
                                                    uint64_t log_block_index, uint64_t chain,
                                                    std::vector<BlockBytes> recorded_parity);

}  // namespace petal::blockstore
