#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "client/request.h"

namespace petal {

// Orders overlapping requests: a request waits for every earlier one that shares a block with it,
// unless both are reads.
class RangeLock {
 public:
  // Returns true if `request` may start now.
  bool Acquire(Request& request) {
    const Entry entry{request.GetBlocks(), request.IsWrite(), &request};
    for (const Entry& earlier : entries_) request.blocker_count += entry.Conflicts(earlier) ? 1 : 0;
    entries_.push_back(entry);
    if (request.blocker_count != 0) ++waiter_count_;
    return request.blocker_count == 0;
  }

  // Appends the requests that may start now to `ready`.
  void Release(const Request& request, std::deque<Request*>& ready) {
    auto position = entries_.begin();
    while (position->request != &request) ++position;
    const Entry released = *position;
    position = entries_.erase(position);
    for (; waiter_count_ != 0 && position != entries_.end(); ++position) {
      if (!position->Conflicts(released) || --position->request->blocker_count != 0) continue;
      --waiter_count_;
      ready.push_back(position->request);
    }
  }

  // Calls `function(waiter)` for the requests that wait for `request`, in order, until it returns
  // false.
  template <typename Function>
  void VisitWaiters(const Request& request, Function function) const {
    if (waiter_count_ == 0) return;
    const auto own = std::ranges::find(entries_, &request, &Entry::request);
    for (auto later = own + 1; later != entries_.end(); ++later) {
      if (later->Conflicts(*own) && !function(*later->request)) return;
    }
  }

  bool IsEmpty() const { return entries_.empty(); }

  template <typename Function>
  void ForEachRequest(Function function) const {
    for (const Entry& entry : entries_) function(*entry.request);
  }

 private:
  struct Entry {
    BlockRange blocks;
    bool is_write;
    Request* request;

    bool Conflicts(const Entry& other) const {
      return blocks.begin < other.blocks.end && other.blocks.begin < blocks.end &&
             (is_write || other.is_write);
    }
  };

  // In the order of Acquire.
  std::vector<Entry> entries_;
  size_t waiter_count_ = 0;
};

}  // namespace petal
