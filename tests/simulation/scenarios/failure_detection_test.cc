#include <absl/strings/match.h>

#include "simulation/scenarios/closed_loop.h"

namespace petal {
namespace {

// Twelve servers in three racks. Server i is in rack i % 3.
class FailureDetectionTest : public Scenario {
 protected:
  FailureDetectionTest()
      : Scenario({.storage_count = 12,
                  .rack_count = 3,
                  .cluster = {.timing = {.expulsion_timeout = 20s}}},
                 /*slot_count=*/12) {}

  pb::ClusterStatus GetClusterStatus() { return cluster_.CallAdmin("get_status")->status(); }

  int64_t CountEvents(const std::string& text) {
    const auto response = cluster_.CallAdmin("list_events");
    return std::ranges::count_if(response->events(), [&](const pb::Event& event) {
      return absl::StrContains(event.text(), text);
    });
  }

  Epoch GetFirstSegmentEpoch() {
    return cluster_.CallAdmin("show_disk", "name: 'disk'")->disks(0).segments(0).epoch();
  }

  void ReplaceLeader() {
    MetadataNode& leader = *cluster_.FindLeader();
    leader.Kill();
    simulation_.RunFor(1s);
    leader.Start();
    simulation_.RunFor(1s);
  }

  // Returns a server that holds the first segment.
  StorageNode& GetFirstHome() {
    const auto response = cluster_.CallAdmin("show_disk", "name: 'disk'");
    const std::string& name = response->disks(0).segments(0).replicas(0).server();
    return *std::ranges::find(cluster_.GetStorageNodes(), name, &StorageNode::GetName);
  }
};

TEST_F(FailureDetectionTest, LostRackLeavesTheDiskAvailableAndStartsNoRemirroring) {
  for (size_t index = 0; index < 12; index += 3) GetStorage(index).PowerOff();
  ASSERT_OK(WriteDisk());
  simulation_.RunFor(1min);
  ASSERT_OK(ReadDisk());
  EXPECT_EQ(GetClusterStatus().health(), "degraded");
  EXPECT_EQ(GetClusterStatus().repair_bytes_total(), 0);
  EXPECT_FALSE(HasReached("metadata.expel"));
}

TEST_F(FailureDetectionTest, SingleLostServerIsExpelledAndRemirrored) {
  GetFirstHome().PowerOff();
  ASSERT_OK(cluster_.WaitForMark("metadata.expel"));
  ASSERT_OK(cluster_.WaitUntilHealthy());
  EXPECT_GT(GetClusterStatus().repair_bytes_total(), 0);
}

TEST_F(FailureDetectionTest, BadLinkToTheLeaderDemotesNoServer) {
  const std::string server = GetFirstHome().GetName();
  const std::string leader = cluster_.FindLeader()->GetName();
  // As with heavy packet loss, each direction delivers nothing for seconds at a time.
  for (int round = 0; round < 20; ++round) {
    round % 2 == 0 ? network_.BlockLink(server, leader) : network_.BlockLink(leader, server);
    simulation_.RunFor(round * 300ms);
    ASSERT_OK(WriteDisk());
    network_.Heal();
    simulation_.RunFor(100ms);
  }
  EXPECT_EQ(CountEvents(" is down"), 0);
}

// The parameter is the time from the start of the leader's probe to the outage.
class FalseAlarmTest : public FailureDetectionTest,
                       public ::testing::WithParamInterface<Duration> {};

TEST_P(FalseAlarmTest, DiskServesIfTheMetadataServersFail) {
  StorageNode& node = GetFirstHome();
  node.Pause();
  ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", {RequestKind::kWrite}));
  ASSERT_OK(cluster_.WaitForMark("metadata.probe"));
  simulation_.RunFor(GetParam());
  for (MetadataNode& metadata_node : cluster_.GetMetadataNodes()) metadata_node.PowerOff();
  node.Start();
  ASSERT_OK(WriteDisk());
  ASSERT_OK(ReadDisk());
}

INSTANTIATE_TEST_SUITE_P(Delays, FalseAlarmTest,
                         ::testing::Values(1ms, 15ms, 15500us, 16ms, 17ms, 20ms, 100ms));

TEST_F(FailureDetectionTest, BypassDoesNotWaitForTheSurvivorsDevice) {
  StorageNode& node = GetFirstHome();
  const Epoch epoch = GetFirstSegmentEpoch();
  for (StorageNode& other : cluster_.GetStorageNodes()) other.GetDrives().front()->SetHung(true);
  ASSERT_FALSE(cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kWrite}, 10ms).ok());
  node.Kill();
  simulation_.RunFor(100ms);
  EXPECT_GT(GetFirstSegmentEpoch(), epoch);
  for (StorageNode& other : cluster_.GetStorageNodes()) other.GetDrives().front()->SetHung(false);
  ASSERT_OK(ReadDisk());
}

