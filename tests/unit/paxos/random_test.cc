#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <string>

#include "base/coverage.h"
#include "unit/paxos/random_run.h"

namespace petal::paxos {
namespace {

// Enough seeds to reach every rare branch.
constexpr uint64_t kCoverageSeedCount = 500;
#ifdef __SANITIZE_ADDRESS__
constexpr uint64_t kDefaultSeedCount = 50;  // A seed takes about ten times as long.
#else
constexpr uint64_t kDefaultSeedCount = kCoverageSeedCount;
#endif

uint64_t ReadEnvironmentNumber(const char* name, uint64_t default_value) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): one thread.
  return value == nullptr ? default_value : std::stoull(value);
}

TEST(RandomTest, KeepsEveryGuaranteeUnderFaults) {
  const uint64_t first_seed = ReadEnvironmentNumber("PAXOS_FIRST_SEED", 1);
  const uint64_t seed_count = ReadEnvironmentNumber("PAXOS_SEED_COUNT", kDefaultSeedCount);
  GetCoverageCounts().clear();
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    ASSERT_THAT(RandomRun(seed).Run(), testing::IsEmpty()) << "PAXOS_FIRST_SEED=" << seed;
  }
  if (seed_count < kCoverageSeedCount) return;
  for (const char* name : {
           "paxos.conflicting_values_recovered",
           "paxos.entries_span_pages",
           "paxos.gap_filled",
           "paxos.leader_exited",
           "paxos.leader_lost_quorum",
           "paxos.leader_stopped_by_configuration",
           "paxos.leadership_transferred",
           "paxos.member_replaced",
           "paxos.old_image_detected",
           "paxos.out_of_order_commands_skipped",
           "paxos.pre_vote_refused",
           "paxos.removed_identity_retired",
           "paxos.snapshot_installed",
           "paxos.superseded_snapshot_sent",
           "paxos.value_recovered",
           "test.stale_leader_read",
       }) {
    EXPECT_GT(GetCoverageCounts()[name], 0) << name;
    RecordProperty(name, std::to_string(GetCoverageCounts()[name]));
  }
}

TEST(RandomTest, SeedReplaysExactly) {
  const auto compute_trace_hash = [](uint64_t seed) {
    RandomRun run(seed);
    run.Run();
    return run.GetTraceHash();
  };
  EXPECT_EQ(compute_trace_hash(7), compute_trace_hash(7));
  EXPECT_NE(compute_trace_hash(7), compute_trace_hash(8));
}

}  // namespace
}  // namespace petal::paxos
