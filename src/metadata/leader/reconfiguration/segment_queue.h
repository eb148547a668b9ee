#pragma once

#include <absl/container/btree_set.h>

#include <utility>

#include "metadata/leader/reconfiguration/segment_set.h"

namespace petal {

// A set of segments that is emptied in a cyclic order, so that none waits for longer than one cycle
// however often others are added again. The segments of one group are adjacent in that order. They
// share their servers or their owner, so a batch of them needs few messages.
class SegmentQueue {
 public:
  bool IsEmpty() const { return segments_.IsEmpty(); }
  bool Contains(SegmentId id) const { return segments_.Contains(id); }

  void Add(uint32_t group, SegmentId id) {
    segments_.Insert(id);
    disks_.emplace(group, id.disk);
  }

  // The queue must not be empty.
  SegmentId TakeNext() {
    while (true) {
      const std::optional<SegmentId> id = segments_.FindFrom({disk_.second, next_index_});
      if (id && id->disk == disk_.second) {
        segments_.Erase(*id);
        next_index_ = id->index + 1;
        return *id;
      }
      auto next = disks_.upper_bound(disk_);
      if (next == disks_.end()) next = disks_.begin();
      disk_ = *next;
      next_index_ = 0;
      disks_.erase(next);
    }
  }

 private:
  SegmentSet segments_;
  // Each segment's disk is listed here, or is `disk_` with an index from `next_index_` on.
  absl::btree_set<std::pair<uint32_t, DiskId>> disks_;
  std::pair<uint32_t, DiskId> disk_;
  uint32_t next_index_ = 0;
};

}  // namespace petal
