#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>

#include "simulation/seeded_run/run_seed.h"

namespace petal {

// Calls `run_seed` for each seed in [first_seed, last_seed], each in a child process and
// `job_count` at a time, and passes the results to `on_result` in this process. A child that
// crashes or exceeds its CPU time limit yields a failure with its standard error output.
void RunSeedsInChildProcesses(uint64_t first_seed, uint64_t last_seed, size_t job_count,
                              absl::FunctionRef<SeedResult(uint64_t)> run_seed,
                              absl::FunctionRef<void(uint64_t, const SeedResult&)> on_result);

}  // namespace petal
