// The longest wait of a request through one failure, in simulated time.

#include "simulation/scenarios/loaded_scenario.h"

namespace petal {
namespace {

using StallBoundTest = LoadedScenario;

TEST_F(StallBoundTest, Kill) {
  StartLoad(/*requests_per_second=*/5000);
  GetStorage(0).Kill();
  EXPECT_LT(MeasureStallMs(1s), 30);
}

TEST_F(StallBoundTest, SilentFailure) {
  StartLoad(/*requests_per_second=*/5000);
  GetStorage(0).PowerOff();
  EXPECT_LT(MeasureStallMs(1s), 60);
}

TEST_F(StallBoundTest, ReturnAfterAPowerLoss) {
  StartLoad(/*requests_per_second=*/5000);
  GetStorage(0).PowerOff();
  simulation_.RunFor(1s);
  GetStorage(0).Start();
  EXPECT_LT(MeasureStallMs(1s), 60);
  ASSERT_OK(cluster_.WaitUntilHealthy(1s));
}

// More pauses than the budget for false alarms has tokens.
TEST_F(StallBoundTest, PausesOfServersInTurn) {
  StartLoad(/*requests_per_second=*/300);
  for (size_t index = 0; index < 8; ++index) {
    GetStorage(index).Pause();
    simulation_.RunFor(3s);
    GetStorage(index).Start();
    simulation_.RunFor(1s);
  }
  EXPECT_LT(MeasureStallMs(0s), 60);
}

TEST_F(StallBoundTest, KillOfTheLeaderAndAServer) {
  StartLoad(/*requests_per_second=*/5000);
  cluster_.FindLeader()->Kill();
  GetStorage(0).Kill();
  EXPECT_LT(MeasureStallMs(2s), 400);
}

TEST_F(StallBoundTest, SilentFailureOfTheLeaderAndAServer) {
  StartLoad();
  for (size_t index = 0; index < 6; ++index) {
    MetadataNode& leader = *cluster_.FindLeader();
    leader.PowerOff();
    GetStorage(index).PowerOff();
    simulation_.RunFor(1s);
    leader.Start();
    GetStorage(index).Start();
    ASSERT_OK(cluster_.WaitUntilHealthy(5s));
  }
  EXPECT_LT(MeasureStallMs(0s), 400);
}

TEST_F(StallBoundTest, SuccessorOfAGatewayReportsASilentLeader) {
  StartLoad();
  for (size_t index = 0; index < 6; ++index) {
    MetadataNode& leader = *cluster_.FindLeader();
    leader.PowerOff();
    GetStorage(index).Kill();
    GetGateway(0).StartHandover();
    simulation_.RunFor(1s);
    leader.Start();
    GetStorage(index).Start();
    ASSERT_OK(cluster_.WaitUntilHealthy(5s));
  }
  EXPECT_LT(MeasureStallMs(0s), 400);
}

TEST_F(StallBoundTest, SuccessorReportsALeaderThatFallsSilentDuringItsRegistration) {
  StartLoad(/*requests_per_second=*/300);
  MetadataNode& leader = *cluster_.FindLeader();
  network_.SetLinkLatency(leader.GetName(), GetGateway(0).GetName(), 4ms);
  GetGateway(0).StartHandover();
  // The successor has then found the leader, but has not registered.
  simulation_.RunFor(17ms);
  leader.Pause();
  GetStorage(0).Kill();
  EXPECT_LT(MeasureStallMs(1s), 400);
}

// A new leader knows a server's stores one round trip after its registration. With some of these
// latencies, it starts to compare the silent server with its peers within that interval.
TEST_F(StallBoundTest, SilentFailureIsProbedBeforeTheFirstHeartbeatsOfItsPeers) {
  StartLoad(/*requests_per_second=*/300);
  for (int index = 0; index < 6; ++index) {
    simulation_.GetNetwork().GetOptions().min_latency = 1ms + index * 200us;
    MetadataNode& leader = *cluster_.FindLeader();
    StorageNode& server = GetStorage(static_cast<size_t>(index));
    leader.PowerOff();
    server.PowerOff();
    simulation_.RunFor(1s);
    leader.Start();
    server.Start();
    ASSERT_OK(cluster_.WaitUntilHealthy(5s));
  }
  EXPECT_LT(MeasureStallMs(0s), 400);
}

// The parameters are the second lost server, the ms since the first move, and whether both are
// killed instead of silent.
class DoubleLossDuringGrowthTest
    : public LoadedScenario,
      public testing::WithParamInterface<std::tuple<size_t, int, bool>> {
 protected:
  DoubleLossDuringGrowthTest()
      : LoadedScenario(
            {.storage_count = 9, .rack_count = 3, .cluster = {.default_copy_count = 3}}) {}
};

INSTANTIATE_TEST_SUITE_P(Faults, DoubleLossDuringGrowthTest,
                         testing::Combine(testing::Values(2, 9), testing::Values(0, 12),
                                          testing::Bool()));

TEST_P(DoubleLossDuringGrowthTest, StallIsBounded) {
  const auto [index, delay_ms, is_killed] = GetParam();
  StartLoad();
  cluster_.AddStorageNode();
  ASSERT_OK(cluster_.WaitForMark("metadata.move_slots", 30s));
  simulation_.RunFor(delay_ms * 1ms);
  for (StorageNode* node : {&GetStorage(0), &GetStorage(index)})
    is_killed ? node->Kill() : node->PowerOff();
  EXPECT_LT(MeasureStallMs(3s), 500);
}

}  // namespace
}  // namespace petal
