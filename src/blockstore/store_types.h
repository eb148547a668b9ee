#pragma once

// The values that a BlockStore takes and returns.

#include <cstdint>
#include <limits>
#include <memory>
#include <string>
#include <vector>

#include "protocol/replica_progress.h"

namespace petal {

// The replicas of this disk hold a storage server's own data. ListReplicas omits them, and their
// blocks lower the capacity instead of counting as used.
inline constexpr DiskId kReservedDiskId = std::numeric_limits<DiskId>::max();

enum class RecordKind : uint8_t {
  kData = 0,
  kZero = 1,     // A tombstone: reads as zeros and hides lower layers.
  kDamaged = 2,  // Data that cannot be read back: reads fail.
  // Reads as zeros and has no data, but is otherwise kept, copied and compared as kData is. A clone
  // hides its parent with it, because a tombstone without local data below it may be dropped.
  kWhiteout = 3,
  // The index leaf was lost, so the block's content in this layer group is unknown: it may have had
  // any record, or none. Reads fail. It stands for the whole group, so no later write may be below
  // an earlier record of its block, and no Install may end within the group.
  kLost = 4,
};

inline bool IsUnreadable(RecordKind kind) {
  return kind == RecordKind::kDamaged || kind == RecordKind::kLost;
}

// The content of one block in one layer, as it is copied between replicas.
struct BlockRecord {
  uint64_t block = 0;
  Layer layer = 0;
  RecordKind kind = RecordKind::kData;
  // For kData and kDamaged. It depends on the segment, the block and the data, not on the store.
  // For kLost, a bound of the version at which the content last changed: see version_bound.h.
  uint32_t checksum = 0;

  friend bool operator==(const BlockRecord&, const BlockRecord&) = default;
};

// Records ascending by (block, layer), and kBlockSize bytes for each kData record in that order.
struct RecordSet {
  std::vector<BlockRecord> records;
  std::string data;
  // A record is kDamaged only because the device failed to read it, which may be transient.
  bool has_read_error = false;
};

// Which tombstones a query lists or counts. A replica with a gap has one for each trimmed block, so
// only kHidingData takes time by the written data. The others do not affect reads.
enum class Tombstones { kAll, kHidingData };

// Consecutive blocks whose lowest record is a tombstone in `layer`.
struct ZeroRun {
  BlockRange blocks;
  Layer layer = 0;

  friend bool operator==(const ZeroRun&, const ZeroRun&) = default;
};

// The layers [begin, end).
struct LayerRange {
  Layer begin = 0;
  Layer end = std::numeric_limits<Layer>::max();
};

// Consecutive blocks for which some layer sees a record other than a tombstone.
struct AllocatedExtent {
  BlockRange blocks;
  // A live snapshot below that layer sees the data too, so overwriting it frees nothing.
  bool is_shared = false;
  bool is_whiteout = false;
};

// Identifies an owner's write.
struct WriteStamp {
  Version version;
  Version acknowledged;
  Layer layer = 0;
  // The acknowledgement of the write waits for another replica or an earlier write anyway, so a
  // store without space for the blocks that it replaces may delay it. Not stored.
  bool is_deferrable = false;
};

// Keeps a part of a replica's index in memory.
using IndexPin = std::shared_ptr<const BlockRange>;

struct StoreUsage {
  uint64_t capacity_bytes = 0;  // Space for block data.
  // Block data, log_overflow_bytes and index_bytes.
  uint64_t used_bytes = 0;
  // The part of the capacity that is reserved for metadata that exceeds the log's ring.
  uint64_t log_overflow_bytes = 0;
  // The size of a checkpoint of the index and the change logs.
  uint64_t metadata_used_bytes = 0;
  // The change logs take 33 bytes a change. Raise the replicas' horizons when they exceed the
  // budget, or they take space from block data.
  uint64_t change_log_bytes = 0;
  uint64_t change_log_budget_bytes = 0;
  // An estimate of the memory that the index and the change logs take.
  uint64_t memory_bytes = 0;
  // The same for the cached leaves of the index.
  uint64_t cache_bytes = 0;
  // The blocks that hold leaves of the index, and the reads of leaves since the store was opened.
  uint64_t index_bytes = 0;
  uint64_t index_read_count = 0;
};

}  // namespace petal
