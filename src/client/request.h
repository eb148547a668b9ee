#pragma once

#include <vector>

#include "client/disk.h"
#include "client/segment_reader.h"

namespace petal {

// One call of a Disk method, from submission to completion.
struct Request {
  enum class Kind : uint8_t { kRead, kExtents, kWrite, kZero };

  Kind kind = Kind::kRead;
  uint64_t offset = 0;
  uint64_t length = 0;
  // For reads, a snapshot's layer or kTopLayer. For writes, the layer in which they were issued.
  Layer layer = kTopLayer;
  MutableByteSpan read_buffer;
  ByteSpan write_data;
  StatusCallback on_done;
  Time start_time;
  // For kExtents, the allocated disk blocks in any order; `on_done` reads it.
  std::vector<BlockRange>* allocated = nullptr;

  // Positive while earlier requests that overlap this one must finish first.
  uint32_t blocker_count = 0;
  // Ascending in the order of RangeLock::Acquire.
  uint64_t lock_number = 0;
  uint32_t pending_part_count = 0;
  Status status;
  // The first and the last block of a write that covers them partly.
  std::vector<uint8_t> edge_blocks;
  // For kZero: a query has found data in its blocks.
  bool covers_data = false;
  // The tenure in which edge_blocks or covers_data was read.
  uint64_t tenure = 0;
  // Later requests within the same block, which this write carries out. They finish directly after
  // it, so no snapshot's cut falls between them.
  std::vector<Request*> merged_requests;
  bool is_merged = false;

  bool IsWrite() const { return kind == Kind::kWrite || kind == Kind::kZero; }
  // The blocks that it touches.
  BlockRange GetBlocks() const {
    return {offset / kBlockSize, DivideRoundingUp(offset + length, kBlockSize)};
  }
};

}  // namespace petal
