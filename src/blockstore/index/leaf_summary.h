#pragma once

#include "blockstore/index/block_index.h"

namespace petal::blockstore {

// What is known about the records of a leaf without reading it.
struct LeafSummary {
  static constexpr uint32_t kRecordFlag = 1;
  // It has a record other than a tombstone.
  static constexpr uint32_t kEntryFlag = 2;
  // It has a kDamaged or kLost record.
  static constexpr uint32_t kDamageFlag = 4;
  // It has a tombstone, or a page with several layers. IndexCollector skips the other leaves.
  static constexpr uint32_t kCollectableFlag = 8;

  uint32_t data_block_count = 0;
  // Of the records other than tombstones.
  uint32_t last_block = 0;
  // These two include tombstones.
  uint32_t last_record_block = 0;
  Layer highest_layer = 0;
  uint16_t flags = 0;
  // The data_block_count when the leaf's block was written.
  uint16_t stored_data_block_count = 0;

  bool HasFlag(uint32_t flag) const { return (flags & flag) != 0; }
  // Widens all fields but the counts to cover the pages of `index` in `blocks`.
  void AddPages(const BlockIndex& index, BlockRange blocks);
};

}  // namespace petal::blockstore
