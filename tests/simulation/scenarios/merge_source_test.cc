// A merge takes its records only from a replica that holds nothing but the writes of its run.

#include <gtest/gtest-spi.h>

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

constexpr DiskRequest kWriteSecondBlock{RequestKind::kWrite, kBlockSize};

class MergeSourceTest : public MirrorScenarioWithServers<3> {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MirrorScenario::SetUp());
    spare_ = &*std::ranges::find_if(cluster_.GetStorageNodes(), [&](const StorageNode& node) {
      return &node != left_ && &node != right_;
    });
  }

  // The first block becomes a hole, and the second gets records in two layers.
  void LayerFirstWrittenBlock() {
    ASSERT_OK(RunRequest({RequestKind::kWriteZeroes}));
    ASSERT_OK(CreateSnapshot("before"));
    ASSERT_OK(RunRequest(kWriteSecondBlock));
  }

  // The second watermark acknowledges the first write, so no replay of the tail replaces a merge.
  void WriteTwice() {
    ASSERT_OK(RunRequest(kWriteSecondBlock));
    ASSERT_OK(RunRequest(kWriteSecondBlock));
  }

  // Leaves left_ and spare_ current, and right_ syncing with stale records and nothing copied.
  void RejoinWithStaleRecords() {
    ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
    ASSERT_OK(TakeOffline(*right_));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
    WriteTwice();
    ASSERT_OK(CreateSnapshot("after"));
    ASSERT_OK(WaitForState(*spare_, "current"));
    network_.Partition({right_->GetName()}, {left_->GetName(), spare_->GetName()});
    right_->Start();
    ASSERT_OK(WaitForState(*right_, "syncing"));
    ASSERT_OK(RunRequest({RequestKind::kWrite, 2 * kBlockSize}));
  }

  // Only right_ and the absent spare_ hold the writes that left_ lacks at its return.
  void ExpectNoMergeFromStaleReplica(bool has_stored_flag) {
    ASSERT_OK(TakeOffline(*left_));
    WriteTwice();
    spare_->Kill();
    if (has_stored_flag) RestartWithFlagOfEarlierRelease(*right_);
    network_.Heal();
    left_->Start();
    simulation_.RunFor(10s);
    ASSERT_OK(ReadEachCopy(0, "disk@after"));
  }

  void RestartWithFlagOfEarlierRelease(StorageNode& node) {
    ReplicaProgress progress = GetProgress(node);
    const Gap gap = progress.gap.value_or(Gap());
    progress.gap =
        Gap{.base = gap.base, .watermark = gap.watermark, .content = Gap::Content::kUnverifiedRun};
    if (trims_change_log_) progress.horizon = progress.last;
    RestartWithProgress(node, progress);
  }

  void RestartWithProgress(StorageNode& node, const ReplicaProgress& progress) {
    const_cast<BlockStore*>(node.GetStores().front())->SetProgress({1, 0}, progress);
    simulation_.RunFor(100ms);
    node.Kill();
    node.Start();
  }

  // spare_ covers two outages of right_, and misses the view that drops it between them.
  void ExpectMergeFromReusedSpare(bool has_layers) {
    ASSERT_OK(TakeOffline(*right_));
    WriteTwice();
    if (has_layers) {
      ASSERT_OK(CreateSnapshot("before"));
    }
    WriteTwice();
    right_->Start();
    ASSERT_OK(cluster_.WaitForMark("repair.delta"));
    cluster_.PartitionFromMetadata(*spare_);
    ASSERT_OK(WaitForState(*spare_, ""));
    WriteTwice();
    ASSERT_FALSE(GetProgress(*spare_).IsComplete());
    ASSERT_OK(TakeOffline(*right_));
    ASSERT_EQ(FindReplica("spare"), spare_);
    ASSERT_OK(RunRequest({RequestKind::kWrite, 2 * kBlockSize}));
    network_.Heal();
    ASSERT_OK(CreateSnapshot("after"));
    WriteTwice();
    simulation_.RunFor(2s);
    // Otherwise the merge would depend on the spare's change log, which can overflow.
    EXPECT_TRUE(GetProgress(*spare_).HoldsOnlyRun());

    left_->Kill();
    right_->Start();
    ASSERT_OK(ReadDisk());
    ASSERT_OK(ReadDisk(0, "disk@after"));
    EXPECT_TRUE(HasReached("repair.merge"));
    ASSERT_OK(ReadEachCopy(0, "disk@after"));
  }

  void ExpectMergeFromSpareOfEarlierRelease() {
    ASSERT_OK(TakeOffline(*right_));
    WriteTwice();
    left_->Kill();
    RestartWithFlagOfEarlierRelease(*spare_);
    right_->Start();
    ASSERT_OK(ReadDisk());
    EXPECT_TRUE(HasReached("repair.merge"));
  }

  StorageNode* spare_ = nullptr;
  // For RestartWithFlagOfEarlierRelease.
  bool trims_change_log_ = false;
};

