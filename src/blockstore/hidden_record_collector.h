#pragma once

#include <map>

#include "blockstore/store_state.h"
#include "runtime/event_loop.h"

namespace petal::blockstore {

// Finds the records that no live layer sees, in the background, one slice of an index at a time.
class HiddenRecordCollector {
 public:
  // Called from the event loop for each range that has such records.
  using EraseFunction = absl::AnyInvocable<void(SegmentId, BlockRange)>;

  // A slice has about `slice_size` page layers. Examines every replica that ever had a snapshot,
  // because a crash may have interrupted its collection.
  HiddenRecordCollector(EventLoop& loop, const StoreState& state, uint64_t slice_size,
                        EraseFunction erase_hidden);

  // Examines the replica from its first block, also if its collection is in progress.
  void StartCollection(SegmentId segment);

 private:
  void ScheduleSlice();
  void CollectSlice();

  const StoreState& state_;
  const uint64_t slice_size_;
  EraseFunction erase_hidden_;
  std::map<SegmentId, uint64_t> next_blocks_;
  Timer timer_;
};

}  // namespace petal::blockstore
