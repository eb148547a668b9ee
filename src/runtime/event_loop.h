#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <utility>

#include "base/status.h"
#include "base/units.h"

namespace petal {

using Callback = absl::AnyInvocable<void()>;
using StatusCallback = absl::AnyInvocable<void(const Status&)>;

// The clock, timers and randomness of one thread. Protocol code takes time and randomness from
// nowhere else, so that a simulation replays exactly. No method is thread-safe.
class EventLoop {
 public:
  using TimerId = uint64_t;  // Never 0.

  virtual ~EventLoop() = default;

  // Monotonic time that includes suspension (CLOCK_BOOTTIME). It may be cached, but is never older
  // than the event being handled.
  virtual Time GetTime() const = 0;

  // A cheaper GetTime() for the request path. It may be as old as the start of the current
  // callback, but not older than an earlier result of either method.
  virtual Time GetEventTime() const { return GetTime(); }

  // Runs `callback` once, after `delay`. With a zero delay it runs after the events that are ready
  // now and before the thread sleeps, which makes it the point at which to submit a batch.
  virtual TimerId StartTimer(Duration delay, Callback callback) = 0;

  // Does nothing if the timer has fired or was cancelled.
  virtual void CancelTimer(TimerId id) = 0;

  // Makes the thread poll instead of sleeping until `deadline`, which replaces any earlier one. It
  // trades CPU time for latency, and changes no order of events.
  virtual void SetPollingDeadline(Time /*deadline*/) {}

  // Uniform 64 bits, suitable for unique identifiers but not for keys.
  virtual uint64_t GetRandom() = 0;

  // Unpredictable 64 bits, for keys.
  virtual uint64_t GetSecretRandom() = 0;
};

// A one-shot timer that is cancelled on destruction. Its callback may restart or destroy it.
class Timer {
 public:
  explicit Timer(EventLoop& loop) : loop_(loop) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { Cancel(); }

  // Replaces any pending callback.
  template <typename Function>
  void Start(Duration delay, Function function) {
    Cancel();
    id_ = loop_.StartTimer(delay, [this, function = std::move(function)]() mutable {
      id_ = 0;
      function();
    });
  }

  // Keeps a pending callback and its deadline.
  template <typename Function>
  void StartIfIdle(Duration delay, Function function) {
    if (!IsPending()) Start(delay, std::move(function));
  }

  void Cancel() {
    if (id_ != 0) loop_.CancelTimer(std::exchange(id_, 0));
  }

  bool IsPending() const { return id_ != 0; }

 private:
  EventLoop& loop_;
  EventLoop::TimerId id_ = 0;
};

}  // namespace petal
