#include "storage/space_quota.h"

#include <algorithm>
#include <utility>

#include "protocol/fill_limits.h"

namespace petal {
namespace {

// The changes of the used space, as divisors of the capacity, after which the extra replicas are
// counted again, and the disks' sizes are reported again.
constexpr uint64_t kRecountDivisor = 1024;
constexpr uint64_t kReportDivisor = 128;
// A gateway repeats its reservation three times per lease.
constexpr Duration kReservationTimeout = 10s;
// The allowances of all gateways total half of the space above kMaxWriteFill.
constexpr uint64_t kAllowanceDivisor = 20;
// A store that a write takes longer than this to reach is bypassed.
constexpr Duration kAllowancePeriod = 5s;
// An allowance delays copies for up to this much longer.
constexpr Duration kPeakInterval = kAllowancePeriod / 2;
// The longest time for which a merge or a spare waits for the writes that hold a grant.
constexpr Duration kGrantTimeout = 3s;
// More gateways may connect before one learns of its smaller allowance.
constexpr size_t kMinConnectionCount = 2;

bool HasUsageChanged(const StoreUsage& usage, uint64_t old_used_bytes, uint64_t divisor) {
  const auto [low, high] = std::minmax(usage.used_bytes, old_used_bytes);
  return high - low > usage.capacity_bytes / divisor;
}

}  // namespace

void SpaceQuota::SetExtra(SegmentId segment, bool is_extra) {
  if (is_extra) {
    if (extra_segments_.insert(segment).second) extra_bytes_ += blocks_.GetUsedBytes(segment);
  } else if (extra_segments_.erase(segment) != 0) {
    extra_bytes_ -= std::min(extra_bytes_, blocks_.GetUsedBytes(segment));
    const auto byte_count = static_cast<double>(blocks_.GetUsedBytes(segment));
    promoted_bytes_ += byte_count;
    limit_bytes_ += byte_count;
  }
}

void SpaceQuota::CountExtraBytes() {
  extra_bytes_ = 0;
  for (const SegmentId segment : extra_segments_) extra_bytes_ += blocks_.GetUsedBytes(segment);
  counted_used_bytes_ = blocks_.GetUsage().used_bytes;
}

uint64_t SpaceQuota::GetWritableBytes() {
  if (memory_.GetServerFraction() > kMaxWriteFill) return 0;
  const StoreUsage usage = blocks_.GetUsage();
  if (HasUsageChanged(usage, counted_used_bytes_, kRecountDivisor)) {
    CountExtraBytes();
  }
  if (HasUsageChanged(usage, reported_used_bytes_, kReportDivisor)) request_report_();
  const auto used_bytes = static_cast<double>(usage.used_bytes);
  const double data_bytes = used_bytes - static_cast<double>(extra_bytes_);
  const double max_fill = has_extended_fill_ ? kMaxExtendedWriteFill : kMaxWriteFill;
  max_capacity_bytes_ = std::max(max_capacity_bytes_, usage.capacity_bytes);
  const double writable_bytes =
      std::min(max_fill * static_cast<double>(max_capacity_bytes_) - used_bytes,
               static_cast<double>(limit_bytes_) - data_bytes);
  return static_cast<uint64_t>(std::max(0.0, writable_bytes));
}

uint64_t SpaceQuota::SetReservation(const void* connection, uint64_t byte_count, Time now) {
  connections_.insert(connection);
  RemoveReservations(connection, now - kReservationTimeout);
  byte_count = std::min(byte_count, blocks_.GetUsage().capacity_bytes);
  if (byte_count != 0) reservations_.push_back({connection, byte_count, now});
  return std::exchange(reserved_bytes_, reserved_bytes_ + byte_count);
}

void SpaceQuota::RemoveConnection(const void* connection) {
  connections_.erase(connection);
  RemoveReservations(connection, Time::min());
}

void SpaceQuota::RemoveReservations(const void* connection, Time min_time) {
  std::erase_if(reservations_, [&](const Reservation& reservation) {
    if (reservation.connection != connection && reservation.time >= min_time) return false;
    reserved_bytes_ -= reservation.byte_count;
    return true;
  });
}

uint64_t SpaceQuota::GetAllowance(uint64_t writable_bytes, Time now) {
  const uint64_t unreserved_bytes = writable_bytes - std::min(writable_bytes, reserved_bytes_);
  // The rest of a device with the extended fill could not take the allowances.
  const uint64_t total_bytes =
      has_extended_fill_
          ? 0
          : std::min(unreserved_bytes, blocks_.GetUsage().capacity_bytes / kAllowanceDivisor);
  if (writable_bytes != 0 && writable_bytes >= reserved_bytes_) {
    last_grant_time_ = now;
    if (!has_extended_fill_) last_allowance_time_ = now;
  }
  Reservation& peak = allowance_peaks_.front();
  if (now >= peak.time + kPeakInterval) {
    std::shift_right(allowance_peaks_.begin(), allowance_peaks_.end(), 1);
    peak = {.time = now};
  }
  peak.byte_count = std::max(peak.byte_count, total_bytes);
  return total_bytes / std::max(kMinConnectionCount, connections_.size());
}

uint64_t SpaceQuota::GetGrantedBytes(Time now) const {
  return GetAllowedBytes(now) + GetReservedBytes(now);
}

uint64_t SpaceQuota::GetAllowedBytes(Time now) const {
  uint64_t byte_count = 0;
  for (const Reservation& peak : allowance_peaks_) {
    if (now < peak.time + kPeakInterval + kAllowancePeriod)
      byte_count = std::max(byte_count, peak.byte_count);
  }
  return byte_count;
}

uint64_t SpaceQuota::GetReservedBytes(Time now) const {
  uint64_t byte_count = 0;
  for (const Reservation& reservation : reservations_) {
    if (now <= reservation.time + kReservationTimeout) byte_count += reservation.byte_count;
  }
  return byte_count;
}

bool SpaceQuota::IsSpaceGranted(uint64_t byte_count, Time now) const {
  if (now >= last_grant_time_ + kGrantTimeout) return false;
  const StoreUsage usage = blocks_.GetUsage();
  // This much always fits while the device still makes grants.
  byte_count = std::min(byte_count, usage.capacity_bytes / kAllowanceDivisor);
  const uint64_t taken_bytes = usage.used_bytes + blocks_.GetKeptBlockCount() * kBlockSize;
  const uint64_t allowed_bytes =
      now < last_allowance_time_ + kGrantTimeout ? GetAllowedBytes(now) : 0;
  return taken_bytes + byte_count + allowed_bytes + GetReservedBytes(now) > usage.capacity_bytes;
}

bool SpaceQuota::TakeUsageChange() {
  promoted_bytes_ = 0;
  const StoreUsage usage = blocks_.GetUsage();
  if (!HasUsageChanged(usage, reported_used_bytes_, kReportDivisor)) return false;
  reported_used_bytes_ = usage.used_bytes;
  return true;
}

}  // namespace petal
