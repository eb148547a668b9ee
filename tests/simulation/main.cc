// petal_simulator: runs whole clusters under seeded faults; see docs/simulator.md.

#include <fmt/core.h>
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <cstdlib>
#include <thread>

#include "simulation/seed_pool.h"

namespace petal {
namespace {

struct Options {
  uint64_t first_seed = 1;
  uint64_t last_seed = 1;
  size_t job_count = std::max(1U, std::thread::hardware_concurrency());
  FeatureLevel feature_level = kMaxFeatureLevel;
  bool check_replay = false;
  std::vector<std::string> required_marks;
};

int RunSeeds(const Options& options) {
  const auto run_seed = [&](uint64_t seed) {
    SeedResult result = RunSeed(seed, options.feature_level);
    if (options.check_replay && RunSeed(seed, options.feature_level) != result)
      result.failure = "the replay differs";
    return result;
  };
  std::map<std::string, uint64_t> counts;
  uint64_t failure_count = 0;
  const auto report_result = [&](uint64_t seed, const SeedResult& result) {
    for (const auto& [name, count] : result.counts) counts[name] += count;
    if (result.failure.empty()) return;
    ++failure_count;
    fmt::print("seed {} FAILED: {}\n", seed, result.failure);
  };
  if (options.first_seed == options.last_seed) {
    // In this process, so that a debugger sees a crash.
    fmt::print(stderr, "running seed {}\n", options.first_seed);
    report_result(options.first_seed, run_seed(options.first_seed));
  } else {
    RunSeedsInChildProcesses(options.first_seed, options.last_seed, options.job_count, run_seed,
                             report_result);
  }
  for (const auto& [name, count] : counts) fmt::print("{:>12} {}\n", count, name);
  fmt::print("{} of {} seeds failed\n", failure_count, options.last_seed - options.first_seed + 1);
  for (const std::string& name : options.required_marks) {
    if (counts[name] != 0) continue;
    ++failure_count;
    fmt::print("FAILED: no seed reached the mark {}\n", name);
  }
  return failure_count == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace petal

int main(int argc, char** argv) {
  petal::Options options;
  std::vector<uint64_t> seeds;
  int verbosity = 0;
  CLI::App app("Runs petal clusters on a simulated clock, network and drives, under seeded faults");
  app.add_option("--seed,--seeds", seeds, "One seed, or the range FIRST-LAST")
      ->delimiter('-')
      ->expected(1, 2)
      ->required();
  app.add_option("--jobs", options.job_count, "Seeds to run at a time")->check(CLI::PositiveNumber);
  app.add_option("--feature-level", options.feature_level, "The highest level of the nodes")
      ->check(CLI::Range(petal::kMinFeatureLevel, petal::kMaxFeatureLevel));
  app.add_flag("-v,--verbose", verbosity, "Print the nodes' logs; twice, every request too");
  app.add_flag("--check-replay", options.check_replay, "Run each seed twice and compare the runs");
  app.add_option("--require-marks", options.required_marks, "Fail unless these marks are reached");
  CLI11_PARSE(app, argc, argv);
  options.first_seed = std::min(seeds.front(), seeds.back());
  options.last_seed = std::max(seeds.front(), seeds.back());
  if (verbosity > 0) setenv("SPDLOG_LEVEL", verbosity == 1 ? "debug" : "trace", /*replace=*/1);
  // Returning freed buffers to the kernel costs a page fault at each reuse.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 256 << 20);
  return petal::RunSeeds(options);
}
