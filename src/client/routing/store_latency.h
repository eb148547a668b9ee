#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/units.h"
#include "protocol/identifiers.h"

namespace petal {

// The latency of one store's reads, or of its writes, on one connection.
class StoreLatency {
 public:
  StoreLatency(StoreId store, bool is_write) : store_(store), is_write_(is_write) {}

  StoreId GetStore() const { return store_; }
  bool IsWrite() const { return is_write_; }

  void RecordRequest(Time now) {
    if (outstanding_count_++ == 0) progress_time_ = now;
  }

  // For a reply that did not involve the device.
  void RecordRefusal() { outstanding_count_ -= outstanding_count_ == 0 ? 0 : 1; }

  void RecordCompletion(Time now, Duration latency) {
    RecordRefusal();
    progress_time_ = now;
    mean_ += (latency - mean_) / kSampleCount;
    recent_ = std::min(mean_, latency);
  }

  // The mean latency, or the present wait for a completion if that is longer.
  Duration GetExpectedLatency(Time now) const { return std::max(mean_, GetWait(now)); }

  // As above, but the mean counts only as far as a completion since the last call confirms it.
  Duration TakeObservedLatency(Time now) {
    return std::max(std::exchange(recent_, Duration::zero()), GetWait(now));
  }

 private:
  // TCP smooths its round trips with the same weight.
  static constexpr int kSampleCount = 8;

  Duration GetWait(Time now) const {
    return outstanding_count_ == 0 ? Duration::zero() : now - progress_time_;
  }

  StoreId store_;
  bool is_write_;
  uint64_t outstanding_count_ = 0;
  Time progress_time_;
  Duration mean_{};
  Duration recent_{};
};

}  // namespace petal
