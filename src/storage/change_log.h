#pragma once

#include <deque>
#include <map>
#include <span>
#include <vector>

#include "base/status.h"
#include "protocol/replica_progress.h"

namespace petal {

// Pure queries on a replica's change log. Its kWrite and kZero entries ascend by version; kRepair
// entries lie between them and may carry any version.
using ChangeLog = std::deque<Change>;

// Sorts `ranges`, joins those that touch and drops the empty ones.
void MergeRanges(std::vector<BlockRange>& ranges);

// Returns the parts of `ranges`, which are ascending and disjoint, that lie within `bounds`.
std::vector<BlockRange> ClipRanges(std::span<const BlockRange> ranges, BlockRange bounds);

// Returns whether `version` is provably a point of the history that the replica follows, and the
// log lists the replica's own write for every version above it.
bool IsOnHistory(const ReplicaProgress& progress, const ChangeLog& log, Version version);

// Returns the blocks that may have changed in (from, until], merged.
std::vector<BlockRange> ListChangedBlocks(const ChangeLog& log, Version from, Version until);

// Returns the writes above `version`, ascending.
std::vector<Change> ListWritesAfter(const ChangeLog& log, Version version);

// Blocks, and the lowest layer in which a newer write covers them.
struct LayerLimit {
  BlockRange blocks;
  Layer end_layer = 0;
};

// Splits `blocks` into consecutive parts with one limit each. A part that no write covers has the
// maximum layer as its limit.
std::vector<LayerLimit> SplitByWrites(BlockRange blocks, std::span<const Change> writes);

}  // namespace petal
