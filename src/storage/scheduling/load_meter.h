#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace petal {

// Measures a store's foreground load from the number of outstanding requests.
class LoadMeter {
 public:
  void BeginRequest(Time now, uint64_t byte_count) {
    Advance(now);
    outstanding_bytes_ += byte_count;
    outstanding_block_count_ += CountBlocks(byte_count);
    ++outstanding_count_;
  }

  void EndRequest(Time now, uint64_t byte_count) {
    Advance(now);
    outstanding_bytes_ -= byte_count;
    outstanding_block_count_ -= CountBlocks(byte_count);
    --outstanding_count_;
    completion_rate_ += 1 / kAveragingSeconds;
  }

  void RecordReadLatency(Duration latency) { read_latency_ += (latency - read_latency_) / 16; }

  // A read is pinned if its segment has no other current replica.
  void RecordReadArrival(bool is_pinned) {
    // The floor keeps it from decaying to a subnormal number.
    pinned_fraction_ += ((is_pinned ? 1 : 1e-6) - pinned_fraction_) / 128;
  }

  // Repair may have up to `record_count` records in flight until `end_time`.
  void RecordRepairWindow(uint64_t record_count, Time end_time) {
    repair_window_ = record_count;
    repair_window_end_ = end_time;
  }
  uint64_t GetRepairWindow(Time now) const { return now < repair_window_end_ ? repair_window_ : 0; }

  // For a repair transfer that is not sized for the foreground load.
  void RecordRepairWrite(Time now) { repair_write_time_ = now; }
  bool IsCopyTarget(Time now) const {
    return repair_write_time_ != Time() && now - repair_write_time_ < kCopyTargetTime;
  }

  void RecordBulkTransfer(Time now) { bulk_transfer_time_ = now; }
  Time GetBulkTransferTime() const { return bulk_transfer_time_; }

  // Requests that wait for their turn count only in GetLoad and GetQueuedCount, so that the other
  // figures describe the device. `count` may be negative.
  void AddQueuedRequests(Time now, int count) {
    Advance(now);
    queued_count_ += count;
  }

  int GetQueuedCount() const { return queued_count_; }
  uint32_t GetOutstandingCount() const { return outstanding_count_; }
  uint64_t GetOutstandingBytes() const { return outstanding_bytes_; }

  double GetMeanCount(Time now) {
    Advance(now);
    return mean_count_;
  }

  // As GetMeanCount, in blocks. A request counts as at least one.
  double GetMeanBlockCount(Time now) {
    Advance(now);
    return mean_block_count_;
  }

  // In requests a second.
  double GetCompletionRate(Time now) {
    Advance(now);
    return completion_rate_;
  }

  // Of recent requests, by Little's law.
  double GetMeanLatencySeconds(Time now) {
    return GetMeanCount(now) / std::max(1.0, completion_rate_);
  }

  // From 0 to 1. It equals the utilization of a single queue with random arrivals, and still orders
  // devices that work on many requests in parallel.
  double GetLoad(Time now) {
    Advance(now);
    return ConvertToLoad(mean_count_ + mean_queued_count_);
  }

  // The load by which gateways spread reads. A store cannot decline a burst of pinned reads, so it
  // needs more headroom than the others for the same tail latency.
  double GetWeightedLoad(Time now) {
    Advance(now);
    return ConvertToLoad((mean_count_ + mean_queued_count_) * (1 + pinned_fraction_));
  }

  // Returns whether a read would probably finish sooner on a store whose weighted load is
  // `peer_load`, by enough to pay for a second request.
  bool IsBusierThanPeer(double peer_load) const {
    if (outstanding_count_ <= kMinBusyCount || read_latency_ <= kMinBusyReadLatency) return false;
    const double peer_count = peer_load / std::max(1e-6, 1 - peer_load);
    return outstanding_count_ >
           std::max(kBusyFactor * peer_count, peer_count + kMinGainSeconds * completion_rate_);
  }

 private:
  // A lower count declines many more reads for little gain; see journal/read-shifting.md.
  static constexpr uint32_t kMinBusyCount = 16;
  // Over the peer's mean count, so that saturated stores do not exchange all their reads.
  static constexpr double kBusyFactor = 1.25;
  // The excess must take this long to drain, or a fast device would spend its CPU on declining.
  static constexpr double kMinGainSeconds = 0.004;
  // A parallel device answers reads sooner than this although many requests are outstanding.
  static constexpr Duration kMinBusyReadLatency = 2ms;
  // Longer than the pauses of a copy at its floor, and between rounds of moves.
  static constexpr Duration kCopyTargetTime = 2s;
  static constexpr double kAveragingSeconds = 0.1;

  static double ConvertToLoad(double mean_count) { return mean_count / (1 + mean_count); }

  static uint64_t CountBlocks(uint64_t byte_count) {
    return std::max<uint64_t>(1, byte_count / kBlockSize);
  }

  void Advance(Time now) {
    if (now == time_) return;
    const double seconds = ToSeconds(now - time_);
    const double weight = std::min(1.0, seconds / kAveragingSeconds);
    mean_count_ += weight * (outstanding_count_ - mean_count_);
    mean_block_count_ +=
        weight * (static_cast<double>(outstanding_block_count_) - mean_block_count_);
    mean_queued_count_ += weight * (queued_count_ - mean_queued_count_);
    // Without this it would decay to a subnormal number, on which arithmetic is slow.
    if (queued_count_ == 0 && mean_queued_count_ < 1e-6) mean_queued_count_ = 0;
    completion_rate_ -= weight * completion_rate_;
    time_ = now;
  }

  uint32_t outstanding_count_ = 0;
  int queued_count_ = 0;
  double mean_count_ = 0;
  uint64_t outstanding_block_count_ = 0;
  double mean_block_count_ = 0;
  double mean_queued_count_ = 0;
  double completion_rate_ = 0;
  Duration read_latency_{};
  double pinned_fraction_ = 0;
  uint64_t outstanding_bytes_ = 0;
  uint64_t repair_window_ = 0;
  Time repair_window_end_;
  Time repair_write_time_;
  Time bulk_transfer_time_ = Time::min();
  Time time_;
};

}  // namespace petal
