#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <tuple>
#include <utility>

#include "base/check.h"

namespace petal {

// One FIFO queue of unauthenticated connections for each remote host, so that a host with many
// delays and displaces only its own. Each operation takes logarithmic time.
template <typename T>
class HostQueues {
 public:
  struct Handle {
    std::string host;
    uint64_t sequence = 0;
  };

  size_t GetSize() const { return size_; }

  Handle Push(const std::string& host, T value) {
    Queue& queue = queues_[host];
    if (!queue.empty()) ranks_.erase(GetRank(host, queue));
    queue.emplace(++last_sequence_, std::move(value));
    ranks_.insert(GetRank(host, queue));
    ++size_;
    return {host, last_sequence_};
  }

  // The element must be present.
  T Remove(const Handle& handle) {
    Queue& queue = queues_.at(handle.host);
    ranks_.erase(GetRank(handle.host, queue));
    auto element = queue.extract(handle.sequence);
    PETAL_CHECK(!element.empty());
    if (queue.empty()) {
      queues_.erase(handle.host);
    } else {
      ranks_.insert(GetRank(handle.host, queue));
    }
    --size_;
    return std::move(element.mapped());
  }

  // Both require an element. Returns the oldest one of the next host, in round-robin order.
  Handle SelectNext() {
    auto entry = queues_.upper_bound(last_host_);
    if (entry == queues_.end()) entry = queues_.begin();
    last_host_ = entry->first;
    return {last_host_, entry->second.begin()->first};
  }
  // Returns the oldest element of the longest queues.
  Handle SelectForEviction() const {
    const auto& [negated_size, sequence, host] = *ranks_.begin();
    return {host, sequence};
  }

  const T& Get(const Handle& handle) const { return queues_.at(handle.host).at(handle.sequence); }

 private:
  // By sequence.
  using Queue = std::map<uint64_t, T>;
  using Rank = std::tuple<int64_t, uint64_t, std::string>;

  static Rank GetRank(const std::string& host, const Queue& queue) {
    return {-static_cast<int64_t>(queue.size()), queue.begin()->first, host};
  }

  std::map<std::string, Queue> queues_;
  // The order of eviction.
  std::set<Rank> ranks_;
  std::string last_host_;
  uint64_t last_sequence_ = 0;
  size_t size_ = 0;
};

}  // namespace petal
