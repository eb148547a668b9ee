#pragma once

#include <memory>
#include <optional>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/status.h"
#include "runtime/event_loop.h"
#include "runtime/task.h"

namespace petal {

class Ring;

// The event loop of one thread, on io_uring. Create, use and destroy it on the same thread, and
// destroy its networks, streams and devices before it.
class UringLoop : public EventLoop {
 public:
  using SignalCallback = absl::AnyInvocable<void(int signal_number)>;

  // If io_uring is unavailable, the error message names the cause and the remedy.
  static StatusOr<std::unique_ptr<UringLoop>> Create();

  // Handles events until Stop() is called. May be called again, but not from a callback.
  virtual void Run() = 0;

  // Makes the current Run(), or else the next one, return at the end of an iteration.
  virtual void Stop() = 0;

  // Runs `callback` on the loop's thread. This is the only thread-safe method.
  virtual void PostFromAnyThread(Callback callback) = 0;

  // Blocks `signal_numbers` on this thread and delivers them to `on_signal`. Call it at most once,
  // before starting other threads. Child processes inherit the blocked signal mask.
  virtual Status HandleSignals(const std::vector<int>& signal_numbers,
                               SignalCallback on_signal) = 0;

  // Runs the loop until `task` has finished, even if Stop() is called, and returns its result.
  template <typename T>
  T RunTask(Task<T> task) {
    std::optional<std::conditional_t<std::is_void_v<T>, bool, T>> result;
    TaskScope scope;
    scope.Spawn(StoreResultAndStop(std::move(task), result));
    do {
      Run();
    } while (!result.has_value());
    if constexpr (!std::is_void_v<T>) return std::move(*result);
  }

  // Increases with each callback that the loop runs.
  virtual uint64_t GetEventNumber() const = 0;
  // The iterations so far that had I/O or posted callbacks.
  virtual uint64_t GetBusyIterationCount() const = 0;

  // For the network and device implementations.
  virtual Ring& GetRing() = 0;

 private:
  template <typename T, typename Result>
  Task<> StoreResultAndStop(Task<T> task, Result& result) {
    if constexpr (std::is_void_v<T>) {
      co_await task;
      result.emplace(true);
    } else {
      result.emplace(co_await task);
    }
    Stop();
  }
};

}  // namespace petal
