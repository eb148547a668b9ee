#include "simulation/scenarios/scenario.h"
#include "simulation/seeded_run/modelled_outages.h"

namespace petal {
namespace {

constexpr uint64_t kSeedCount = 48;

ClusterConfig DrawConfig(Random& random) {
  ClusterConfig config{.metadata_count = 1, .gateway_count = 1};
  config.storage_count = random.DrawOneOf({2, 3, 3, 3, 4, 5});
  config.cluster.timing.expulsion_timeout = random.DrawOneOf<Duration>({20s, 50s, 200s});
  config.cluster.max_feature_level =
      random.DrawOneOf({kMinFeatureLevel, kMaxFeatureLevel, kMaxFeatureLevel, kMaxFeatureLevel});
  config.storage.max_change_count = random.DrawOneOf({4, 32, 1 << 20});
  config.storage.repair_batch_records = random.DrawOneOf({1, 8, 256});
  config.storage.trims_first_fill = random.DrawOneOf({0.0, 0.5});
  return config;
}

// The parameter is the seed. Each repetition of --gtest_repeat takes the next seeds.
class RepairModelTest : public ::testing::TestWithParam<uint64_t> {
 protected:
  explicit RepairModelTest(ClusterConfig (*draw_config)(Random&) = DrawConfig)
      : cluster_(simulation_, draw_config(random_)) {}

  void SetUp() override {
    ASSERT_OK(cluster_.WaitUntilHealthy());
    for (const StorageNode& source : cluster_.GetStorageNodes()) {
      for (const StorageNode& target : cluster_.GetStorageNodes()) {
        simulation_.GetNetwork().SetLinkLatency(source.GetName(), target.GetName(),
                                                random_.DrawOneOf<Duration>({0ms, 1ms, 5ms}));
      }
    }
  }

  void TearDown() override { ASSERT_OK(cluster_.CheckSafety()); }

  static uint64_t TakeSeed() {
    static std::map<std::string, uint64_t> run_counts;
    const char* name = ::testing::UnitTest::GetInstance()->current_test_info()->name();
    return GetParam() + kSeedCount * run_counts[name]++;
  }

  const uint64_t seed_ = TakeSeed();
  const ::testing::ScopedTrace trace_{__FILE__, __LINE__, fmt::format("seed {}", seed_)};
  Simulation simulation_{seed_};
  Random& random_ = simulation_.GetRandom();
  SimulatedCluster cluster_;
};

TEST_P(RepairModelTest, EveryCompleteReplicaEqualsTheModel) {
  ASSERT_OK(RunModelledOutages(simulation_, cluster_, /*outage_count=*/6));
}

TEST_P(RepairModelTest, RecoveryKeepsTheNewestReachableVersions) {
  ASSERT_OK(RunModelledLoss(simulation_, cluster_));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RepairModelTest, ::testing::Range<uint64_t>(0, kSeedCount));

ClusterConfig DrawConfigWithSpares(Random& random) {
  ClusterConfig config = DrawConfig(random);
  config.storage_count = random.DrawBetween(4, 6);
  config.cluster = ClusterConfig().cluster;
  return config;
}

class SpareReplacementModelTest : public RepairModelTest {
 protected:
  SpareReplacementModelTest() : RepairModelTest(DrawConfigWithSpares) {}
};

TEST_P(SpareReplacementModelTest, SyncingReplicaMergesTheRunsOfAllSpares) {
  ASSERT_OK(RunModelledSpareReplacement(simulation_, cluster_));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SpareReplacementModelTest,
                         ::testing::Range<uint64_t>(0, kSeedCount));

ClusterConfig DrawConfigForSlowMove(Random& random) {
  ClusterConfig config = DrawConfigWithSpares(random);
  config.storage.max_change_count = 1 << 20;
  config.storage.repair_batch_records = random.DrawOneOf({1, 3});
  return config;
}

class InterruptedMoveModelTest : public RepairModelTest {
 protected:
  InterruptedMoveModelTest() : RepairModelTest(DrawConfigForSlowMove) {}
};

TEST_P(InterruptedMoveModelTest, ReplicaMergesTheLoggedWritesOfTheTarget) {
  ASSERT_OK(RunModelledInterruptedMove(simulation_, cluster_));
}

INSTANTIATE_TEST_SUITE_P(Seeds, InterruptedMoveModelTest,
                         ::testing::Range<uint64_t>(0, kSeedCount));

}  // namespace
}  // namespace petal
