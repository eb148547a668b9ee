#include <gtest/gtest-spi.h>

#include <algorithm>
#include <array>
#include <string>
#include <tuple>
#include <vector>

#include "simulation/scenarios/mirror_scenario.h"
#include "simulation/scenarios/open_loop.h"

namespace petal {
namespace {

// The disk starts with two copies. States are those of segment 0.
class ConversionTest : public MirrorScenario {
 protected:
  // Repair copies one block at a time, so that it takes long.
  explicit ConversionTest(const ClusterConfig& config = {.storage_count = 6,
                                                         .storage = {.repair_batch_records = 1}})
      : MirrorScenario(config, /*slot_count=*/6) {}

  Status SetCopyCount(int copy_count) {
    return GetStatus(
        cluster_.CallAdmin("set_disk", fmt::format("name: 'disk' copy_count: {}", copy_count)));
  }

  std::vector<StorageNode*> ListReplicaServers() {
    std::vector<StorageNode*> servers;
    const pb::SegmentInfo segment = DescribeSegment();
    for (const pb::ReplicaInfo& replica : segment.replicas()) {
      servers.push_back(FindStorage(replica.server()));
    }
    return servers;
  }

  void SetDriveLatency(StorageNode& node, Duration latency) {
    DriveOptions& drive = node.GetDrives().front()->GetOptions();
    drive.min_latency = drive.max_latency = latency;
  }

  // Reads `name` from each replica of segment 0, while the other ones are stopped.
  Status ReadEachReplica(size_t copy_count, const std::string& name = "disk") {
    for (size_t index = 0; index < copy_count; ++index) {
      PETAL_RETURN_IF_ERROR(cluster_.WaitUntilHealthy());
      std::vector<StorageNode*> others = ListReplicaServers();
      if (others.size() != copy_count) {
        return absl::InternalError(fmt::format("the segment has {} replicas", others.size()));
      }
      others.erase(others.begin() + static_cast<ptrdiff_t>(index));
      for (StorageNode* node : others) node->Kill();
      PETAL_RETURN_IF_ERROR(ReadDisk(0, name));
      for (StorageNode* node : others) node->Start();
    }
    return cluster_.WaitUntilHealthy();
  }
};

TEST_F(ConversionTest, DiskAndSnapshotAreConvertedInBothDirectionsUnderLoad) {
  ASSERT_OK(CreateSnapshot("old"));
  OpenLoop load(simulation_, cluster_, {"disk"}, kDiskSize, 200);
  ASSERT_OK(SetCopyCount(3));
  ASSERT_OK(ReadEachReplica(3, "disk@old"));
  ASSERT_OK(SetCopyCount(2));
  ASSERT_OK(cluster_.WaitUntilHealthy());
  ASSERT_OK(load.Stop());
  ASSERT_OK(ReadEachReplica(2, "disk@old"));
  ASSERT_OK(ReadDisk());
}

TEST_F(ConversionTest, SpareStartsItsCopy) {
  ASSERT_OK(TakeOffline(*left_));
  ASSERT_OK(WriteDisk());
  ASSERT_EQ(CountReplicas("spare"), 1);
  ASSERT_OK(SetCopyCount(3));
  simulation_.RunFor(10s);
  EXPECT_EQ(CountReplicas("spare"), 0);
  right_->Kill();
  ASSERT_OK(ReadDisk());
}

TEST_F(ConversionTest, MergeEndsBeforeTheConversion) {
  ASSERT_OK(TakeOffline(*left_));
  ASSERT_OK(WriteDisk());
  SetDriveLatency(*FindReplica("spare"), 10ms);
  right_->Kill();
  left_->Start();
  ASSERT_OK(WaitForState(*left_, "merging"));
  ASSERT_OK(SetCopyCount(3));
  simulation_.RunFor(50ms);
  ASSERT_EQ(GetState(*left_), "merging");
  EXPECT_EQ(CountReplicas("spare"), 1);
  ASSERT_OK(ReadDisk());
  right_->Start();
  ASSERT_OK(ReadEachReplica(3));
}

TEST_F(ConversionTest, ConversionContinuesAfterAPowerLoss) {
  ASSERT_OK(SetCopyCount(3));
  ASSERT_OK(cluster_.WaitForMark("repair.fetch"));
  for (SimulatedNode* node : cluster_.ListNodes()) node->PowerOff();
  for (SimulatedNode* node : cluster_.ListNodes()) node->Start();
  ASSERT_OK(ReadEachReplica(3));
}

class ThreeCopyTest : public ConversionTest {
 protected:
  using ConversionTest::ConversionTest;

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ConversionTest::SetUp());
    ASSERT_OK(SetCopyCount(3));
    ASSERT_OK(cluster_.WaitUntilHealthy());
    homes_ = ListReplicaServers();
    ASSERT_EQ(homes_.size(), 3);
    cluster_.GetDurabilityChecker().SetRequiredCopyCount(3);
    ASSERT_OK(WriteDisk());
    cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
    GetCoverageCounts().clear();
  }

