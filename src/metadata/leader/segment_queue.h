#pragma once

#include <absl/container/btree_set.h>

#include <utility>

#include "metadata/placement.h"

namespace petal {

// A set of segments that is emptied in a cyclic order, so that none waits for longer than one cycle
// however often others are added again. The segments of one ring template are adjacent in that
// order. They share their servers, so a batch of them needs few messages.
class SegmentQueue {
 public:
  bool IsEmpty() const { return entries_.empty(); }

  void Add(TemplateId ring_template, SegmentId id) { entries_.emplace(ring_template, id); }

  // The queue must not be empty.
  SegmentId TakeNext() {
    auto entry = entries_.upper_bound(last_taken_);
    if (entry == entries_.end()) entry = entries_.begin();
    last_taken_ = *entry;
    entries_.erase(entry);
    return last_taken_.second;
  }

 private:
  absl::btree_set<std::pair<TemplateId, SegmentId>> entries_;
  std::pair<TemplateId, SegmentId> last_taken_;
};

}  // namespace petal
