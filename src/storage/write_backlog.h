#pragma once

#include <deque>
#include <utility>

#include "blockstore/block_store.h"
#include "runtime/event_loop.h"

namespace petal {

// Holds writes in the order of their arrival while a block store has its limit of pending bytes. If
// they were refused instead, new writes would take the space before a retry, which could then
// starve. The callers bound it, by their connections' limits.
class WriteBacklog {
 public:
  explicit WriteBacklog(BlockStore& blocks) : blocks_(blocks) {}

  bool MustQueue() const { return !is_draining_ && (!writes_.empty() || IsStoreBusy()); }

  // Requires MustQueue(), which is false while `write` runs.
  void Enqueue(Callback write) {
    writes_.push_back(std::move(write));
    if (writes_.size() == 1) ScheduleDrain();
  }

 private:
  bool IsStoreBusy() const { return blocks_.IsAtPendingLimit() && blocks_.GetHealth().ok(); }

  void ScheduleDrain() {
    blocks_.WaitDurable([this](const Status&) {
      is_draining_ = true;
      for (; !writes_.empty() && !IsStoreBusy(); writes_.pop_front()) writes_.front()();
      is_draining_ = false;
      if (!writes_.empty()) ScheduleDrain();
    });
  }

  BlockStore& blocks_;
  std::deque<Callback> writes_;
  bool is_draining_ = false;
};

}  // namespace petal
