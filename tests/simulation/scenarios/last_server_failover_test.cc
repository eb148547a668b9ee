// The duration of a failover to the last server, if the leader fails at the same time.

#include <gtest/gtest-spi.h>

#include <algorithm>

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// The bounds of RunTimedFailure with a silent leader and without a spare.
constexpr double kKillBoundMs = 450;
constexpr double kSilenceBoundMs = 630;

class LastServerFailoverTest : public MirrorScenario {
 protected:
  static constexpr Duration kExpulsionTimeout = 20s;
  static constexpr int kTrialCount = 10;

  explicit LastServerFailoverTest(FeatureLevel feature_level = kMaxFeatureLevel)
      : MirrorScenario({.storage_count = 3,
                        .cluster = {.timing = {.expulsion_timeout = kExpulsionTimeout},
                                    .max_feature_level = feature_level}}) {}

  // Expels the only possible spare.
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MirrorScenario::SetUp());
    for (StorageNode& node : cluster_.GetStorageNodes()) {
      if (&node != left_ && &node != right_) node.PowerOff();
    }
    simulation_.RunFor(2 * kExpulsionTimeout);
  }

  // Calls `stop_server` on right_ while the leader loses power, kTrialCount times. Returns the
  // highest latency of a write that is sent at that moment.
  double MeasureMaxLatencyMs(const std::function<void(SimulatedNode&)>& stop_server) {
    Duration max_latency{};
    for (int trial = 0; trial < kTrialCount; ++trial) {
      simulation_.RunFor(35s + trial * 7ms);
      MetadataNode& leader = *cluster_.FindLeader();
      leader.PowerOff();
      stop_server(*right_);
      const Duration start_time = simulation_.GetElapsedTime();
      EXPECT_EQ(RunRequest(kWriteFirstBlock), absl::OkStatus());
      max_latency = std::max(max_latency, simulation_.GetElapsedTime() - start_time);
      leader.Start();
      right_->Start();
      EXPECT_EQ(WaitForState(*right_, "current"), absl::OkStatus());
    }
    return 1000 * ToSeconds(max_latency);
  }
};

class LastServerFailoverAtLevel2Test : public LastServerFailoverTest {
 protected:
  LastServerFailoverAtLevel2Test() : LastServerFailoverTest(kMinFeatureLevel) {}
};

TEST_F(LastServerFailoverTest, KillMeetsTheBound) {
  EXPECT_LT(MeasureMaxLatencyMs(&SimulatedNode::Kill), kKillBoundMs);
}

TEST_F(LastServerFailoverTest, SilentFailureMeetsTheBound) {
  EXPECT_LT(MeasureMaxLatencyMs(&SimulatedNode::PowerOff), kSilenceBoundMs);
}

TEST_F(LastServerFailoverTest, KillMeetsTheBoundOnASlowNetwork) {
  // The longest round trip that a seed can draw is 5 ms.
  network_.GetOptions().min_latency = 2500us - network_.GetOptions().max_jitter;
  EXPECT_LT(MeasureMaxLatencyMs(&SimulatedNode::Kill), kKillBoundMs);
}

// For the expected failure, see journal/seed-failover-beside-expelled-server.md.
TEST_F(LastServerFailoverAtLevel2Test, KnownBugFailoverExceedsItsBoundDuringAnUpgrade) {
  const double latency_ms = MeasureMaxLatencyMs(&SimulatedNode::PowerOff);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(latency_ms, kSilenceBoundMs), "latency_ms");
  EXPECT_LT(latency_ms, 1200);
}

TEST_F(LastServerFailoverAtLevel2Test, KillMeetsTheBoundUnderALaterLeader) {
  cluster_.FindLeader()->Kill();
  simulation_.RunFor(35s);
  right_->Kill();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 75ms));
}

}  // namespace
}  // namespace petal
