#pragma once

#include <future>
#include <thread>
#include <type_traits>
#include <utility>

#include "runtime/future.h"
#include "runtime/task.h"

namespace petal {

// Runs `function` on a new thread, which nothing joins. So it must own all that it uses.
template <typename Function>
std::future<std::invoke_result_t<Function>> StartBlockingCall(Function function) {
  std::packaged_task<std::invoke_result_t<Function>()> task(std::move(function));
  auto result = task.get_future();
  std::thread(std::move(task)).detach();
  return result;
}

// Yields the result of StartBlockingCall, while `loop` goes on.
template <typename T>
Task<T> WaitForBlockingCall(EventLoop& loop, std::future<T>& result) {
  constexpr Duration kInterval = 2ms;
  while (result.wait_for(0s) != std::future_status::ready) co_await Sleep(loop, kInterval);
  co_return result.get();
}

}  // namespace petal
