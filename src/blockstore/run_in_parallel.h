#pragma once

#include <atomic>
#include <cstddef>
#include <thread>
#include <vector>

namespace petal::blockstore {

// Calls `function(thread_index, item_index)` for each item, on the calling thread and
// `thread_count` - 1 new ones. Blocks until all calls have returned. For computation only: the
// result must not depend on which thread takes an item.
template <typename Function>
void RunInParallel(size_t thread_count, size_t item_count, const Function& function) {
  std::atomic<size_t> next_index = 0;
  const auto run_items = [&](size_t thread_index) {
    for (size_t i = next_index++; i < item_count; i = next_index++) function(thread_index, i);
  };
  std::vector<std::jthread> threads;
  for (size_t i = 1; i < thread_count; ++i) threads.emplace_back(run_items, i);
  run_items(0);
}

}  // namespace petal::blockstore
