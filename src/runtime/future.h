#pragma once

#include <coroutine>
#include <memory>
#include <optional>
#include <utility>

#include "runtime/event_loop.h"

namespace petal {

// A value that a callback delivers to one coroutine. The coroutine resumes from the event loop,
// never inside the callback. Either side may be destroyed first.
template <typename T>
class [[nodiscard]] Future {
 public:
  explicit Future(EventLoop& loop) : state_(std::make_shared<State>(loop)) {}

  // Returns a copyable callable that delivers the value. Only the first delivery counts.
  auto GetSetter() const {
    return [weak_state = std::weak_ptr<State>(state_)](T value) {
      if (const auto state = weak_state.lock()) state->Set(std::move(value));
    };
  }

  // Delivers `value` after `timeout`, unless another value arrives first.
  void SetAfter(Duration timeout, T value) {
    state_->timeout_timer.Start(
        timeout, [state = state_.get(), value = std::move(value)] { state->Set(value); });
  }

  bool await_ready() const noexcept { return state_->value.has_value(); }
  void await_suspend(std::coroutine_handle<> waiter) { state_->waiter = waiter; }
  // NOLINTNEXTLINE(bugprone-unchecked-optional-access): the waiter resumes only with a value.
  T await_resume() { return std::move(*state_->value); }

 private:
  struct State {
    explicit State(EventLoop& loop) : resume_timer(loop), timeout_timer(loop) {}

    void Set(T new_value) {
      if (value.has_value()) return;
      value.emplace(std::move(new_value));
      timeout_timer.Cancel();
      if (waiter) resume_timer.Start(Duration::zero(), [handle = waiter] { handle.resume(); });
    }

    std::optional<T> value;
    std::coroutine_handle<> waiter;
    Timer resume_timer;
    Timer timeout_timer;
  };

  std::shared_ptr<State> state_;
};

// `co_await Sleep(loop, delay)` suspends a coroutine for `delay`.
class [[nodiscard]] Sleep : public std::suspend_always {
 public:
  Sleep(EventLoop& loop, Duration delay) : timer_(loop), delay_(delay) {}

  void await_suspend(std::coroutine_handle<> waiter) {
    timer_.Start(delay_, [waiter] { waiter.resume(); });
  }

 private:
  Timer timer_;
  Duration delay_;
};

}  // namespace petal
