#include "blockstore/log/flush_monitor.h"

#include <algorithm>
#include <utility>

namespace petal::blockstore {

StatusCallback FlushMonitor::TrackFlush(StatusCallback on_done) {
  pending_numbers_.push_back(++last_number_);
  return [this, number = last_number_, on_done = std::move(on_done)](const Status& status) mutable {
    FinishFlush(number, status, std::move(on_done));
  };
}

void FlushMonitor::FinishFlush(uint64_t number, const Status& status, StatusCallback on_done) {
  pending_numbers_.erase(std::ranges::find(pending_numbers_, number));
  if (!status.ok()) {
    ++error_count_;
    last_error_ = status;
  }
  completions_.push_back({last_number_, status, std::move(on_done)});
  // A callback may destroy this object.
  const std::weak_ptr<bool> lifetime = lifetime_token_;
  while (!lifetime.expired() && !completions_.empty() &&
         (pending_numbers_.empty() || pending_numbers_[0] > completions_.front().last_number)) {
    Completion completion = std::move(completions_.front());
    completions_.pop_front();
    completion.on_done(completion.status);
  }
}

}  // namespace petal::blockstore
