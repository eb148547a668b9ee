#pragma once

#include "blockstore/index/index_pager.h"

namespace petal::blockstore {

// Frees the orphans: the members of the location set that only a lost leaf has named. It finds them
// by mark and sweep over all leaves, in the background. The totals of the directories show whether
// any exist, so a pass that a crash interrupts starts again after the next Open.
class OrphanReclaimer {
 public:
  OrphanReclaimer(EventLoop& loop, const StoreState& state, const LogWriter& log, IndexPager& pager)
      : loop_(loop), state_(state), log_(log), pager_(pager) {}

  // Call once after Open.
  void ResumePass() {
    if (MayHaveOrphans()) SchedulePass();
  }
  void SchedulePass();
  // Call for all locations that enter the location set.
  void MarkReachable(std::span<const Location> locations) {
    if (!reachable_.has_value()) return;
    for (const Location location : locations) reachable_->Add(location);
  }

 private:
  // Also true while HasPendingDeletion.
  bool MayHaveOrphans() const;
  bool HasPendingDeletion() const;
  Task<> RunPasses();
  Task<Status> MarkLeaves();
  Task<Status> MarkLeaves(SegmentId segment);
  // Marks the resident leaf of `block`, and returns its end.
  uint64_t MarkLeaf(SegmentId segment, uint64_t block);
  Task<> SweepLocations();

  EventLoop& loop_;
  const StoreState& state_;
  const LogWriter& log_;
  IndexPager& pager_;
  bool is_pass_due_ = false;
  std::optional<LocationSet> reachable_;  // During a pass.
  TaskScope tasks_;
};

}  // namespace petal::blockstore