TEST_F(MergeSourceTest, StaleReplicaWithLayersIsNoSource) {
  ASSERT_NO_FATAL_FAILURE(LayerFirstWrittenBlock());
  ASSERT_NO_FATAL_FAILURE(RejoinWithStaleRecords());
  ExpectNoMergeFromStaleReplica(/*has_stored_flag=*/false);
}

TEST_F(MergeSourceTest, StaleReplicaThatAnEarlierReleaseFlaggedIsNoSource) {
  ASSERT_NO_FATAL_FAILURE(RejoinWithStaleRecords());
  ExpectNoMergeFromStaleReplica(/*has_stored_flag=*/true);
}

TEST_F(MergeSourceTest, SpareOfAnEarlierReleaseIsASource) {
  ExpectMergeFromSpareOfEarlierRelease();
}

TEST_F(MergeSourceTest, SpareOfAnEarlierReleaseWithATrimmedLogIsASource) {
  trims_change_log_ = true;
  ExpectMergeFromSpareOfEarlierRelease();
}

TEST_F(MergeSourceTest, FlagIsNotTrustedIfTheSecondLayerHasOnlyTombstones) {
  trims_change_log_ = true;
  ASSERT_OK(TakeOffline(*right_));
  WriteTwice();
  ASSERT_OK(RunRequest({RequestKind::kWriteZeroes}));
  ASSERT_OK(CreateSnapshot("before"));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_OK(RunRequest({RequestKind::kWriteZeroes}));
  left_->Kill();
  RestartWithFlagOfEarlierRelease(*spare_);
  simulation_.RunFor(2s);
  EXPECT_FALSE(GetProgress(*spare_).HoldsOnlyRun());
}

TEST_F(MergeSourceTest, KnownBugUpgradedSpareWithTwoLayersIsNoSource) {
  trims_change_log_ = true;
  ASSERT_OK(TakeOffline(*right_));
  WriteTwice();
  ASSERT_OK(CreateSnapshot("before"));
  WriteTwice();
  left_->Kill();
  RestartWithFlagOfEarlierRelease(*spare_);
  right_->Start();
  const Status status = ReadDisk();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "no answer within");
  left_->Start();
  ASSERT_OK(ReadDisk());
}

TEST_F(MergeSourceTest, FlaggedReplicaWithATrimmedLogAndTwoLayersIsNoSource) {
  trims_change_log_ = true;
  ASSERT_NO_FATAL_FAILURE(LayerFirstWrittenBlock());
  ASSERT_NO_FATAL_FAILURE(RejoinWithStaleRecords());
  ExpectNoMergeFromStaleReplica(/*has_stored_flag=*/true);
}

TEST_F(MergeSourceTest, FlagIsNotTrustedAfterSnapshotDeletionsHaveLeftOneLayer) {
  trims_change_log_ = true;
  ASSERT_OK(TakeOffline(*right_));
  WriteTwice();
  ASSERT_OK(CreateSnapshot("before"));
  WriteTwice();
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk@before' gateway: 'gateway-0'"));
  ASSERT_OK(cluster_.CallAdmin("delete_snapshot", "disk: 'disk' snapshot: 'before'"));
  simulation_.RunFor(2s);
  ASSERT_EQ(spare_->GetStores().front()->GetUsedBytes({1, 0}), kBlockSize);
  left_->Kill();
  RestartWithFlagOfEarlierRelease(*spare_);
  simulation_.RunFor(2s);
  ASSERT_NE(GetProgress(*spare_).gap.value_or(Gap()).content, Gap::Content::kUnverifiedRun);
  EXPECT_FALSE(GetProgress(*spare_).HoldsOnlyRun());
}

TEST_F(MergeSourceTest, SpareThatMissedItsRemovalCoversAgain) {
  ExpectMergeFromReusedSpare(/*has_layers=*/false);
}

