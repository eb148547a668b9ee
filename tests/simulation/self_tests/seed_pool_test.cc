#include "simulation/seed_pool.h"

#include <gmock/gmock.h>

#include "base/check.h"

namespace petal {
namespace {

TEST(SeedPoolTest, ReportsEachSeedAndAttributesCrash) {
  const auto run_seed = [](uint64_t seed) {
    PETAL_CHECK(seed != 3);
    return SeedResult{.counts = {{"seed", seed}}};
  };
  std::map<uint64_t, SeedResult> results;
  RunSeedsInChildProcesses(
      1, 5, 2, run_seed, [&](uint64_t seed, const SeedResult& result) { results[seed] = result; });
  EXPECT_THAT(results[3].failure, ::testing::HasSubstr("seed != 3"));
  for (const uint64_t seed : {1, 2, 4, 5}) EXPECT_EQ(results[seed], run_seed(seed));
}

}  // namespace
}  // namespace petal
