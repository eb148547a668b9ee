#pragma once

#include <optional>
#include <span>
#include <vector>

#include "storage/replica/replica.h"

namespace petal {

// Compares two replicas of a segment by the metadata of their records, while writes continue.

// Returns the first block outside `ignored` that some live layer sees differently in `left` and
// `right`, which ascend by (block, layer). A tombstone equals no record, and a damaged record
// equals an intact one with its checksum. A kLost record equals any.
// `ignored` is ascending and disjoint.
std::optional<uint64_t> FindDifferentBlock(std::span<const BlockRecord> left,
                                           std::span<const BlockRecord> right,
                                           const LayerSet& live_layers,
                                           std::span<const BlockRange> ignored);

// Asks the replica on `peer_store` for its records in `blocks`.
pb::ListRecords BuildRecordQuery(const Replica& replica, StoreId peer_store, BlockRange blocks);
// Answers for a prefix of the blocks.
CallResult ListRecords(const Replica& replica, const pb::ListRecords& request);

struct Comparison {
  // The blocks of the query up to here were compared.
  uint64_t end_block = 0;
  std::optional<uint64_t> different_block;
};

// Fails unless both replicas are complete, are in one generation, and know which blocks they have
// written since the lower of their positions.
StatusOr<Comparison> CompareRecords(const Replica& replica, const pb::ListRecords& request,
                                    const pb::Records& answer);

}  // namespace petal
