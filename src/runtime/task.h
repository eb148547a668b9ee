#pragma once

#include <coroutine>
#include <cstdint>
#include <exception>
#include <map>
#include <optional>
#include <utility>

namespace petal {

template <typename T>
class Task;

namespace task_internal {

struct PromiseBase {
  struct FinalAwaiter : std::suspend_always {
    template <typename Promise>
    std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> self) noexcept {
      // A task that never suspended returns to Task::await_suspend, so the stack does not grow.
      PromiseBase& promise = self.promise();
      return promise.continuation ? promise.continuation : std::noop_coroutine();
    }
  };

  static std::suspend_always initial_suspend() noexcept { return {}; }
  static FinalAwaiter final_suspend() noexcept { return {}; }
  static void unhandled_exception() { std::terminate(); }

  std::coroutine_handle<> continuation;
};

template <typename T>
struct Promise : PromiseBase {
  Task<T> get_return_object();
  void return_value(T value) { result.emplace(std::move(value)); }
  T TakeResult() { return std::move(*result); }  // NOLINT(bugprone-unchecked-optional-access)

  std::optional<T> result;
};

template <>
struct Promise<void> : PromiseBase {
  Task<void> get_return_object();
  void return_void() {}
  void TakeResult() {}
};

}  // namespace task_internal

// A coroutine that starts when it is awaited or spawned. Destroying a Task cancels it at its
// suspension point. Parameters that are references must outlive it.
//
// GCC 12 destroys aggregate temporaries in a co_await expression twice: pass named variables.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  using promise_type = task_internal::Promise<T>;

  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}
  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&&) = delete;
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const noexcept { return false; }
  bool await_suspend(std::coroutine_handle<> caller) {
    handle_.resume();
    if (handle_.done()) return false;
    handle_.promise().continuation = caller;
    return true;
  }
  T await_resume() { return handle_.promise().TakeResult(); }

 private:
  std::coroutine_handle<promise_type> handle_;
};

template <typename T>
Task<T> task_internal::Promise<T>::get_return_object() {
  return Task<T>(std::coroutine_handle<Promise>::from_promise(*this));
}

inline Task<void> task_internal::Promise<void>::get_return_object() {
  return Task<void>(std::coroutine_handle<Promise>::from_promise(*this));
}

// Owns running tasks, and cancels them on destruction. Declare it after the members that its tasks
// use. A task must not cancel or destroy its own scope.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { CancelAll(); }

  // Runs `task` up to its first suspension before it returns.
  void Spawn(Task<> task);
  void CancelAll();
  size_t GetTaskCount() const { return frames_.size(); }

 private:
  struct Root;
  Root RunRoot(Task<> task, uint64_t id);

  std::map<uint64_t, std::coroutine_handle<>> frames_;
  uint64_t next_id_ = 0;
};

}  // namespace petal
