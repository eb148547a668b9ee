#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "blockstore/space/group_evacuator.h"

namespace petal::blockstore {

// Rewrites the stripes that overwrites have scattered, each into one extent, while the device has
// time to spare. If no free extent is long enough, it evacuates groups first. It moves at most two
// blocks for each block that was written. See journal/defragmentation.md.
class Defragmenter {
 public:
  // Examines every replica of `state` once.
  Defragmenter(const StoreState& state, IndexPager& pager, FreeSpaceMap& free_space,
               SpaceManager& space, BlockMover& mover, BackgroundPacer pacer);

  void RecordWrite(SegmentId segment, uint64_t block_count);
  void HandleReplicaDeletion(SegmentId segment);
  uint64_t GetMovedBlockCount() const { return moved_block_count_; }

 private:
  struct ReplicaActivity {
    uint64_t changed_block_count = 0;  // Since its last pass began.
    bool is_queued = false;
  };

  struct StripePlan {
    std::vector<BlockMove> moves;
    bool lacks_free_extent = false;  // It has no moves for that reason.
  };

  // Queues the replica once enough of it has changed to pay for a scan of its index.
  void RecordChange(SegmentId segment, uint64_t block_count);
  bool HasWork() const;
  Task<> RunSteps();
  size_t GetStepSize() const;
  // Takes the destinations of the next fragmented stripes, and advances next_block_.
  Task<StripePlan> PlanStripes();
  // Returns false if no group can be evacuated.
  Task<bool> EvacuateGroups();
  // Carries out `moves`, and ends the pacer's step.
  Task<> FinishStep(std::span<const BlockMove> moves);

  const StoreState& state_;
  IndexPager& pager_;
  FreeSpaceMap& free_space_;
  SpaceManager& space_;
  BlockMover& mover_;
  BackgroundPacer pacer_;
  GroupEvacuator evacuator_{state_, pager_, free_space_};
  absl::flat_hash_map<SegmentId, ReplicaActivity> activities_;
  std::deque<SegmentId> queue_;
  // Where the pass in progress continues. next_block_ is kSegmentBlockLimit between passes.
  SegmentId segment_;
  uint64_t next_block_ = kSegmentBlockLimit;
  uint64_t written_block_count_ = 0;
  uint64_t moved_block_count_ = 0;
  // No evacuation is attempted until written_block_count_ has reached this value.
  uint64_t evacuation_retry_count_ = 0;
  // The blocks that it may still move.
  uint64_t credit_;
  // The stripes or groups in one step.
  size_t step_size_ = 1;
  TaskScope tasks_;
};

}  // namespace petal::blockstore
