#pragma once

#include <cstdint>
#include <functional>

#include "base/status.h"
#include "runtime/event_loop.h"
#include "runtime/task.h"

namespace petal::bench {

// Runs `start_task(0)` to `start_task(task_count - 1)`, at most `concurrency` at a time. After an
// error it starts no more, waits for the running ones, and returns the first error.
Task<Status> RunInParallel(EventLoop& loop, uint64_t task_count, uint64_t concurrency,
                           std::function<Task<Status>(uint64_t index)> start_task);

}  // namespace petal::bench