TEST_F(MergeSourceTest, SpareThatMissedItsRemovalPassesOnNoStaleLayer) {
  ExpectMergeFromReusedSpare(/*has_layers=*/true);
}

TEST_F(MergeSourceTest, NewSpareKeepsItsDataIfItRestartsDuringACatchUp) {
  ASSERT_OK(TakeOffline(*right_));
  WriteTwice();
  left_->Kill();
  GetGateway(0).Kill();
  // A salvage or merge into the spare ends its attachment.
  ReplicaProgress progress = GetProgress(*spare_);
  progress.join_epoch = 0;
  RestartWithProgress(*spare_, progress);
  simulation_.RunFor(2s);
  EXPECT_EQ(spare_->GetStores().front()->GetUsedBytes({1, 0}), kBlockSize);
}

TEST_F(MergeSourceTest, KnownBugAbandonedMergeEndsTheCoverOfTheSpare) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(WriteDisk());
  ASSERT_OK(WriteToOneReplica(*spare_, *left_));
  left_->Kill();
  network_.Heal();
  simulation_.RunFor(1s);
  // Without the owner's watermark, the merge cannot be deferred.
  GetGateway(0).Pause();
  network_.SetLinkLatency(right_->GetName(), spare_->GetName(), 100ms);
  network_.SetLinkLatency(right_->GetName(), left_->GetName(), 100ms);
  right_->Start();
  ASSERT_OK(cluster_.WaitForMark("repair.merge"));
  ASSERT_TRUE(simulation_.RunUntil([&] { return !GetProgress(*right_).IsComplete(); }, 10s));
  simulation_.RunFor(50ms);
  right_->Kill();
  left_->Start();
  simulation_.RunFor(5s);
  right_->Start();
  ASSERT_OK(WaitForState(*right_, "syncing"));
  GetGateway(0).Start();
  ASSERT_OK(cluster_.WaitForMark("storage.discard_merge"));
  left_->Kill();
  const Status status = ReadDisk();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "no answer within");
  left_->Start();
  ASSERT_OK(ReadDisk());
}

TEST_F(MergeSourceTest, MergingReplicaIsNoSourceForTheReturnedSurvivor) {
  ASSERT_NO_FATAL_FAILURE(LayerFirstWrittenBlock());
  ASSERT_OK(TakeOffline(*right_));
  WriteTwice();
  ASSERT_OK(CreateSnapshot("after"));
  left_->Kill();
  // The spare lists the missed blocks, and then fails before its records arrive.
  network_.SetLinkLatency(spare_->GetName(), right_->GetName(), 100ms);
  right_->Start();
  ASSERT_OK(cluster_.WaitForMark("repair.merge_deferred"));
  network_.Partition({right_->GetName()}, {spare_->GetName()});
  WriteTwice();
  ASSERT_EQ(GetState(*right_), "merging");
  EXPECT_FALSE(GetProgress(*right_).HoldsOnlyRun());
  spare_->Kill();
  left_->Start();
  ASSERT_OK(ReadDisk(0, "disk@after"));
  network_.Heal();
  ASSERT_OK(ReadEachCopy(0, "disk@after"));
}

TEST_F(MergeSourceTest, DiscardedMergeKeepsTheLastIntactCopy) {
  ASSERT_NO_FATAL_FAILURE(LayerFirstWrittenBlock());
  ASSERT_OK(WriteToOneReplica(*right_, *left_, {RequestKind::kWrite, 2 * kStripeSize}));
  right_->Kill();
  simulation_.RunFor(50ms);
  // This write exceeds the network's window, so when both are sent again it arrives much later.
  ASSERT_OK(
      WriteToOneReplica(*spare_, *left_, {RequestKind::kWrite, 6 * kStripeSize, kStripeSize}));
  left_->Kill();
  network_.Heal();
  simulation_.RunFor(1s);
  // The merge runs under the seal, and is interrupted before its first batch.
  cluster_.PartitionFromMetadata(GetGateway(0));
  network_.RefuseConnections(spare_->GetName(), right_->GetName());
  right_->Start();
  ASSERT_OK(cluster_.WaitForMark("repair.merge"));
  spare_->Kill();

  network_.Heal();
  CorruptBlock(*left_, /*write=*/1, /*offset=*/4 * kStripeSize);
  left_->Start();
  ASSERT_OK(cluster_.WaitForMark("storage.discard_merge"));
  ASSERT_OK(ReadEachCopy());
}

}  // namespace
}  // namespace petal