  Status RemoveServer(const StorageNode& node) {
    return GetStatus(cluster_.CallAdmin("remove_server", "name: '" + node.GetName() + "'",
                                        SimulatedCluster::kHealthTimeout));
  }

  std::vector<StorageNode*> homes_;
};

TEST_F(ThreeCopyTest, OneFailureAddsNoReplicaAndEndsWithADelta) {
  ASSERT_OK(TakeOffline(*homes_[0]));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  EXPECT_EQ(ListReplicaServers(), homes_);
  EXPECT_TRUE(HasReached("metadata.planned_bypass"));
  homes_[0]->Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  EXPECT_FALSE(HasReached("repair.full_copy"));
  EXPECT_FALSE(HasReached("metadata.substitute"));
  ASSERT_OK(ReadEachReplica(3));
}

TEST_F(ThreeCopyTest, RemovalReplacesTheCopiesOfAnotherDeadServer) {
  ASSERT_OK(TakeOffline(*homes_[0]));
  ASSERT_OK(TakeOffline(*homes_[1]));
  const std::string arguments = "name: '" + homes_[0]->GetName() + "'";
  ASSERT_OK(cluster_.CallAdmin("remove_server", arguments, 1min));
}

TEST_F(ThreeCopyTest, KnownBugRemovalWaitsForAServerInMaintenance) {
  ASSERT_OK(cluster_.CallAdmin("set_maintenance",
                               "name: '" + homes_[1]->GetName() + "' duration_ms: 3600000"));
  ASSERT_OK(TakeOffline(*homes_[1]));
  ASSERT_OK(TakeOffline(*homes_[0]));
  const std::string arguments = "name: '" + homes_[0]->GetName() + "'";
  const Status status = GetStatus(cluster_.CallAdmin("remove_server", arguments, 1min));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "DEADLINE_EXCEEDED");
  homes_[1]->Start();
  ASSERT_OK(RemoveServer(*homes_[0]));
}

TEST_F(ThreeCopyTest, RemovalDoesNotReplaceAServerThatIsBrieflyDown) {
  ASSERT_OK(TakeOffline(*homes_[0]));
  ASSERT_OK(TakeOffline(*homes_[1]));
  const std::string arguments = "name: '" + homes_[0]->GetName() + "'";
  ASSERT_FALSE(cluster_.CallAdmin("remove_server", arguments, 5s).ok());
  homes_[1]->Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  EXPECT_FALSE(HasReached("metadata.early_evacuation"));
}

TEST_F(ThreeCopyTest, SubstituteSurvivesTheThirdHome) {
  homes_[0]->Kill();
  ASSERT_OK(TakeOffline(*homes_[1]));
  const StorageNode* substitute = FindReplica("syncing");
  ASSERT_NE(substitute, nullptr);
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_OK(WaitForState(*substitute, "current"));
  simulation_.RunFor(3s);
  homes_[2]->Kill();
  ASSERT_OK(ReadDisk());
}

TEST_F(ThreeCopyTest, ShortPauseOfTwoServersStartsNoCopy) {
  homes_[0]->Pause();
  homes_[1]->Pause();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 500ms));
  EXPECT_TRUE(HasReached("metadata.substitute"));
  homes_[0]->Start();
  homes_[1]->Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  EXPECT_EQ(ListReplicaServers(), homes_);
  EXPECT_FALSE(HasReached("repair.copy_below_run"));
}

// P4: one copy of each block is reachable, although no replica is complete.
TEST_F(ThreeCopyTest, ReturningHomeIsCompletedFromTheSubstitute) {
  homes_[0]->Kill();
  homes_[1]->Kill();
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  homes_[2]->Kill();
  simulation_.RunFor(1s);
  ASSERT_EQ(CountReplicas("syncing"), 1);
  homes_[0]->Start();
  ASSERT_OK(RunRequest({RequestKind::kRead, 0, kStripeSize}));
  EXPECT_FALSE(HasReached("repair.merge_deferred"));
}

