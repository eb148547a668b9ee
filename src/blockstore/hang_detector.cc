#include "blockstore/hang_detector.h"

#include <algorithm>
#include <utility>

namespace petal::blockstore {

// Several seeks of a hard drive.
constexpr Duration kMaxServiceTime = 50ms;

Duration HangDetector::GetHangTime() const {
  if (operations_.empty()) return Duration::zero();
  return loop_.GetTime() - std::min(oldest_since_, operations_.front().latest_service_time);
}

StatusCallback HangDetector::TrackOperation(StatusCallback on_done) {
  const Time now = loop_.GetTime();
  if (operations_.empty()) oldest_since_ = now;
  const uint64_t number = first_number_ + operations_.size();
  operations_.push_back({now + outstanding_count_++ * kMaxServiceTime, std::move(on_done)});
  return [this, number](const Status& status) { FinishOperation(number, status); };
}

void HangDetector::FinishOperation(uint64_t number, const Status& status) {
  StatusCallback on_done = std::exchange(operations_[number - first_number_].on_done, nullptr);
  --outstanding_count_;
  if (number == first_number_) oldest_since_ = loop_.GetTime();
  for (; !operations_.empty() && !operations_.front().on_done; ++first_number_) {
    operations_.pop_front();
  }
  // It may destroy this object.
  on_done(status);
}

}  // namespace petal::blockstore
