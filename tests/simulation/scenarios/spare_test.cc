#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

using SpareTest = MirrorScenarioWithServers<4>;

TEST_F(SpareTest, SecondSpareDoesNotCoverTheWritesOfTheFirst) {
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  StorageNode* first_spare = FindReplica("spare");
  first_spare->Kill();
  ASSERT_OK(RunRequest({RequestKind::kWrite, kBlockSize}));
  ASSERT_NE(FindReplica("spare"), nullptr);
  ASSERT_NE(FindReplica("spare"), first_spare);
  left_->PowerOff();
  ASSERT_OK(cluster_.WaitForMark("metadata.silent_failure"));
  right_->Start();
  EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDeadlineExceeded);
  ASSERT_OK(ReadEachCopy());
}

// Below feature level 0.4, a bypassed spare is dropped at once.
class DroppedSpareTest : public MirrorScenario {
 protected:
  DroppedSpareTest()
      : MirrorScenario({.cluster = {.max_feature_level = kFeatureLevelV03},
                        .storage = {.repair_batch_records = 1}}) {}
};

TEST_F(DroppedSpareTest, MergeFailsIfItsSourceStartsANewRunAtTheSameVersion) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(WriteDisk());
  // Its watermark acknowledges the earlier writes, so a replay of the tail cannot replace the
  // merge.
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  StorageNode& spare = *FindReplica("spare");
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    if (&node != left_ && &node != &spare) node.Kill();
  }
  left_->Pause();
  simulation_.RunFor(1s);
  // Without the owner's watermark, the merge cannot be deferred.
  cluster_.PartitionFromMetadata(GetGateway(0));
  right_->Start();
  ASSERT_OK(cluster_.WaitForMark("repair.merge"));
  simulation_.RunFor(3ms);
  ASSERT_FALSE(GetProgress(*right_).IsComplete());
  right_->Pause();
  cluster_.PartitionFromMetadata(*right_);
  network_.Partition({right_->GetName()}, {GetGateway(0).GetName()});

  // The spare is dropped and added again, empty, while the merge is suspended.
  left_->Start();
  simulation_.RunFor(2s);
  spare.Pause();
  ASSERT_OK(WaitForState(spare, ""));
  spare.Start();
  ASSERT_OK(WaitForState(spare, "spare"));
  ASSERT_TRUE(simulation_.RunUntil(
      [&] { return GetProgress(spare).run_start == GetProgress(*right_).last; }, 5s));
  right_->Start();
  simulation_.RunFor(1s);
  EXPECT_FALSE(GetProgress(*right_).IsComplete());

  network_.Heal();
  ASSERT_OK(ReadEachCopy());
}

TEST_F(SpareTest, InterruptedMergeLeavesNoDataOfAnUnacknowledgedWrite) {
  ASSERT_OK(WriteToOneReplica(*right_, *left_, {RequestKind::kWrite, 2 * kStripeSize}));
  right_->Kill();
  simulation_.RunFor(50ms);
  StorageNode& spare = *FindReplica("spare");
  // This write exceeds the network's window, so when both are sent again it arrives much later.
  ASSERT_OK(WriteToOneReplica(spare, *left_, {RequestKind::kWrite, 0, kStripeSize}));
  left_->Kill();
  network_.Heal();
  simulation_.RunFor(1s);
  // Without the owner's watermark, the merge cannot be deferred.
  cluster_.PartitionFromMetadata(GetGateway(0));
  // The replay of the spare's last write fails on the direct path, and a relayed merge follows.
  network_.Partition({right_->GetName()}, {spare.GetName()});
  right_->Start();
  ASSERT_OK(cluster_.WaitForMark("repair.merge"));
  simulation_.RunFor(30ms);
  spare.Kill();
  ASSERT_FALSE(GetProgress(*right_).IsComplete());

  network_.Heal();
  // The only intact copy of this block must survive the full copy that follows.
  CorruptBlock(*left_, /*write=*/1, /*offset=*/4 * kStripeSize);
  left_->Start();
  ASSERT_TRUE(simulation_.RunUntil([&] { return GetProgress(*right_).join_epoch != 0; }, 30s));
  CrashOwner();
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(ReadEachCopy(1));
  EXPECT_TRUE(HasReached("storage.discard_merge"));
}

TEST_F(SpareTest, WriteThatTheSurvivorHasAcknowledgedWaitsOnlyForTheSpare) {
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  ASSERT_OK(WriteToOneReplica(*left_, *right_));
  // This write to the other segment keeps the survivor's next commit from ending.
  left_->GetDrives().front()->SetHung(true);
  ASSERT_FALSE(RunRequest({RequestKind::kWrite, kStripeSize}, 1ms).ok());
  ASSERT_EQ(GetGateway(0).ListPendingRequests().size(), 2);
  right_->Kill();
  simulation_.RunFor(500ms);
  EXPECT_EQ(GetGateway(0).ListPendingRequests().size(), 1);
  left_->GetDrives().front()->SetHung(false);
  network_.Heal();
  ASSERT_OK(ReadEachCopy());
}