TEST_F(ThreeCopyTest, TakeoverReplaysAWriteThatOneReplicaHas) {
  network_.BlockLink(GetGateway(0).GetName(), homes_[1]->GetName());
  ASSERT_OK(WriteToOneReplica(*homes_[2], *homes_[0]));
  CrashOwner();
  GetGateway(0).Start();
  ASSERT_OK(ReadEachReplica(3));
  EXPECT_GE(GetCoverageCounts()["repair.replay_tail"], 2);
}

TEST_F(ThreeCopyTest, ThirdHomeStaysUntilTheOthersAreCurrent) {
  homes_[0]->Kill();
  ASSERT_OK(WriteDisk());
  ASSERT_OK(SetCopyCount(2));
  simulation_.RunFor(5s);
  EXPECT_EQ(GetState(*homes_[2]), "current");
  homes_[1]->Kill();
  ASSERT_OK(RunRequest(kReadFirstBlock));
  homes_[0]->Start();
  homes_[1]->Start();
  ASSERT_OK(ReadEachReplica(2));
}

TEST_F(ThreeCopyTest, HomeThatTheOwnerCannotReachGetsASubstitute) {
  for (const SimulatedNode* node : cluster_.ListNodes()) {
    if (!node->GetName().starts_with("metadata") && node != homes_[0]) {
      network_.Partition({node->GetName()}, {homes_[0]->GetName()});
    }
  }
  OpenLoop load(simulation_, cluster_, {"disk"}, kDiskSize, 20);
  simulation_.RunFor(1min);
  EXPECT_EQ(CountReplicas("current"), 2);
  simulation_.RunFor(80s);
  EXPECT_EQ(GetState(*homes_[0]), "offline");
  EXPECT_EQ(CountReplicas("current"), 3);
  ASSERT_OK(load.Stop());
}

TEST_F(ThreeCopyTest, DetachedSegmentWithOneCopyGetsASubstitute) {
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  homes_[0]->Kill();
  homes_[1]->Kill();
  simulation_.RunFor(30s);
  EXPECT_EQ(ListReplicaServers(), homes_);
  simulation_.RunFor(40s);
  EXPECT_EQ(CountReplicas("current"), 2);
}

// The parameter is the index of one home.
class DoubleLossTest : public ThreeCopyTest, public ::testing::WithParamInterface<size_t> {
 protected:
  StorageNode& GetHome(size_t offset) { return *homes_[(GetParam() + offset) % homes_.size()]; }
};

TEST_P(DoubleLossTest, TwoServersAreDestroyedDuringASnapshot) {
  OpenLoop load(simulation_, cluster_, {"disk"}, kDiskSize, 1000);
  simulation_.RunFor(1s);
  GetHome(0).PowerOff();
  GetHome(1).PowerOff();
  ASSERT_OK(CreateSnapshot("during"));
  simulation_.RunFor(3s);
  ASSERT_OK(load.Stop());
  RecordProperty("stall_ms", fmt::format("{:.1f}", load.GetWorstLatencyMs()));
  EXPECT_LT(load.GetWorstLatencyMs(), 500);
  ASSERT_OK(RemoveServer(GetHome(0)));
  ASSERT_OK(RemoveServer(GetHome(1)));
  ASSERT_OK(ReadEachReplica(3, "disk@during"));
  ASSERT_OK(ReadDisk());
}

TEST_P(DoubleLossTest, TwoServersAreDestroyedWithTheLeader) {
  OpenLoop load(simulation_, cluster_, {"disk"}, kDiskSize, 1000);
  simulation_.RunFor(1s);
  for (SimulatedNode* node :
       std::array<SimulatedNode*, 3>{&GetHome(0), &GetHome(1), cluster_.FindLeader()}) {
    node->PowerOff();
  }
  simulation_.RunFor(3s);
  ASSERT_OK(load.Stop());
  RecordProperty("stall_ms", fmt::format("{:.1f}", load.GetWorstLatencyMs()));
  EXPECT_LT(load.GetWorstLatencyMs(), 1000);
  ASSERT_OK(ReadDisk());
}

