#pragma once

#include "blockstore/block_store.h"
#include "runtime/event_loop.h"

namespace petal::blockstore {

// Decides when the intent log saves time. Its frames must be written again as a batch, so it pays
// only for a series of small batches, on a device whose rounds take longer than their encoding.
class IntentPolicy {
 public:
  // `on_idle` runs when the series ends.
  IntentPolicy(EventLoop& loop, const BlockStoreOptions& options, Callback on_idle)
      : loop_(loop),
        min_batch_count_(options.intent_log_entry_batch_count),
        idle_time_(options.intent_log_idle_time),
        on_idle_(std::move(on_idle)),
        idle_timer_(loop) {}

  bool PrefersFrames() const { return batch_count_ >= min_batch_count_; }

  // Call for each WaitRecoverable.
  void RecordRequest() {
    const Time now = loop_.GetEventTime();
    if (now - std::exchange(request_time_, now) >= idle_time_) EndSeries();
    has_new_request_ = true;
  }

  // Call for each durable batch that a frame could have held.
  void RecordSmallBatch(Duration round_time) {
    if (!std::exchange(has_new_request_, false)) return;
    if (round_time < kMinRoundTime) return EndSeries();
    if (++batch_count_ == min_batch_count_) CheckIdleTime();
  }

  void EndSeries() { batch_count_ = 0; }

 private:
  static constexpr Duration kMinRoundTime = 40us;

  void CheckIdleTime() {
    const Duration remaining_time = request_time_ + idle_time_ - loop_.GetTime();
    if (remaining_time > Duration::zero() && PrefersFrames()) {
      return idle_timer_.Start(remaining_time, [this] { CheckIdleTime(); });
    }
    EndSeries();
    on_idle_();
  }

  EventLoop& loop_;
  const uint64_t min_batch_count_;
  const Duration idle_time_;
  Callback on_idle_;
  Timer idle_timer_;
  uint64_t batch_count_ = 0;
  Time request_time_;
  bool has_new_request_ = false;
};

}  // namespace petal::blockstore