TEST_F(FailureDetectionTest, RepeatedShortPausesCauseNoEpochChange) {
  StorageNode& node = GetFirstHome();
  std::set<Epoch> epochs;
  for (int round = 0; round < 10; ++round) {
    epochs.insert(GetFirstSegmentEpoch());
    node.Pause();
    ASSERT_FALSE(cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kWrite}, 30ms).ok());
    node.Start();
    ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kRead}, 50ms));
    simulation_.RunFor(5s);
  }
  EXPECT_EQ(epochs.size(), 1);
  EXPECT_EQ(CountEvents(" is down"), 0);
}

TEST_F(FailureDetectionTest, ServerCutOffFromTheLeaderDelaysOnlyTheFirstChangeOfOwner) {
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  ASSERT_OK(WriteDisk());
  for (const MetadataNode& node : cluster_.GetMetadataNodes())
    network_.Partition({GetFirstHome().GetName()}, {node.GetName()});
  for (size_t round = 1; round <= 8; ++round) {
    const Duration start_time = simulation_.GetElapsedTime();
    ASSERT_OK(WriteDisk(/*gateway_index=*/round % 2));
    EXPECT_LT(ToSeconds(simulation_.GetElapsedTime() - start_time), round == 1 ? 2 : 1) << round;
    simulation_.RunFor(500ms);
  }
  network_.Heal();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  ASSERT_OK(ReadDisk());
}

TEST_F(FailureDetectionTest, PausedLeaderDemotesNoServer) {
  for (const Duration pause : {100ms, 300ms, 600ms, 2000ms, 5000ms}) {
    MetadataNode& leader = *cluster_.FindLeader();
    leader.Pause();
    ASSERT_OK(WriteDisk());
    simulation_.RunFor(pause);
    leader.Start();
    simulation_.RunFor(2s);
  }
  EXPECT_EQ(CountEvents(" is down"), 0);
}

TEST_F(FailureDetectionTest, SearchForALeaderReusesItsConnections) {
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Pause();
  simulation_.RunFor(10s);
  MetadataNode& survivor = cluster_.GetMetadataNodes().front();
  survivor.Start();
  simulation_.RunFor(10s);
  const uint64_t connection_count = network_.GetCounters().connection_count;
  simulation_.RunFor(30s);
  // Each of 14 nodes replaces its connections to the two silent members at most every 3 s, and the
  // survivor replaces its own every second.
  EXPECT_LE(network_.GetCounters().connection_count - connection_count, 14 * 2 * 10 + 2 * 30);
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
}

TEST_F(FailureDetectionTest, StatusNamesAServerThatWaitsToRejoin) {
  StorageNode& node = GetFirstHome();
  while (!HasReached("metadata.rejoin_delayed")) {
    node.Pause();
    ASSERT_OK(WriteDisk());
    node.Start();
    simulation_.RunFor(700ms);
  }
  const pb::ClusterStatus status = GetClusterStatus();
  ASSERT_EQ(status.problems_size(), 2);
  EXPECT_EQ(status.problem_details(1).kind(), "disk_degraded");
  EXPECT_TRUE(status.problems(0).starts_with(node.GetName() + " has failed repeatedly"));
}