TEST_P(DoubleLossTest, SecondServerIsDestroyedDuringTheRepairOfTheFirst) {
  for (const size_t offset : {0, 1}) {
    GetHome(offset).Kill();
    GetHome(offset).Wipe();
    GetHome(offset).Start();
    ASSERT_OK(cluster_.WaitForMark("repair.fetch"));
    ASSERT_OK(RunRequest(kWriteFirstBlock, 500ms));
  }
  ASSERT_OK(ReadEachReplica(3));
}

TEST_P(DoubleLossTest, SourceOfAMoveStaysUntilItsTargetIsComplete) {
  for (StorageNode& node : cluster_.GetStorageNodes()) SetDriveLatency(node, 5ms);
  ASSERT_OK(cluster_.CallAdmin("drain_server", "name: '" + GetHome(0).GetName() + "'"));
  while (CountReplicas("syncing") == 0 && !GetState(GetHome(0)).empty()) simulation_.RunFor(10ms);
  ASSERT_EQ(GetState(GetHome(0)), "current");
  GetHome(1).Kill();
  GetHome(2).Kill();
  ASSERT_OK(ReadDisk());
}

TEST_P(DoubleLossTest, SiteStartsWithoutOneServerAfterAPowerLoss) {
  ASSERT_OK(WriteToOneReplica(*homes_[0], *homes_[1]));
  for (SimulatedNode* node : cluster_.ListNodes()) node->PowerOff();
  network_.Heal();
  for (SimulatedNode* node : cluster_.ListNodes()) {
    if (node != &GetHome(0)) node->Start();
  }
  ASSERT_TRUE(simulation_.RunUntil([&] { return !GetGateway(0).ListDisks().empty(); }, 5s));
  ASSERT_OK(RunRequest({RequestKind::kRead, 0, kDiskSize}, 10s));
  ASSERT_OK(WriteDisk());
}

INSTANTIATE_TEST_SUITE_P(EachHome, DoubleLossTest, ::testing::Range<size_t>(0, 3));

// homes_[2] pauses, and is bypassed for a write of every block.
class PausedThirdHomeTest : public ThreeCopyTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ThreeCopyTest::SetUp());
    homes_[2]->Pause();
    ASSERT_OK(WriteDisk());
    ASSERT_EQ(GetState(*homes_[2]), "offline");
    homes_[2]->Start();
  }

  void PowerOffOtherHomes() {
    for (StorageNode* node : {homes_[0], homes_[1]}) node->PowerOff();
  }
};

TEST_F(PausedThirdHomeTest, OtherHomesAreDestroyedAfterItHasCaughtUp) {
  ASSERT_OK(WaitForState(*homes_[2], "current"));
  ASSERT_OK(cluster_.WaitUntilHealthy(5s));
  PowerOffOtherHomes();
  ASSERT_OK(ReadDisk());
}

// The write has only two copies, so it would be lost with both homes.
TEST_F(PausedThirdHomeTest, KnownBugWriteOfThePauseNeedsOneOfTheOtherHomes) {
  PowerOffOtherHomes();
  const Status status = RunRequest(kReadFirstBlock);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "no answer within");
  homes_[0]->Start();
  ASSERT_OK(ReadDisk());
}

class ThreeRackTest : public ThreeCopyTest {
 protected:
  ThreeRackTest() : ThreeCopyTest({.storage_count = 9, .rack_count = 3}) {}
};

TEST_F(ThreeRackTest, RackAndOneMoreServerAreDestroyed) {
  OpenLoop load(simulation_, cluster_, {"disk"}, kDiskSize, 1000);
  simulation_.RunFor(1s);
  const auto servers = cluster_.CallAdmin("list_servers")->servers();
  const std::string rack =
      std::ranges::find(servers, homes_[0]->GetName(), &pb::ServerInfo::name)->rack();
  for (const pb::ServerInfo& server : servers) {
    if (server.rack() == rack) FindStorage(server.name())->PowerOff();
  }
  homes_[1]->PowerOff();
  simulation_.RunFor(3s);
  ASSERT_OK(load.Stop());
  RecordProperty("stall_ms", fmt::format("{:.1f}", load.GetWorstLatencyMs()));
  EXPECT_LT(load.GetWorstLatencyMs(), 1000);
  EXPECT_EQ(CountReplicas("current"), 2);
  ASSERT_OK(ReadDisk());
}

}  // namespace
}  // namespace petal
