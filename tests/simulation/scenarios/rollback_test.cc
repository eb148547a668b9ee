#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

using RollbackTest = MirrorScenarioWithServers<2>;

TEST_F(RollbackTest, WatermarkDoesNotHideTheGapOfAReplicaRestoredBeforeItsBypass) {
  const StorageNode::Image image = right_->SaveImage();
  ASSERT_OK(WriteDisk());
  simulation_.RunFor(1s);
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Pause();
  right_->Kill();
  right_->RestoreImage(image);
  right_->Start();
  EXPECT_EQ(RunRequest(kWriteFirstBlock, 1s).code(), StatusCode::kDeadlineExceeded);
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  ASSERT_OK(ReadEachCopy());
  EXPECT_TRUE(HasReached("metadata.store_rolled_back"));
}

TEST_F(RollbackTest, OwnerExposesARollbackThatTheLeaderDidNotWitness) {
  const StorageNode::Image image = right_->SaveImage();
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  cluster_.PartitionFromMetadata(GetGateway(0));
  left_->PowerOff();
  right_->PowerOff();
  right_->RestoreImage(image);
  right_->Start();
  simulation_.RunFor(1s);
  ASSERT_OK(TrustServer(*right_));
  ASSERT_OK(WaitForState(*left_, "offline"));
  network_.Heal();
  EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDeadlineExceeded);
  EXPECT_TRUE(HasReached("storage.behind_watermark"));
  ASSERT_OK(ReadEachCopy());
}

TEST_F(RollbackTest, SoleSurvivorWithAnOldImageServesNoNewOwner) {
  ASSERT_OK(TakeOffline(*right_));
  const StorageNode::Image old_image = left_->SaveImage();
  ASSERT_OK(WriteDisk());
  simulation_.RunFor(1s);
  CrashOwner();
  left_->Kill();
  left_->RestoreImage(old_image);
  left_->Start();
  GetGateway(0).Start();
  ASSERT_OK(cluster_.WaitForMark("metadata.store_rolled_back"));
  simulation_.RunFor(1s);
  EXPECT_EQ(ReadDisk().code(), StatusCode::kDeadlineExceeded);
}

TEST_F(RollbackTest, OfflineReplicaServesAfterTheSoleSurvivorReturnsEmpty) {
  ASSERT_OK(TakeOffline(*right_));
  left_->Kill();
  left_->Wipe();
  left_->Start();
  EXPECT_EQ(ReadDisk().code(), StatusCode::kDeadlineExceeded);
  ASSERT_OK(ReadEachCopy());
  EXPECT_TRUE(HasReached("metadata.owner_sealed"));
}

TEST_F(RollbackTest, TrimmedBlockDoesNotReappearFromAnImageOlderThanTheHorizon) {
  const StorageNode::Image image = right_->SaveImage();
  ASSERT_OK(RunRequest({RequestKind::kWriteZeroes}));
  const Version trim_version = GetProgress(*left_).last;
  for (int count = 0; count < 20; ++count) {
    ASSERT_OK(RunRequest({RequestKind::kWrite, kBlockSize}));
    simulation_.RunFor(1s);
  }
  ASSERT_GE(GetProgress(*left_).horizon, trim_version);
  right_->Kill();
  right_->RestoreImage(image);
  ASSERT_OK(ReadEachCopy());
  EXPECT_TRUE(HasReached("repair.full_copy"));
}

TEST_F(RollbackTest, RecoveryContinuesFromTheStaleReplicaOnlyOnRequest) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  left_->Kill();
  left_->Wipe();
  left_->Start();
  right_->Start();
  EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDeadlineExceeded);
  EXPECT_EQ(GetStatus(cluster_.CallAdmin("recover_disk", "name: 'disk'")).code(),
            StatusCode::kFailedPrecondition);

  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk'"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
  // Only the first block has lost a write.
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_OK(ReadEachCopy());
  EXPECT_TRUE(HasReached("storage.reset_after_data_loss"));
}

}  // namespace
}  // namespace petal
