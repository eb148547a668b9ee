#pragma once

#include "base/status.h"
#include "loadgen/measurements.h"
#include "loadgen/options.h"

namespace petal::bench {

// Runs the benchmark on `options.thread_count` new threads, with progress on standard error. The
// calling thread handles SIGINT and SIGTERM; the third signal exits the process at once.
StatusOr<Measurements> RunBenchmark(const BenchOptions& options);

}  // namespace petal::bench
