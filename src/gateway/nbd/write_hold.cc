#include "gateway/nbd/write_hold.h"

#include <utility>

#include "gateway/nbd/nbd_limits.h"

namespace petal {
namespace {

constexpr Duration kProgressCheckInterval = 50ms;

}  // namespace

void WriteHold::BeginWrite() {
  is_receiving_ = !is_cancelled_ && loop_.GetEventTime() < start_time_ + kRepetitionTimeout;
  if (!is_receiving_) return;
  recent_payload_bytes_ = 0;
  progress_time_ = loop_.GetEventTime();
  // A write that is complete and not throttled by then needs no extension of the disk's access.
  timer_.StartIfIdle(Duration::zero(), [this] { CheckProgress(); });
}

void WriteHold::RecordSubmission(DiskRequestId id) {
  if (!std::exchange(is_receiving_, false)) return;
  last_request_id_ = id;
  progress_time_ = loop_.GetEventTime();
}

void WriteHold::Cancel() {
  is_cancelled_ = true;
  is_receiving_ = false;
  timer_.Cancel();
}

bool WriteHold::HasRecentProgress() const {
  return progress_time_ >= loop_.GetEventTime() - kPayloadTimeout;
}

void WriteHold::CheckProgress() {
  const bool is_throttled = disk_.IsRequestThrottled(last_request_id_);
  const bool is_advancing = is_receiving_ ? recent_payload_bytes_ >= kMinPayloadProgress ||
                                                (disk_.IsThrottled() && is_input_paused_())
                                          : is_throttled;
  if (is_advancing) {
    recent_payload_bytes_ = 0;
    progress_time_ = loop_.GetEventTime();
  }
  is_receiving_ = is_receiving_ && HasRecentProgress();
  if (!is_receiving_ && !is_throttled) return;
  disk_.ExtendExclusiveAccess(start_time_);
  timer_.Start(kProgressCheckInterval, [this] { CheckProgress(); });
}

}  // namespace petal
