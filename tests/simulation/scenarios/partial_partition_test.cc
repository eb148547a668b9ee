// A gateway reaches a server through any other one, or has it bypassed for as long as it cannot.

#include "simulation/scenarios/loaded_scenario.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class PartialPartitionTest : public LoadedScenario {
 protected:
  PartialPartitionTest() : LoadedScenario({.storage_count = 8}) {}

  void CutGatewayFrom(size_t index) {
    network_.Partition({"gateway-0"}, {GetStorage(index).GetName()});
  }
};

TEST_F(PartialPartitionTest, RelayReplacesASilentLinkWithoutABypass) {
  StartLoad();
  CutGatewayFrom(0);
  EXPECT_LT(MeasureStallMs(1s), 100);
  EXPECT_EQ(CountEvents(" is bypassed"), 0);
}

TEST_F(PartialPartitionTest, GatewayKeepsItsRelayWhileTheDirectLinkIsSlower) {
  StartLoad(/*requests_per_second=*/200);
  network_.SetLinkLatency("gateway-0", "storage-0", 150ms);
  simulation_.RunFor(2s);
  ASSERT_TRUE(HasReached("client.replace_connection"));
  GetLoad().ResetLatencies();
  simulation_.RunFor(12s);
  EXPECT_LT(GetLoad().GetWorstLatencyMs(), 30);
  EXPECT_FALSE(HasReached("client.direct_path_restored"));
  network_.SetLinkLatency("gateway-0", "storage-0", network_.GetOptions().min_latency);
  EXPECT_LT(MeasureStallMs(6s), 30);
  EXPECT_TRUE(HasReached("client.direct_path_restored"));
}

TEST_F(PartialPartitionTest, SearchForADeadServerEndsAfterALateFailover) {
  StartLoad(/*requests_per_second=*/200);
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Kill();
  GetStorage(0).PowerOff();
  simulation_.RunFor(2s);
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  simulation_.RunFor(10s);
  const uint64_t connection_count = network_.CountConnections("gateway-0", "storage-0");
  simulation_.RunFor(10s);
  EXPECT_EQ(network_.CountConnections("gateway-0", "storage-0"), connection_count);
  EXPECT_TRUE(HasReached("client.abandon_link"));
}

TEST_F(PartialPartitionTest, GatewayRelaysThroughTheOnlyServerThatItReaches) {
  StartLoad(/*requests_per_second=*/300);
  for (size_t index = 1; index < 8; ++index) CutGatewayFrom(index);
  simulation_.RunFor(5s);
  network_.Heal();
  EXPECT_LT(MeasureStallMs(6s), 200);
  EXPECT_EQ(GetCoverageCounts()["client.direct_path_restored"], 7U);
  EXPECT_EQ(CountEvents(" is bypassed"), 0);
}

TEST_F(PartialPartitionTest, ServerThatOnlyTheMetadataServersReachStallsRequestsOnce) {
  StartLoad(/*requests_per_second=*/200);
  CutGatewayFrom(0);
  for (size_t index = 1; index < 8; ++index)
    network_.Partition({"storage-0"}, {GetStorage(index).GetName()});
  simulation_.RunFor(2s);
  EXPECT_LT(GetLoad().GetWorstLatencyMs(), 450);
  GetLoad().ResetLatencies();
  simulation_.RunFor(30s);
  EXPECT_TRUE(HasProblem("storage-0"));
  network_.Heal();
  ASSERT_OK(cluster_.WaitUntilHealthy(5s));
  EXPECT_LT(MeasureStallMs(0s), 30);
}

TEST_F(PartialPartitionTest, ReportsOfAFormerConnectionKeepNoServerBypassed) {
  StartLoad(/*requests_per_second=*/200);
  CutGatewayFrom(0);
  for (size_t index = 1; index < 8; ++index)
    network_.Partition({"storage-0"}, {GetStorage(index).GetName()});
  ASSERT_OK(cluster_.WaitForMark("metadata.avoid_unreachable"));
  network_.Heal();
  network_.ResetConnections("gateway-0");
  simulation_.RunFor(2s);
  EXPECT_EQ(cluster_.CallAdmin("get_status")->status().health(), "ok");
}

TEST_F(PartialPartitionTest, SlowReplyDoesNotDelayALaterRelay) {
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Pause();
  GetStorage(0).Pause();
  ASSERT_FALSE(
      cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kWrite, 0, kDiskSize}, 2500ms).ok());
  GetStorage(0).Start();
  ASSERT_TRUE(
      simulation_.RunUntil([&] { return GetGateway(0).ListPendingRequests().empty(); }, 1s));
  CutGatewayFrom(0);
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kWrite, 0, kDiskSize}, 500ms));
}

