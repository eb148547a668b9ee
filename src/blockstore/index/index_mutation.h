#pragma once

#include "blockstore/index/block_index.h"
#include "blockstore/log/log_records.h"

namespace petal::blockstore {

// What a log record does to an index, apart from the IndexRecords that it stores. Its effect on a
// block depends only on the records of that block, so it can be applied one block range at a time.
struct IndexMutation {
  // kWrite, kZero, kInstall, kEraseHidden, kCompact, kRelocate or kDeleteReplica.
  RecordType type = {};
  BlockRange blocks;
  // The layers that a kInstall replaces. A kWrite or kZero goes to the first.
  LayerRange layers;
  // Of a kInstall record.
  uint8_t flags = 0;
  bool has_gap = false;
  // The version of a record with kKeepsReplacedFlag; otherwise the default.
  Version version;
};

// Only whole pages are compacted. So where a kCompact reaches the edge of `index_blocks`, beyond
// which an index has no records, this extends it to the edge of the page.
IndexMutation WidenCompaction(IndexMutation mutation, BlockRange index_blocks);

// `records` must lie within mutation.blocks. Passes the entries that it removes to `freed`.
void ApplyMutation(const IndexMutation& mutation, std::span<const IndexRecord> records,
                   const LayerSet& live_layers, BlockIndex& index, FreeQueue& freed);

}  // namespace petal::blockstore
