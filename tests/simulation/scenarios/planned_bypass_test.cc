#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class PlannedBypassTest : public MirrorScenarioWithServers<3> {
 protected:
  StorageNode& GetThirdServer() {
    return *std::ranges::find_if(cluster_.GetStorageNodes(), [&](const StorageNode& node) {
      return &node != left_ && &node != right_;
    });
  }

  void PauseMetadataServers() {
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Pause();
  }
  void ResumeMetadataServers() {
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  }

  // The leader notices the kill of right_ long before the silence of left_.
  void BypassWithDeadSurvivor() {
    left_->PowerOff();
    right_->Kill();
    ASSERT_OK(WaitForState(*right_, "offline"));
    ASSERT_TRUE(HasReached("metadata.planned_bypass"));
    simulation_.RunFor(5s);
  }
};

TEST_F(PlannedBypassTest, MetadataOutageRightAfterTheCommitFreezesNothing) {
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  cluster_.PartitionFromMetadata(*left_);
  ASSERT_OK(TakeOffline(*right_));
  PauseMetadataServers();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 30ms));
  simulation_.RunFor(10s);
  ASSERT_OK(ReadDisk());
  EXPECT_FALSE(HasReached("metadata.seal_through_owner"));
}

TEST_F(PlannedBypassTest, BypassedReplicaServesIfTheSurvivorWasAlreadyDead) {
  ASSERT_NO_FATAL_FAILURE(BypassWithDeadSurvivor());
  GetThirdServer().Kill();
  right_->Start();
  ASSERT_OK(ReadDisk());
}

TEST_F(PlannedBypassTest, BypassedReplicaServesIfTheSurvivorAndTheOwnerWereAlreadyDead) {
  CrashOwner();
  ASSERT_NO_FATAL_FAILURE(BypassWithDeadSurvivor());
  right_->Start();
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(ReadDisk(1));
  EXPECT_TRUE(HasReached("metadata.joint_witnesses"));
}

TEST_F(PlannedBypassTest, SurvivorThatWasAlreadyRolledBackLosesNoWrite) {
  const StorageNode::Image image = left_->SaveImage();
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_NO_FATAL_FAILURE(BypassWithDeadSurvivor());
  left_->RestoreImage(image);
  left_->Start();
  EXPECT_EQ(RunRequest(kReadFirstBlock, 5s).code(), StatusCode::kDeadlineExceeded);
  ASSERT_OK(ReadEachCopy());
}

TEST_F(PlannedBypassTest, OwnerThatNeverHearsOfTheBypassLosesNoWrite) {
  // The other servers confirm only the silence of right_.
  cluster_.SplitNetwork({&GetGateway(0), right_});
  cluster_.PartitionFromMetadata(*left_);
  network_.UnblockLink("gateway-0", left_->GetName());
  network_.UnblockLink(left_->GetName(), "gateway-0");
  ASSERT_OK(cluster_.WaitForMark("metadata.planned_bypass"));
  simulation_.RunFor(5s);
  ASSERT_OK(WriteDisk());
  ASSERT_OK(ReadDisk());
  FindReplica("current")->PowerOff();
  CrashOwner();
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(ReadDisk(1));
}

TEST_F(PlannedBypassTest, SnapshotReadDoesNotUseTheBypassedReplica) {
  right_->Pause();
  ASSERT_OK(WriteDisk());
  ASSERT_OK(CreateSnapshot("first"));
  cluster_.PartitionFromMetadata(*right_);
  network_.ResetConnections(right_->GetName());
  PauseMetadataServers();
  right_->Start();
  left_->Pause();
  EXPECT_EQ(ReadDisk(0, "disk@first").code(), StatusCode::kDeadlineExceeded);
  left_->Start();
  ASSERT_OK(ReadDisk(0, "disk@first"));
}

// The next five tests are the histories in which the shortcuts of spec/shortcuts.pml lose data.

TEST_F(PlannedBypassTest, OwnerAcknowledgesNothingBeforeTheBypassCommits) {
  PauseMetadataServers();
  right_->Kill();
  EXPECT_EQ(RunRequest(kWriteFirstBlock, 5s).code(), StatusCode::kDeadlineExceeded);
  left_->PowerOff();
  CrashOwner();
  right_->Start();
  ResumeMetadataServers();
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(ReadDisk(1));
}

TEST_F(PlannedBypassTest, ServerThatATakeoverSealedIsNotBypassedForTheOldOwner) {
  cluster_.SplitNetwork({&GetGateway(0), left_});
  EXPECT_FALSE(
      cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' force: true", 1ms).ok());
  ASSERT_OK(cluster_.WaitForMark("metadata.lease_wait"));
  right_->Kill();
  for (const MetadataNode& node : cluster_.GetMetadataNodes()) {
    network_.UnblockLink(node.GetName(), left_->GetName());
  }
  EXPECT_EQ(RunRequest(kWriteFirstBlock, 5s).code(), StatusCode::kDeadlineExceeded);
  EXPECT_EQ(GetState(*right_), "current");
  right_->Start();
  ASSERT_OK(ReadDisk(1));
}

TEST_F(PlannedBypassTest, SyncedReplicaThatMissedAWriteIsNotPromotedWithoutIt) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(RunRequest({RequestKind::kWrite, 0, kStripeSize}));
  right_->Start();
  ASSERT_OK(cluster_.WaitForMark("repair.delta"));
  // Its report that it is synced waits in the network while the owner loses its path to it.
  PauseMetadataServers();
  ASSERT_TRUE(simulation_.RunUntil([&] { return GetProgress(*right_).IsComplete(); }, 30s));
  simulation_.RunFor(20ms);
  right_->Pause();
  EXPECT_EQ(RunRequest(kWriteFirstBlock, 100ms).code(), StatusCode::kDeadlineExceeded);
  ResumeMetadataServers();
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  left_->PowerOff();
  CrashOwner();
  right_->Start();
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(ReadDisk(1));
}

TEST_F(PlannedBypassTest, RestartWithARecentImageOfAnIdleSegmentIsNotTrusted) {
  const StorageNode::Image image = right_->SaveImage();
  // The leader hears no later commit counter, so the registration shows no rollback.
  cluster_.PartitionFromMetadata(*right_);
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  // A success would wait for `right_` until the leader has found another path to it.
  cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'first'", 20ms).IgnoreError();
  cluster_.CallAdmin("attach_disk", "name: 'disk@first' gateway: 'gateway-0'", 20ms).IgnoreError();
  network_.ResetConnections(right_->GetName());
  PauseMetadataServers();
  right_->PowerOff();
  right_->RestoreImage(image);
  network_.Heal();
  right_->Start();
  simulation_.RunFor(100ms);
  ResumeMetadataServers();
  ASSERT_OK(ReadEachCopy(0, "disk@first"));
  EXPECT_FALSE(HasReached("metadata.store_rolled_back"));
}

TEST_F(PlannedBypassTest, SpareTakesNoWriteBeforeTheBypassCommits) {
  PauseMetadataServers();
  right_->Pause();
  EXPECT_EQ(RunRequest(kWriteFirstBlock, 5s).code(), StatusCode::kDeadlineExceeded);
  EXPECT_EQ(GetProgress(GetThirdServer()), ReplicaProgress());
  right_->Start();
  ASSERT_OK(WriteDisk());
  ResumeMetadataServers();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  CrashOwner();
  ASSERT_NO_FATAL_FAILURE(BypassWithDeadSurvivor());
  GetGateway(0).Start();
  simulation_.RunFor(5s);
  EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDeadlineExceeded);
  ASSERT_OK(ReadEachCopy());
}

}  // namespace
}  // namespace petal
