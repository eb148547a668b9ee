#pragma once

#include "blockstore/log/log_writer.h"
#include "blockstore/store_state.h"

namespace petal::blockstore {

// The blocks of the data area that are reserved for the log's overflow blocks, so that a checkpoint
// always has the space to finish. None are reserved while the index is below 0.28 of the ring.
//
// The log holds up to two cycles, each of an interval and a checkpoint. The part of a cycle that
// lies more than a ring after the start of the previous cycle overflows.
class LogReservation {
 public:
  LogReservation(const StoreState& state, LogWriter& log, uint64_t ring_bytes);

  // Call after appending records.
  void Update();

  uint64_t GetBlockCount() const { return block_count_; }
  // The block count after the index and the change logs have grown by these sizes.
  uint64_t PredictBlockCount(uint64_t added_index_bytes, uint64_t added_change_bytes) const;
  // Returns whether two checkpoints would release enough blocks to be worth their writes.
  bool IsReclaimable() const;
  // See StoreUsage::change_log_budget_bytes.
  uint64_t GetChangeLogBudget() const;

 private:
  // Counts the change logs as at least 1/16 of the ring, so that overwrites and trims need no new
  // reservation while the change logs are trimmed to their budget.
  uint64_t PredictImageSize(uint64_t added_index_bytes, uint64_t added_change_bytes) const;
  uint64_t CountOverflowBlocks(uint64_t image_size) const;

  const StoreState& state_;
  LogWriter& log_;
  const uint64_t ring_bytes_;
  // The end of the last complete checkpoint, and the largest image sizes in its cycle and since.
  uint64_t image_end_;
  uint64_t previous_peak_size_;
  uint64_t peak_size_;
  uint64_t block_count_ = 0;
};

}  // namespace petal::blockstore