using OnlySpareTest = MirrorScenarioWithServers<3>;

TEST_F(OnlySpareTest, WriteWaitsForASpareThatTheLeaderIsProbing) {
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  StorageNode& spare = *std::ranges::find_if(
      cluster_.GetStorageNodes(),
      [&](const StorageNode& node) { return &node != left_ && &node != right_; });
  spare.Pause();
  network_.ResetConnections(spare.GetName());
  simulation_.RunFor(5ms);
  right_->Kill();
  EXPECT_EQ(RunRequest(kWriteFirstBlock, 50ms).code(), StatusCode::kDeadlineExceeded);
  spare.Start();
  ASSERT_OK(ReadDisk());
}

class ShortChangeLogTest : public MirrorScenario {
 protected:
  ShortChangeLogTest()
      : MirrorScenario(
            {.storage_count = 3, .storage = {.max_change_count = 4, .repair_batch_records = 1}}) {}
};

TEST_F(ShortChangeLogTest, SpareCoversAfterItsChangeLogOverflowed) {
  ASSERT_OK(TakeOffline(*right_));
  for (uint64_t block = 0; block < 20; ++block) {
    const RequestKind kind = block % 3 == 0 ? RequestKind::kWriteZeroes : RequestKind::kWrite;
    ASSERT_OK(RunRequest({kind, block * kBlockSize}));
  }
  simulation_.RunFor(6s);
  const ReplicaProgress spare_progress = GetProgress(*FindReplica("spare"));
  ASSERT_GT(spare_progress.horizon, spare_progress.run_start);
  left_->Kill();
  right_->Start();
  ASSERT_OK(ReadDisk());
  EXPECT_TRUE(HasReached("repair.merge"));
}

TEST_F(ShortChangeLogTest, SpareCoversAfterItTrimmedTheGenerationOfTheBypass) {
  // This write is in flight at the bypass, so right_ stops above the start of the spare's run.
  ASSERT_OK(WriteToOneReplica(*right_, *left_));
  right_->Kill();
  network_.Heal();
  ASSERT_OK(RunRequest({RequestKind::kWrite, kBlockSize}));
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
  for (uint64_t block = 2; block < 20; ++block) {
    ASSERT_OK(RunRequest({RequestKind::kWrite, block * kBlockSize}));
  }
  simulation_.RunFor(6s);
  const ReplicaProgress spare_progress = GetProgress(*FindReplica("spare"));
  ASSERT_GT(spare_progress.horizon.generation, spare_progress.run_start.generation);
  left_->Kill();
  right_->Start();
  ASSERT_OK(ReadDisk());
  EXPECT_TRUE(HasReached("repair.merge"));
}

TEST_F(ShortChangeLogTest, TrimmedGenerationExcludesAnAbandonedWrite) {
  ASSERT_OK(WriteToOneReplica(*right_, *left_));
  const Version first_write = GetProgress(*right_).last;
  // This write exceeds the network's window, so the owner crashes before the spare receives it.
  ASSERT_OK(
      WriteToOneReplica(*right_, *left_, {RequestKind::kWrite, 2 * kStripeSize, kStripeSize}));
  const StorageNode& spare = *std::ranges::find_if(
      cluster_.GetStorageNodes(),
      [&](const StorageNode& node) { return &node != left_ && &node != right_; });
  right_->Kill();
  ASSERT_TRUE(simulation_.RunUntil([&] { return GetProgress(spare).last == first_write; }, 5s));
  CrashOwner();
  ASSERT_OK(ForceTakeover());
  // The spare's copy then does not reach the blocks of the abandoned write.
  network_.SetLinkLatency(spare.GetName(), left_->GetName(), 200ms);
  for (uint64_t block = 0; block < 20; ++block) {
    ASSERT_OK(
        cluster_.RunRequest(GetGateway(1), "disk", {RequestKind::kWrite, block * kBlockSize}));
  }
  ASSERT_OK(ReadDisk(1));
  simulation_.RunFor(6s);
  ASSERT_GT(GetProgress(spare).horizon.generation, first_write.generation);
  left_->Kill();
  right_->Start();
  ASSERT_OK(cluster_.RunRequest(GetGateway(1), "disk", {RequestKind::kRead, 0, kStripeSize}));
  EXPECT_EQ(ReadDisk(1).code(), StatusCode::kDeadlineExceeded);
  ASSERT_OK(ReadEachCopy(1));
}

}  // namespace
}  // namespace petal
