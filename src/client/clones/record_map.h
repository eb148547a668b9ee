#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <memory>
#include <optional>
#include <utility>

#include "client/segment_reader.h"

namespace petal {

// Remembers for which blocks one segment of a clone may have a record, so that the others are read
// from the parent in one round trip.
class RecordMap {
 public:
  // `blocks` lie within one stripe. For kTopLayer, the answer holds only under the read lease.
  bool IsKnownAbsent(Layer layer, BlockRange blocks) const;

  // The blocks that one query describes.
  static BlockRange GetChunkBlocks(uint64_t block);
  // Returns the query that learns the chunk of `block`, unless an earlier one does. No write to
  // that chunk may be in flight.
  std::optional<SegmentRead> CreateQuery(Layer layer, uint64_t block);

  // Call it before each write is sent.
  void AddWrite(BlockRange blocks);
  // Call it when another gateway may have written.
  void Clear() { chunks_.clear(); }

 private:
  static constexpr uint64_t kChunkBlocks = 4096;

  struct Chunk {
    void AddRecords(BlockRange blocks);

    bool is_listed = false;
    bool has_query_failed = false;
    std::bitset<kChunkBlocks> may_have_record;
  };

  // By layer and first block.
  absl::flat_hash_map<std::pair<Layer, uint64_t>, std::shared_ptr<Chunk>> chunks_;
};

}  // namespace petal
