#pragma once

#include "blockstore/block_store.h"
#include "protocol/messages.pb.h"

namespace petal {

// Moves `records` into the fields and data of `message`.
void EncodeRecords(RecordSet records, pb::Records& message);

// Returns the records of `message` without their data. Fails unless they ascend.
StatusOr<std::vector<BlockRecord>> DecodeRecordFields(const pb::Records& message);

// Moves the records out of `message`. Fails unless they ascend and match the size of the data.
StatusOr<RecordSet> DecodeRecords(pb::Records& message);

void EncodeZeroRuns(std::span<const ZeroRun> runs, pb::Records& message);
// Fails unless they are ascending and disjoint.
StatusOr<std::vector<ZeroRun>> DecodeZeroRuns(const pb::Records& message);

// Encodes the delta cursor of a replica, and its changes that overlap `range`.
void EncodeHistory(const BlockStore& blocks, SegmentId segment, BlockRange range,
                   pb::Records& message);
// Returns those changes, and sets the delta cursor of `progress`. The changes that a salvage may
// have made have kSalvageLayer. A kZero change appears as kWrite.
StatusOr<std::vector<Change>> DecodeHistory(const pb::Records& message, ReplicaProgress& progress);

// Returns whether `range` has at least `record_count` records in all layers. Also returns true if
// the resident part of the index does not decide that.
bool HasRecords(const BlockStore& blocks, SegmentId segment, BlockRange range,
                Tombstones tombstones, uint64_t record_count);

// Shortens `ranges` to the longest prefix with at most `max_record_count` records and a resident
// index. The index of the first block must be resident.
void LimitRanges(const BlockStore& blocks, SegmentId segment, Tombstones tombstones,
                 uint64_t max_record_count, std::vector<BlockRange>& ranges);

// Returns `records`, and those of `additions` whose block and layer it lacks. All three ascend.
std::vector<BlockRecord> UniteRecords(std::span<const BlockRecord> records,
                                      std::span<const BlockRecord> additions);

// Returns the kDamaged and kLost records.
std::vector<BlockRecord> ListDamagedRecords(const RecordSet& records);

}  // namespace petal
