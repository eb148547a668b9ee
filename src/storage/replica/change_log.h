#pragma once

#include <deque>
#include <span>
#include <vector>

#include "blockstore/block_store.h"

namespace petal {

// Pure queries on a replica's change log. Its kWrite and kZero entries ascend by version; kRepair
// entries lie between them and may carry any version.
using ChangeLog = std::deque<Change>;

// The layer of a kRepair change of a salvage, whose data may be older than its version.
inline constexpr Layer kSalvageLayer = LayerRange().end;

// Sorts `ranges`, joins those that touch and drops the empty ones.
void MergeRanges(std::vector<BlockRange>& ranges);

// Returns the parts of `ranges`, which are ascending and disjoint, that lie within `bounds`.
std::vector<BlockRange> ClipRanges(std::span<const BlockRange> ranges, BlockRange bounds);

// Returns whether `version` is provably a point of the replica's run.
bool IsOnHistory(const ReplicaProgress& progress, const ChangeLog& log, Version version);

// Returns a version up to which `block` has every write in every layer.
Version GetSyncedVersion(const ReplicaProgress& progress, uint64_t block);

// Returns the blocks that may have changed in (from, until], merged.
std::vector<BlockRange> ListChangedBlocks(const ChangeLog& log, Version from, Version until);

// Returns the writes above `version`, ascending.
std::vector<Change> ListWritesAfter(const ChangeLog& log, Version version);

// Returns the blocks that the writes above `version` changed, ascending, each with the
// lowest layer of those writes.
std::vector<ZeroRun> ListWrittenBlocks(const ChangeLog& log, Version version);

// Records of a replica that a source's records replace.
struct Replacement {
  BlockRange blocks;
  LayerRange layers;
};

// Splits `replacements` so that `newer_writes` of the replica stay. Layers only grow, so such a
// write keeps its own layer and leaves the lower ones to replace.
std::vector<Replacement> ExcludeNewerWrites(std::span<const Replacement> replacements,
                                            std::span<const Change> newer_writes);

inline bool IsTrim(RecordKind kind) {
  return kind == RecordKind::kZero || kind == RecordKind::kWhiteout;
}

// Returns the parts of `replacements` that lie above all data of the source's `records`.
std::vector<Replacement> ListTrimmedParts(std::span<const Replacement> replacements,
                                          std::span<const BlockRecord> records);

// For a source that holds only recent writes: each block is replaced from its lowest record up.
std::vector<Replacement> ListOverlays(std::span<const BlockRecord> records,
                                      std::span<const ZeroRun> zero_runs);

}  // namespace petal
