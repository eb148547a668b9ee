#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <functional>
#include <limits>

#include "blockstore/block_store.h"
#include "storage/scheduling/memory_budget.h"

namespace petal {

// Tells how much new data one device accepts. The leader's limit keeps space free for the failure
// of a server, so the extra replicas that use that space do not count against it.
class SpaceQuota {
 public:
  // `request_report` runs when the used space has changed so much that the leader must learn of it.
  SpaceQuota(const BlockStore& blocks, const MemoryShare& memory,
             std::function<void()> request_report)
      : blocks_(blocks), memory_(memory), request_report_(std::move(request_report)) {}

  // `limit_bytes` answers the last report. It stays in force while no leader is reachable.
  void SetLimit(uint64_t limit_bytes, bool has_extended_fill) {
    has_extended_fill_ = has_extended_fill;
    limit_bytes_ = static_cast<double>(limit_bytes) + promoted_bytes_;
  }
  // See SegmentConfig::GetExtraReplicas.
  void SetExtra(SegmentId segment, bool is_extra);

  // Takes O(extra replicas).
  void CountExtraBytes();
  uint64_t GetExtraBytes() const { return extra_bytes_; }
  uint64_t GetWritableBytes();

  // Replaces the reservation of a gateway's `connection`, and returns the sum of all others.
  uint64_t SetReservation(const void* connection, uint64_t byte_count, Time now);
  void RemoveConnection(const void* connection);
  // The new data that each gateway may have in flight without a reservation. All of it fits into
  // the reserve of the device, even if the gateways act on outdated replies.
  uint64_t GetAllowance(uint64_t writable_bytes, Time now);
  // The space that writes in flight may still take: the reservations and recent allowances.
  uint64_t GetGrantedBytes(Time now) const;
  // Returns whether `byte_count` bytes without a grant would take that space. A write with a grant
  // may itself be waiting for those bytes, so this ends a few seconds after the last grant.
  bool IsSpaceGranted(uint64_t byte_count, Time now) const;

  // Call it for each report. Returns whether that must include the sizes of the disks.
  bool TakeUsageChange();

 private:
  struct Reservation {
    const void* connection = nullptr;
    uint64_t byte_count = 0;
    Time time;
  };

  // The two parts of GetGrantedBytes.
  uint64_t GetAllowedBytes(Time now) const;
  uint64_t GetReservedBytes(Time now) const;
  // Removes that of `connection`, and those from before `min_time`.
  void RemoveReservations(const void* connection, Time min_time);

  const BlockStore& blocks_;
  const MemoryShare& memory_;
  std::function<void()> request_report_;
  double limit_bytes_ = std::numeric_limits<double>::infinity();
  bool has_extended_fill_ = false;
  // Of the replicas that have ceased to be extra since the last report. They are not new data.
  double promoted_bytes_ = 0;
  absl::flat_hash_set<SegmentId> extra_segments_;
  // The sum at the last CountExtraBytes, and the device's used bytes at that time.
  uint64_t extra_bytes_ = 0;
  uint64_t counted_used_bytes_ = 0;
  uint64_t reported_used_bytes_ = 0;
  // Recovery records lower the capacity after its registration. With a lower limit than the leader
  // assumes, a write would fail while the leader sees no reason to move data.
  uint64_t max_capacity_bytes_ = blocks_.GetUsage().capacity_bytes;
  absl::flat_hash_set<const void*> connections_;
  // None is empty.
  std::vector<Reservation> reservations_;
  uint64_t reserved_bytes_ = 0;
  // The highest sum of allowances in each of the last three intervals, with its start.
  std::array<Reservation, 3> allowance_peaks_;
  Time last_grant_time_ = Time::min();
  // As above, but without the time of the extended fill, which grants only reservations.
  Time last_allowance_time_ = Time::min();
};

}  // namespace petal
