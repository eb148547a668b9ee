#pragma once

#include <vector>

#include "protocol/range_set.h"
#include "storage/repair/merger.h"

namespace petal {

// A merge that runs while its replica serves: the blocks that the replica still lacks, and the
// spare that holds them. It lives only in memory. After a restart the replica's gap tells the
// leader that it is incomplete, and the next seal prepares the merge again.
class DeferredMerge {
 public:
  DeferredMerge(Replica& replica, RepairSource source, MergePlan plan);

  // Returns whether the replica holds `blocks`. If not, they are copied at once, ahead of the
  // repair budget, and a retry of the read will be admitted. An abandoned block that the spare
  // lacks waits for an overwrite or for another replica.
  bool AdmitRead(BlockRange blocks, Layer layer);

  // The leader treats abandoned blocks as damage, because an offline replica may have their only
  // copy.
  bool HasAbandonedBlocks() const { return !abandoned_.IsEmpty(); }
  // Returns whether `blocks` have one in any layer, as of the last AdmitRead.
  bool HasAbandonedBlocks(BlockRange blocks) const { return abandoned_.Overlaps(blocks); }
  void ReportAbandonedBlocks(pb::ServerHeartbeat::Store& heartbeat) const;

  // Copies the next blocks within the repair budget. Closes the replica's gap if none is left.
  Task<Status> MergeNextBatch();

 private:
  // Returns the first parts of `blocks` that the replica lacks, enough for one batch.
  std::vector<BlockRange> ListMissing(BlockRange blocks) const;
  Task<Status> MergeBatch(std::vector<BlockRange> ranges, RepairUrgency urgency);
  Task<> MergeRequestedBlocks();
  // Moves `ranges`, which the spare has lost, from missing_ to abandoned_.
  void SkipBlocks(std::span<const BlockRange> ranges);
  // Removes the blocks that new changes have replaced from abandoned_, and returns the others.
  const OutdatedBlocks& UpdateAbandonedBlocks();
  // Tries to copy them from `source`.
  Task<> RevertAbandonedBlocks(RepairSource source);

  Replica& replica_;
  const RepairSource source_;
  RangeSet missing_;
  OutdatedBlocks abandoned_;
  // The first change that abandoned_ does not reflect. A merging replica trims none.
  size_t next_change_index_;
  LayerSet live_layers_;
  bool has_merged_trims_ = false;
  // The ranges of the refused reads.
  std::vector<BlockRange> requested_;
  TaskScope on_demand_;
  TaskScope reverts_;
};

}  // namespace petal
