#pragma once

#include <functional>
#include <map>
#include <set>

#include "metadata/leader/command_log.h"

namespace petal {

// Lets the segments that have a spare start their copies to a loaded store one after another. From
// the start of its copy a segment's writes go to three stores, while the store's repair budget
// would not finish parallel copies any sooner.
class CopyLimiter {
 public:
  // `is_changing` tells whether a change of the segment's config is under way.
  CopyLimiter(LeaderContext& context, std::function<bool(SegmentId)> is_changing)
      : context_(context), is_changing_(std::move(is_changing)) {}

  // Returns whether `target` may join the segment now.
  bool IsBelowLimit(SegmentId id, StoreId target);
  void RecordCopy(SegmentId id, StoreId target);
  void AddWaitingSegment(SegmentId id, StoreId target);

  // Returns the segments that wait for `target` if one of them may start now, and forgets them.
  std::set<SegmentId> TakeReadySegments(StoreId target);

 private:
  struct Target {
    std::map<SegmentId, Time> start_times;
    std::set<SegmentId> waiting;
  };

  bool HasRoom(StoreId store, Target& target) const;

  LeaderContext& context_;
  std::function<bool(SegmentId)> is_changing_;
  std::map<StoreId, Target> targets_;
};

}  // namespace petal