TEST_F(FailureDetectionTest, FlappingServerRejoinsEverMoreRarely) {
  StorageNode& node = GetFirstHome();
  int stall_count = 0;
  for (int round = 0; round < 40; ++round) {
    node.Pause();
    const Duration start_time = simulation_.GetElapsedTime();
    ASSERT_OK(WriteDisk());
    if (simulation_.GetElapsedTime() - start_time > 30ms) ++stall_count;
    simulation_.RunFor(2s);
    node.Start();
    simulation_.RunFor(1500ms);
  }
  EXPECT_GE(stall_count, 1);
  EXPECT_LE(stall_count, 5);
  EXPECT_FALSE(HasReached("metadata.expel"));
}

TEST_F(FailureDetectionTest, NewLeaderWaitsForAnOwnerBeforeRepairTakesItsDisk) {
  StorageNode& node = GetFirstHome();
  node.Kill();
  ASSERT_OK(WriteDisk());
  GetGateway(0).Pause();
  ReplaceLeader();
  node.Start();
  simulation_.RunFor(10s);
  EXPECT_FALSE(HasReached("metadata.revoke_owner"));
  ASSERT_OK(cluster_.WaitForMark("metadata.revoke_owner"));
}

TEST_F(FailureDetectionTest, RejoinDelaySurvivesChangesOfLeader) {
  StorageNode& node = GetFirstHome();
  // Six failures give a delay of 8 s.
  for (int round = 0; round < 6; ++round) {
    node.Kill();
    simulation_.RunFor(1s);
    ReplaceLeader();
    node.Start();
    simulation_.RunFor(1s);
  }
  ReplaceLeader();
  simulation_.RunFor(4s);
  EXPECT_EQ(GetClusterStatus().health(), "degraded");
  ASSERT_OK(cluster_.WaitUntilHealthy(10s));

  // A delay that has passed does not start again.
  simulation_.RunFor(1s);
  GetCoverageCounts().clear();
  ReplaceLeader();
  EXPECT_FALSE(HasReached("metadata.rejoin_delayed"));

  // The next leader does not count the failures that this one has forgotten.
  simulation_.RunFor(3min);
  ReplaceLeader();
  node.Kill();
  simulation_.RunFor(1s);
  node.Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  EXPECT_FALSE(HasReached("metadata.rejoin_delayed"));
}

TEST_F(FailureDetectionTest, OneSlowDeviceOfALoadedRingIsBypassedWithinASecond) {
  DriveOptions& drive = GetFirstHome().GetDrives().front()->GetOptions();
  const DriveOptions normal = drive;
  ClosedLoop load(simulation_, cluster_, "disk", 4, kBlockSize, kDiskSize);
  simulation_.RunFor(1s);
  drive.min_latency = drive.max_latency = 100ms;
  ASSERT_OK(cluster_.WaitForMark("metadata.bypass_slow_store", 1s));
  ASSERT_OK(load.Stop());
  EXPECT_EQ(GetClusterStatus().health(), "degraded");
  drive = normal;
  ASSERT_OK(cluster_.WaitUntilHealthy(15s));
}

TEST_F(FailureDetectionTest, LoadedDevicesThatSlowDownTogetherAreNotBypassed) {
  ClosedLoop load(simulation_, cluster_, "disk", 64, kBlockSize, kDiskSize);
  simulation_.RunFor(600ms);
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    DriveOptions& drive = node.GetDrives().front()->GetOptions();
    drive.min_latency = drive.max_latency = 100ms;
  }
  simulation_.RunFor(10s);
  ASSERT_OK(load.Stop());
  EXPECT_GE(load.GetMaxLatency(), 100ms);
  EXPECT_FALSE(HasReached("metadata.bypass_slow_store"));
}

}  // namespace
}  // namespace petal
