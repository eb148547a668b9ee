#include "runtime/task.h"

namespace petal {

// A coroutine that frees its own frame when it finishes.
struct TaskScope::Root {
  struct promise_type {
    Root get_return_object() { return {std::coroutine_handle<promise_type>::from_promise(*this)}; }
    static std::suspend_always initial_suspend() noexcept { return {}; }
    static std::suspend_never final_suspend() noexcept { return {}; }
    static void return_void() {}
    static void unhandled_exception() { std::terminate(); }
  };

  std::coroutine_handle<> handle;
};

TaskScope::Root TaskScope::RunRoot(Task<> task, uint64_t id) {
  co_await task;
  frames_.erase(id);
}

void TaskScope::Spawn(Task<> task) {
  const uint64_t id = next_id_++;
  const std::coroutine_handle<> handle = RunRoot(std::move(task), id).handle;
  frames_.emplace(id, handle);
  handle.resume();
}

void TaskScope::CancelAll() {
  while (!frames_.empty()) frames_.extract(frames_.begin()).mapped().destroy();
}

}  // namespace petal