TEST_F(PartialPartitionTest, GatewayThatWasCutFromEveryServerHasNoneBypassed) {
  StartLoad(/*requests_per_second=*/20);
  for (size_t index = 0; index < 8; ++index) CutGatewayFrom(index);
  simulation_.RunFor(10s);
  // TCP has backed off.
  network_.GetOptions().max_retransmit_delay = 10s;
  network_.Heal();
  EXPECT_LT(MeasureStallMs(5s), 12000);
  // The event about an isolated gateway has the same words.
  EXPECT_EQ(CountEvents(" is bypassed"), CountEvents("no further server is bypassed"));
}

TEST_F(PartialPartitionTest, LeaderThatIsCutFromEveryServerBypassesOnlyThePausedOne) {
  StartLoad(/*requests_per_second=*/200);
  const std::string leader = cluster_.FindLeader()->GetName();
  for (const StorageNode& node : cluster_.GetStorageNodes())
    network_.Partition({leader}, {node.GetName()});
  GetStorage(3).Pause();
  EXPECT_LT(MeasureStallMs(6s), 1500);
  EXPECT_EQ(CountEvents(" is bypassed") + CountEvents(" is down"), CountEvents("storage-3 is "));
}

// The parameter is the time between the two faults, which shifts them against the heartbeats.
class SuspectedSurvivorTest : public MirrorScenarioWithServers<4>,
                              public ::testing::WithParamInterface<Duration> {};

TEST_P(SuspectedSurvivorTest, ServerThatOnlyTheOwnerReachesIsNotBypassedForASilentOne) {
  for (const StorageNode& node : cluster_.GetStorageNodes()) {
    if (&node != right_) cluster_.PartitionFromMetadata(node);
  }
  simulation_.RunFor(GetParam());
  right_->Pause();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 2s));
  EXPECT_EQ(GetState(*left_), "current");
  EXPECT_EQ(GetCoverageCounts()["metadata.planned_bypass"], 2U);
}

INSTANTIATE_TEST_SUITE_P(Delays, SuspectedSurvivorTest,
                         ::testing::Values(1100ms, 1200ms, 1300ms, 1400ms, 1500ms));

using OwnerOnlyTest = MirrorScenarioWithServers<4>;

// Once bypassed, it could not merge the spare's records.
TEST_F(OwnerOnlyTest, ServerThatOnlyGatewaysReachStaysCurrentAndSurvivesItsNeighbour) {
  cluster_.PartitionFromMetadata(*left_);
  for (const StorageNode& node : cluster_.GetStorageNodes())
    network_.Partition({left_->GetName()}, {node.GetName()});
  for (int second = 0; second < 20; ++second) {
    simulation_.RunFor(1s);
    ASSERT_OK(RunRequest(kWriteFirstBlock, 30ms));
  }
  EXPECT_EQ(GetState(*left_), "current");
  right_->Kill();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 200ms));
  ASSERT_OK(ReadDisk());
}

TEST_F(OwnerOnlyTest, BypassedServerThatOnlyGatewaysReachMergesThroughTheOwner) {
  cluster_.PartitionFromMetadata(*left_);
  for (const StorageNode& node : cluster_.GetStorageNodes())
    network_.Partition({left_->GetName()}, {node.GetName()});
  left_->Pause();
  ASSERT_OK(WriteDisk());
  left_->Start();
  simulation_.RunFor(2s);
  ASSERT_EQ(GetState(*left_), "offline");
  right_->PowerOff();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 3s));
  ASSERT_OK(RunRequest({RequestKind::kRead, 0, kDiskSize}, 3s));
  EXPECT_TRUE(HasReached("repair.through_owner"));
}

TEST_F(OwnerOnlyTest, ServerThatFailedUnderAnIdleDiskIsBypassedAtTheFirstRequest) {
  simulation_.RunFor(2min);
  left_->PowerOff();
  simulation_.RunFor(10s);
  ASSERT_OK(RunRequest(kWriteFirstBlock, 60ms));
}

class PausedRackTest : public LoadedScenario {
 protected:
  static constexpr size_t kServerCount = 120;
  static constexpr size_t kRackCount = 6;

  PausedRackTest()
      : LoadedScenario(
            {.storage_count = kServerCount, .drive_size = 32 * kMiB, .rack_count = kRackCount}) {}
};

TEST_F(PausedRackTest, GatewayKeepsItsConnectionsAndNoHealthyServerIsBypassed) {
  StartLoad(/*requests_per_second=*/500);
  for (size_t index = 0; index < kServerCount; index += kRackCount) GetStorage(index).Pause();
  simulation_.RunFor(10s);
  for (size_t index = 0; index < kServerCount; index += kRackCount) GetStorage(index).Start();
  ASSERT_OK(cluster_.WaitUntilHealthy(5s));
  EXPECT_LT(MeasureStallMs(1s), 500);
  EXPECT_FALSE(HasReached("metadata.avoid_unreachable"));
  EXPECT_FALSE(HasReached("client.replace_connection"));
  EXPECT_FALSE(HasReached("channel.relay"));
}

}  // namespace
}  // namespace petal
