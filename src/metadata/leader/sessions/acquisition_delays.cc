#include "metadata/leader/sessions/acquisition_delays.h"

#include <utility>

namespace petal {
namespace {

// A command repeats its attempt 20 ms after each failure.
constexpr Duration kAttemptLifetime = 1s;
// In each generation. It is below the silence for which an owner loses the disk.
constexpr Duration kMaxAcquisitionDelay = 1s;

}  // namespace

void AcquisitionDelays::RecordSnapshotAttempt(const pb::DiskRecord& disk, Time now) {
  if (disk.attachments_size() < 2) return;
  Entry& entry = entries_[disk.id()];
  if (now >= entry.attempt_deadline) entry.first_generation = disk.generation();
  entry.attempt_deadline = now + kAttemptLifetime;
}

void AcquisitionDelays::RecordSnapshotSuccess(DiskId disk) {
  if (const auto entry = entries_.find(disk); entry != entries_.end())
    entry->second.attempt_deadline = Time();
}

bool AcquisitionDelays::DelayRequest(const pb::DiskRecord& disk, Time now) {
  const auto position = entries_.find(disk.id());
  if (position == entries_.end()) return false;
  Entry& entry = position->second;
  if (now >= entry.attempt_deadline || disk.generation() == entry.first_generation ||
      disk.owner().empty() || disk.release_requested()) {
    return false;
  }
  if (std::exchange(entry.delayed_generation, disk.generation()) != disk.generation())
    entry.delay_start = now;
  return now < entry.delay_start + kMaxAcquisitionDelay;
}

std::optional<Time> AcquisitionDelays::FindDelayStart(const pb::DiskRecord& disk, Time now) const {
  const auto entry = entries_.find(disk.id());
  if (entry == entries_.end() || entry->second.delayed_generation != disk.generation() ||
      now > entry->second.delay_start + 2 * kMaxAcquisitionDelay)
    return std::nullopt;
  return entry->second.delay_start;
}

}  // namespace petal
