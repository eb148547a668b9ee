#pragma once

#include <algorithm>
#include <array>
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
    request.lock_number = next_number_++;
    const Entry entry{request.GetBlocks(), request.IsWrite(), &request, request.lock_number};
    bool may_overlap = false;
    ForEachCounter(entry.blocks, [&](uint32_t& count) { may_overlap |= count++ != 0; });
    if (may_overlap) {
      request.blocker_count += std::ranges::count_if(
          entries_, [&](const Entry& earlier) { return entry.Conflicts(earlier); });
    }
    entries_.push_back(entry);
    if (request.blocker_count != 0) ++waiter_count_;
    return request.blocker_count == 0;
  }

  // Appends the requests that may start now to `ready`.
  void Release(const Request& request, std::deque<Request*>& ready) {
    auto position = FindEntry(request);
    const Entry released = *position;
    position = entries_.erase(position);
    bool may_overlap = false;
    ForEachCounter(released.blocks, [&](uint32_t& count) { may_overlap |= --count != 0; });
    for (; may_overlap && waiter_count_ != 0 && position != entries_.end(); ++position) {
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
    const auto own = FindEntry(request);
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
    uint64_t number;

    bool Conflicts(const Entry& other) const {
      return blocks.begin < other.blocks.end && other.blocks.begin < blocks.end &&
             (is_write || other.is_write);
    }
  };

  static constexpr uint64_t kCounterCount = 2048;

  std::vector<Entry>::const_iterator FindEntry(const Request& request) const {
    return std::ranges::lower_bound(entries_, request.lock_number, {}, &Entry::number);
  }

  template <typename Function>
  void ForEachCounter(BlockRange blocks, Function function) {
    const uint64_t end = std::min(blocks.end, blocks.begin + kCounterCount);
    for (uint64_t block = blocks.begin; block < end; ++block)
      function(counters_[block % kCounterCount]);
  }

  // The entries that contain a block, by its index modulo kCounterCount. Most requests share no
  // counter, and so need no scan of `entries_`.
  std::array<uint32_t, kCounterCount> counters_ = {};
  uint64_t next_number_ = 0;
  // In the order of Acquire.
  std::vector<Entry> entries_;
  size_t waiter_count_ = 0;
};

}  // namespace petal
