#pragma once

#include <cstdint>
#include <memory>

#include "loadgen/disk_set.h"
#include "loadgen/measurements.h"
#include "loadgen/options.h"
#include "loadgen/run_control.h"
#include "runtime/event_loop.h"
#include "runtime/task.h"

namespace petal::bench {

// Runs one thread's part of a run, on the disks whose index is `thread_index` modulo the thread
// count: opens and prewrites them, applies the load, reads them back and closes them. Errors are
// returned in Measurements::failures. All threads must have the same monotonic clock.
Task<Measurements> RunWorker(EventLoop& loop, const BenchOptions& options, RunControl& control,
                             uint32_t thread_index, std::unique_ptr<DiskSet> disk_set);

}  // namespace petal::bench
