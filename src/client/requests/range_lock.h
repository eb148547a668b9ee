#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <vector>

#include "client/requests/request.h"

namespace petal {

// Orders overlapping requests: a request waits for every earlier one that shares a block with it,
// unless both are reads.
class RangeLock {
 public:
  // Returns true if `request` may start now.
  bool Acquire(Request& request) {
    request.lock_number = next_number_++;
    ++request_count_;
    const Entry entry{request.GetBlocks(), request.IsWrite(), &request};
    ForEachBucket(entry.blocks, [&](Bucket& bucket) {
      request.blocker_count += std::ranges::count_if(
          bucket, [&](const Entry& earlier) { return entry.Conflicts(earlier); });
      bucket.push_back(entry);
    });
    return request.blocker_count == 0;
  }

  // Appends the requests that may start now to `ready`, in their order.
  void Release(const Request& request, std::deque<Request*>& ready) {
    --request_count_;
    const auto old_count = std::ssize(ready);
    ForEachBucket(request.GetBlocks(), [&](Bucket& bucket) {
      auto position = std::ranges::find(bucket, &request, &Entry::request);
      const Entry released = *position;
      for (position = bucket.erase(position); position != bucket.end(); ++position) {
        if (position->Conflicts(released) && --position->request->blocker_count == 0 &&
            !position->request->is_started) {
          ready.push_back(position->request);
        }
      }
    });
    if (std::ssize(ready) <= old_count + 1) return;
    std::ranges::sort(ready.begin() + old_count, ready.end(), {}, &Request::lock_number);
  }

  // Orders `request` before all others, and appends the requests that it waited for to `blockers`.
  // Does nothing and returns false unless `may_overtake(blocker)` holds for each of them.
  template <typename Predicate>
  bool MoveToFront(Request& request, Predicate may_overtake, std::vector<Request*>& blockers) {
    bool is_allowed = true;
    ForEachBucket(request.GetBlocks(), [&](const Bucket& bucket) {
      const auto own = std::ranges::find(bucket, &request, &Entry::request);
      is_allowed = is_allowed && std::all_of(bucket.begin(), own, [&](const Entry& earlier) {
                     return !own->Conflicts(earlier) || may_overtake(*earlier.request);
                   });
    });
    if (!is_allowed) return false;
    ForEachBucket(request.GetBlocks(), [&](Bucket& bucket) {
      const auto own = std::ranges::find(bucket, &request, &Entry::request);
      for (auto earlier = bucket.begin(); earlier != own; ++earlier) {
        if (!own->Conflicts(*earlier)) continue;
        ++earlier->request->blocker_count;
        blockers.push_back(earlier->request);
      }
      std::rotate(bucket.begin(), own, own + 1);
    });
    request.blocker_count = 0;
    request.lock_number = --lowest_number_;
    return true;
  }

  // Calls `function(waiter)` for the requests that wait for `request`, in order, until it returns
  // false. `request` must have one block.
  template <typename Function>
  void VisitWaiters(const Request& request, Function function) const {
    const Bucket& bucket = buckets_[request.GetBlocks().begin / kGroupBlocks % kBucketCount];
    const auto own = std::ranges::find(bucket, &request, &Entry::request);
    for (auto later = own + 1; later != bucket.end(); ++later) {
      if (later->Conflicts(*own) && !function(*later->request)) return;
    }
  }

  bool IsEmpty() const { return request_count_ == 0; }

  // Calls `function(request)` at least once for each request.
  template <typename Function>
  void ForEachRequest(Function function) const {
    for (const Bucket& bucket : buckets_) {
      for (const Entry& entry : bucket) function(*entry.request);
    }
  }

  // Ascending by lock_number.
  std::vector<Request*> ListRequests() const {
    std::vector<Request*> requests;
    ForEachRequest([&](Request& request) { requests.push_back(&request); });
    std::ranges::sort(requests, {}, &Request::lock_number);
    requests.erase(std::unique(requests.begin(), requests.end()), requests.end());
    return requests;
  }

 private:
  struct Entry {
    BlockRange blocks;
    bool is_write;
    Request* request;

    bool Conflicts(const Entry& other) const {
      return HaveCommonBlock(blocks, other.blocks) && (is_write || other.is_write);
    }
  };
  // Ascending by lock_number.
  using Bucket = std::vector<Entry>;

  static constexpr uint64_t kGroupBlocks = 16;
  // A prime, so that a power-of-two stride uses every bucket.
  static constexpr uint64_t kBucketCount = 127;

  template <typename Function>
  void ForEachBucket(BlockRange blocks, Function function) {
    const uint64_t begin = blocks.begin / kGroupBlocks;
    const uint64_t end = std::min(DivideRoundingUp(blocks.end, kGroupBlocks), begin + kBucketCount);
    for (uint64_t group = begin; group < end; ++group) function(buckets_[group % kBucketCount]);
  }

  // A request is in the bucket of every group of blocks that it touches. Two requests that share
  // several buckets count as a blocker in each.
  std::array<Bucket, kBucketCount> buckets_;
  int64_t next_number_ = 0;
  int64_t lowest_number_ = 0;
  size_t request_count_ = 0;
};

}  // namespace petal
