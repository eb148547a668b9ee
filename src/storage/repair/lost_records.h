#pragma once

// A kLost record has no checksum, so only versions can show that another replica has its content.
// See docs/block-index.md.

#include "protocol/segment_config.h"
#include "storage/repair/record_fetch.h"

namespace petal {

// Returns the blocks of the kLost `records`, ascending and disjoint.
std::vector<BlockRange> ListLostBlocks(std::span<const BlockRecord> records);

// Lowers the version bound of each kLost record of `batch` to what its change log shows, which
// makes the record valid on another replica. Removes those that a spare provably never had. The
// batch needs its history.
void ApplyHistoryToLostRecords(RecordBatch& batch);

// What happens to a kLost record if another replica's content is neither provably the same nor
// provably outdated. Only `disk recover` may accept it.
enum class UnprovenContent { kReject, kAccept };

struct ResolvedRecords {
  std::vector<BlockRecord> records;
  // The kLost `records` whose content the witness may hold, so that it must keep its own.
  std::vector<BlockRecord> unproven;
};

// Returns the records of `target`, with each kLost one replaced by the content of `witness` if that
// is provably the same. Data appears as a kDamaged record with its checksum. A record that stays
// kLost changes only if the witness lowers its version bound. Both batches need their history.
// A kLost record stands for all layer groups up to its block's next record, and may be split.
ResolvedRecords ResolveLostRecords(const RecordBatch& target, const RecordBatch& witness,
                                   const SegmentConfig& config, UnprovenContent unproven_content);

// `run` is a lost run of `target`, which needs its changes but no records. Returns the end of a
// non-empty prefix for whose blocks ResolveLostRecords has the same input, and so the same result.
uint64_t FindUniformEnd(const RecordBatch& target, const RecordBatch& witness, BlockRange run);

}  // namespace petal
