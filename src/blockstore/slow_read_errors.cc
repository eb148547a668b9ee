#include "blockstore/slow_read_errors.h"

#include <algorithm>

namespace petal::blockstore {
namespace {

constexpr Duration kSlowErrorTime = 250ms;
// A first error may be transient, as after a controller's reset.
constexpr Duration kFirstRetryDelay = 3s;
// The least delay after a further one, as a multiple of the failed read's duration.
constexpr int kRepeatedDelayFactor = 20;
constexpr Duration kMaxRetryDelay = 1h;
constexpr size_t kMaxErrorCount = 65536;

}  // namespace

bool SlowReadErrors::Overlaps(Location location, uint32_t count) const {
  const auto next = errors_.lower_bound(location);
  return next != errors_.end() && next->first - location < count;
}

bool SlowReadErrors::SkipRead(Location location, uint32_t checksum, Time now) {
  const auto entry = errors_.find(location);
  if (entry == errors_.end() || entry->second.checksum != checksum) return false;
  Error& error = entry->second;
  if (now < error.retry_time) return true;
  error.retry_delay = std::min(2 * error.retry_delay, kMaxRetryDelay);
  error.retry_time = now + error.retry_delay;
  return false;
}

void SlowReadErrors::RecordSuccess(Location location, uint32_t count) {
  errors_.erase(errors_.lower_bound(location), errors_.upper_bound(location + (count - 1)));
}

void SlowReadErrors::RecordError(Location location, uint32_t count, uint32_t checksum,
                                 Time start_time, Time now) {
  const Duration duration = now - start_time;
  if (duration < kSlowErrorTime) return;
  if (errors_.size() > kMaxErrorCount) errors_.clear();
  if (count == 1) {
    const auto [entry, is_new] = errors_.try_emplace(location);
    const Duration delay = std::clamp(is_new ? kFirstRetryDelay : kRepeatedDelayFactor * duration,
                                      entry->second.retry_delay, kMaxRetryDelay);
    entry->second = {checksum, delay, now + delay};
  }
  for (uint32_t index = 0; index < count; ++index) errors_.try_emplace(location + index);
}

}  // namespace petal::blockstore
