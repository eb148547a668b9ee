#pragma once

#include <vector>

#include "blockstore/block_store.h"
#include "simulation/checker/write_pattern.h"
#include "simulation/environment/simulated_drive.h"
#include "simulation/environment/simulation.h"

namespace petal {

// Reads `blocks` of one replica directly from `store`, as `layer` sees them. Returns for each block
// the write that fills it, which is 0 for zeros. It runs the simulation.
StatusOr<std::vector<RequestId>> ReadStoredWrites(Simulation& simulation, const BlockStore& store,
                                                  SegmentId segment, Layer layer,
                                                  BlockRange blocks);

// Flips a bit in each block of `drive` that holds what request `write` wrote at the disk's
// `offset`.
void CorruptStoredWrite(SimulatedDrive& drive, RequestId write, uint64_t offset);

}  // namespace petal
