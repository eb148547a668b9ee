// The loss of both copies of an index leaf affects only its blocks, and peers restore them.

#include "simulation/checker/stored_leaves.h"
#include "simulation/scenarios/mirror_scenario.h"
#include "simulation/scenarios/recovery_scenario.h"

namespace petal {
namespace {

// The first leaf of each segment covers less than a stripe.
class LostLeafTest : public MirrorScenario {
 protected:
  static constexpr uint64_t kStripeSize = kStripeBlocks * kBlockSize;
  static constexpr DiskRequest kReadLaterStripes{RequestKind::kRead, 2 * kStripeSize,
                                                 kDiskSize - 2 * kStripeSize};
  static constexpr DiskRequest kReadSecondBlock{RequestKind::kRead, kBlockSize};

  explicit LostLeafTest(size_t max_change_count = StorageOptions().max_change_count,
                        size_t storage_count = ClusterConfig().storage_count)
      : MirrorScenario({.storage_count = storage_count,
                        .cluster = {.timing = {.expulsion_timeout = 60s}},
                        .storage = {.max_change_count = max_change_count,
                                    .memory_budget = std::make_shared<MemoryBudget>(kTiB, 1)},
                        .block_store = {.max_leaf_bytes = 200}}) {}

  void DestroyFirstLeaves(const StorageNode& node) {
    // Moves the watermarks past the writes in those leaves.
    ASSERT_OK(RunRequest({RequestKind::kWrite, kDiskSize - 2 * kStripeSize, 2 * kStripeSize}));
    simulation_.RunFor(3s);
    SimulatedDrive& drive = *node.GetDrives().front();
    for (const blockstore::StoredLeaf& leaf : blockstore::FindStoredLeaves(drive)) {
      if (leaf.blocks.begin == 0) blockstore::DestroyLeaf(drive, leaf);
    }
  }

  // Writes every other block of the first stripe, and more to page the index of a spare.
  Status WriteEvenBlocks() {
    for (uint64_t offset = 0; offset < kStripeSize; offset += 2 * kBlockSize)
      PETAL_RETURN_IF_ERROR(RunRequest({RequestKind::kWrite, offset}));
    return RunRequest({RequestKind::kWrite, kStripeSize, 2 * kStripeSize});
  }

  // Checks that the loss ends without a read, and that both copies are then intact.
  void CheckRestoration() {
    simulation_.RunFor(70s);
    ASSERT_OK(cluster_.WaitUntilHealthy());
    EXPECT_TRUE(HasReached("blockstore.leaf_lost"));
    const pb::ScrubResult scrub = cluster_.CallAdmin("scrub_disk", "name: 'disk'")->scrub();
    EXPECT_EQ(scrub.damaged_block_count(), 0);
    EXPECT_EQ(scrub.mismatched_replica_count(), 0);
    ASSERT_OK(ReadEachCopy());
  }
};

TEST_F(LostLeafTest, HealthyPeerRestoresEveryLayer) {
  ASSERT_OK(RunRequest({RequestKind::kWriteZeroes, 3 * kBlockSize}));
  ASSERT_OK(CreateSnapshot("old"));
  ASSERT_OK(WriteEvenBlocks());
  ASSERT_OK(RunRequest({RequestKind::kWriteZeroes, kBlockSize}));
  ASSERT_NO_FATAL_FAILURE(DestroyFirstLeaves(*left_));
  ASSERT_OK(ReadDisk());
  ASSERT_NO_FATAL_FAILURE(CheckRestoration());
  EXPECT_TRUE(HasReached("blockstore.orphans_freed"));
  ASSERT_OK(ReadEachCopy(0, "disk@old"));
}

TEST_F(LostLeafTest, ChangesAreListedByTheIntactReplica) {
  ASSERT_OK(CreateSnapshot("old"));
  ASSERT_OK(RunRequest({RequestKind::kWrite, kBlockSize}));
  ASSERT_OK(CreateSnapshot("new"));
  ASSERT_NO_FATAL_FAILURE(DestroyFirstLeaves(*left_));
  const std::shared_ptr<Disk> snapshot = GetGateway(0).ListDisks().at(1);
  ASSERT_EQ(snapshot->GetName(), "disk@new");
  for (int attempt = 0; attempt < 8; ++attempt) {
    std::optional<uint64_t> changed_bytes;
    snapshot->GetChanges(/*base_layer=*/1, 0, kStripeSize,
                         [&](const StatusOr<std::vector<DiskExtent>>& extents) {
                           changed_bytes = 0;
                           for (const DiskExtent& extent : extents.value())
                             *changed_bytes += extent.is_changed ? extent.length : 0;
                         });
    ASSERT_TRUE(simulation_.RunUntil([&] { return changed_bytes.has_value(); }, 1s));
    EXPECT_EQ(changed_bytes, kBlockSize);
  }
  EXPECT_TRUE(HasReached("blockstore.leaf_lost"));
}

TEST_F(LostLeafTest, CloneShowsItsParentOnlyWhereItHadNoRecord) {
  ASSERT_OK(CreateSnapshot("image"));
  ASSERT_OK(cluster_.CallAdmin("create_disk", "name: 'clone' parent: 'disk@image'"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'clone' gateway: 'gateway-0'"));
  for (uint64_t block = 0; block < 4 * kStripeBlocks; block += 2) {
    const RequestKind kind = block % 6 == 0 ? RequestKind::kWriteZeroes : RequestKind::kWrite;
    ASSERT_OK(cluster_.RunRequest(GetGateway(0), "clone", {kind, block * kBlockSize}));
  }
  const pb::DiskInfo clone = cluster_.CallAdmin("show_disk", "name: 'clone'")->disks(0);
  left_ = FindStorage(clone.segments(0).replicas(0).server());
  right_ = FindStorage(clone.segments(0).replicas(1).server());
  ASSERT_NO_FATAL_FAILURE(DestroyFirstLeaves(*left_));
  right_->Kill();
  EXPECT_FALSE(cluster_.RunRequest(GetGateway(0), "clone", kReadFirstBlock, 5s).ok());
  right_->Start();
  simulation_.RunFor(70s);
  ASSERT_OK(cluster_.WaitUntilHealthy());
  right_->Kill();
  ASSERT_OK(ReadDisk(0, "clone"));
}

TEST_F(LostLeafTest, SpareAndReturningPeerEachRestoreWhatTheyHold) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(WriteEvenBlocks());
  ASSERT_NO_FATAL_FAILURE(DestroyFirstLeaves(*left_));
  ASSERT_OK(RunRequest(kReadLaterStripes));
  ASSERT_OK(RunRequest(kReadFirstBlock));
  EXPECT_FALSE(RunRequest(kReadSecondBlock, 5s).ok());
  right_->Start();
  CheckRestoration();
}

TEST_F(LostLeafTest, FormerSpareRestoresTheWritesOfItsEarlierRun) {
  constexpr DiskRequest kWriteSecondHalf{RequestKind::kWrite, kDiskSize / 2, kDiskSize / 2};
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(WriteDisk());
  ASSERT_NO_FATAL_FAILURE(DestroyFirstLeaves(*left_));
  StorageNode* const spare = FindReplica("spare");
  spare->Kill();
  right_->Start();
  simulation_.RunFor(1s);
  ASSERT_OK(RunRequest(kWriteSecondHalf));
  spare->Start();
  left_->Kill();
  simulation_.RunFor(1s);
  RunRequest(kWriteSecondHalf, 2s).IgnoreError();
  left_->Start();
  CheckRestoration();
}

TEST_F(LostLeafTest, KnownBugBlockWaitsIfThePeerHasAnAbandonedWriteOfIt) {
  ASSERT_NO_FATAL_FAILURE(DestroyFirstLeaves(*left_));
  ASSERT_OK(WriteToOneReplica(*right_, *left_));
  right_->Kill();
  CrashOwner();
  GetGateway(0).Start();
  simulation_.RunFor(5s);
  right_->Start();
  simulation_.RunFor(70s);
  EXPECT_EQ(GetState(*right_), "syncing");
  ASSERT_OK(RunRequest(kReadSecondBlock));
  ASSERT_OK(RunRequest(kReadLaterStripes));
  EXPECT_TRUE(absl::IsDeadlineExceeded(RunRequest(kReadFirstBlock, 20s)));
}

TEST_F(LostLeafTest, DiskRecoveryTakesTheUnprovenBlockOfAnExpelledPeer) {
  ASSERT_OK(RunRequest({RequestKind::kWriteZeroes}));
  ASSERT_NO_FATAL_FAILURE(DestroyFirstLeaves(*left_));
  // The checker expects zeros, whether or not this takes effect.
  ASSERT_OK(WriteToOneReplica(*right_, *left_, {RequestKind::kWriteZeroes}));
  right_->Kill();
  CrashOwner();
  GetGateway(0).Start();
  simulation_.RunFor(90s);
  ASSERT_OK(cluster_.CallAdmin("drain_server", "name: '" + right_->GetName() + "'"));
  right_->Start();
  simulation_.RunFor(20s);
  ASSERT_EQ(GetState(*right_), "offline");
  ASSERT_NO_FATAL_FAILURE(RecoverAttachedDisk(cluster_, "disk", /*is_gateway_stopped=*/false));
  EXPECT_TRUE(HasReached("metadata.unproven_blocks_accepted"));
  ASSERT_OK(ReadDisk());
}

class LostLeafWithShortLogTest : public LostLeafTest {
 protected:
  explicit LostLeafWithShortLogTest(size_t storage_count = ClusterConfig().storage_count)
      : LostLeafTest(/*max_change_count=*/4, storage_count) {}

  // Writes the first block of each segment until their first leaves have been rewritten.
  void RewriteFirstLeaves() {
    for (int count = 0; count < 40; ++count)
      ASSERT_OK(RunRequest({RequestKind::kWrite, count % 2 * kStripeSize}));
  }

  // Destroys the first leaves after an overflow of the change logs.
  void DestroyLeavesAfterOverflow(const StorageNode& node) {
    for (int count = 0; count < 20; ++count)
      ASSERT_OK(RunRequest({RequestKind::kWrite, 2 * kStripeSize}));
    ASSERT_NO_FATAL_FAILURE(DestroyFirstLeaves(node));
    simulation_.RunFor(6s);
    ASSERT_TRUE(HasReached("storage.change_log_overflow"));
  }

  void StartMergeWithUnprovenBlocks() {
    ASSERT_OK(TakeOffline(*right_));
    ASSERT_OK(WriteEvenBlocks());
    ASSERT_NO_FATAL_FAILURE(DestroyLeavesAfterOverflow(*FindReplica("spare")));
    left_->Kill();
    right_->Start();
    ASSERT_OK(RunRequest(kReadLaterStripes));
    EXPECT_FALSE(RunRequest(kReadFirstBlock, 5s).ok());
    EXPECT_TRUE(HasReached("repair.merge_skips_unproven_block"));
    EXPECT_EQ(GetState(*right_), "merging");
  }
};

TEST_F(LostLeafWithShortLogTest, PeerRestoresALeafFromBeforeItsAbsence) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_NO_FATAL_FAILURE(DestroyLeavesAfterOverflow(*left_));
  right_->Start();
  CheckRestoration();
}

TEST_F(LostLeafWithShortLogTest, SpareShowsWhichBlocksThePeerMayRestore) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_NO_FATAL_FAILURE(RewriteFirstLeaves());
  ASSERT_NO_FATAL_FAILURE(DestroyLeavesAfterOverflow(*left_));
  right_->Start();
  CheckRestoration();
}

TEST_F(LostLeafWithShortLogTest, MergeKeepsTheBlocksThatTheSpareMayNotHaveHad) {
  ASSERT_NO_FATAL_FAILURE(StartMergeWithUnprovenBlocks());
  left_->Start();
  CheckRestoration();
}

TEST_F(LostLeafWithShortLogTest, DiskRecoveryEndsAMergeWithUnprovenBlocks) {
  ASSERT_NO_FATAL_FAILURE(StartMergeWithUnprovenBlocks());
  simulation_.RunFor(5s);
  ASSERT_NO_FATAL_FAILURE(RecoverAttachedDisk(cluster_, "disk", /*is_gateway_stopped=*/false));
  ASSERT_OK(RunRequest(kReadSecondBlock));
  ASSERT_OK(RunRequest(kReadLaterStripes));
}

class LostLeafWithoutSpareTest : public LostLeafWithShortLogTest {
 protected:
  LostLeafWithoutSpareTest() : LostLeafWithShortLogTest(/*storage_count=*/2) {}

  // Nothing then shows which blocks of the lost leaves `right_` has missed.
  void ReturnPeerWithUnprovenBlocks() {
    ASSERT_OK(TakeOffline(*right_));
    ASSERT_NO_FATAL_FAILURE(RewriteFirstLeaves());
    ASSERT_NO_FATAL_FAILURE(DestroyLeavesAfterOverflow(*left_));
    right_->Start();
    simulation_.RunFor(70s);
    EXPECT_TRUE(HasReached("repair.unproven_block_kept"));
    ASSERT_EQ(GetState(*right_), "syncing");
    ASSERT_EQ(cluster_.CallAdmin("show_disk", "name: 'disk'")->disks(0).health(), "unavailable");
    ASSERT_OK(RunRequest(kReadLaterStripes));
  }
};

TEST_F(LostLeafWithoutSpareTest, PeerRestoresALeafFromBeforeItsAbsence) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_NO_FATAL_FAILURE(DestroyLeavesAfterOverflow(*left_));
  right_->Start();
  CheckRestoration();
}

TEST_F(LostLeafWithoutSpareTest, UnprovenBlocksWaitUntilTheyAreWritten) {
  ASSERT_NO_FATAL_FAILURE(ReturnPeerWithUnprovenBlocks());
  ASSERT_OK(RunRequest({RequestKind::kWrite, 0, 2 * kStripeSize}));
  CheckRestoration();
}

TEST_F(LostLeafWithoutSpareTest, DiskRecoveryTakesTheUnprovenBlocks) {
  ASSERT_NO_FATAL_FAILURE(ReturnPeerWithUnprovenBlocks());
  // The checker then expects the same content of this block from either replica.
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_OK(RunRequest({RequestKind::kWrite, kStripeSize}));
  ASSERT_NO_FATAL_FAILURE(RecoverAttachedDisk(cluster_, "disk", /*is_gateway_stopped=*/false));
  EXPECT_TRUE(HasReached("metadata.unproven_blocks_accepted"));
  CheckRestoration();
}

TEST_F(LostLeafWithoutSpareTest, KnownBugReadOfAnUnprovenBlockWaits) {
  ASSERT_NO_FATAL_FAILURE(ReturnPeerWithUnprovenBlocks());
  EXPECT_TRUE(absl::IsDeadlineExceeded(RunRequest(kReadSecondBlock, 20s)));
}

TEST_F(LostLeafTest, PeerDoesNotRestoreABlockWhoseWriteItMissed) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(WriteEvenBlocks());
  ASSERT_NO_FATAL_FAILURE(DestroyFirstLeaves(*left_));
  StorageNode* const spare = FindReplica("spare");
  spare->Kill();
  spare->Wipe();
  right_->Start();
  simulation_.RunFor(70s);
  ASSERT_OK(RunRequest(kReadSecondBlock));
  EXPECT_FALSE(RunRequest(kReadFirstBlock, 5s).ok());
}

TEST_F(LostLeafTest, MergeFromASpareWithALostLeafLosesNothing) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(WriteEvenBlocks());
  ASSERT_NO_FATAL_FAILURE(DestroyFirstLeaves(*FindReplica("spare")));
  left_->Kill();
  right_->Start();
  ASSERT_OK(WaitForState(*right_, "current"));
  EXPECT_TRUE(HasReached("repair.source_has_lost_records"));
  ASSERT_OK(RunRequest(kReadSecondBlock));
  EXPECT_FALSE(RunRequest(kReadFirstBlock, 5s).ok());
  left_->Start();
  CheckRestoration();
}

// `right_` has an abandoned write of the fourth block. The spare has lost the leaf of that block,
// which it has never had, and `left_` is down.
class LostLeafOfSpareTest : public LostLeafTest {
 protected:
  static constexpr DiskRequest kReadFourthBlock{RequestKind::kRead, 3 * kBlockSize};

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(LostLeafTest::SetUp());
    ASSERT_OK(TakeOffline(*right_));
    ASSERT_OK(WriteEvenBlocks());
    const StorageNode& spare = *FindReplica("spare");
    ASSERT_NO_FATAL_FAILURE(DestroyFirstLeaves(spare));
    network_.SetLinkLatency(right_->GetName(), left_->GetName(), 100ms);
    right_->Start();
    ASSERT_OK(WaitForState(*right_, "syncing"));
    ASSERT_OK(RunRequest({RequestKind::kWrite, 2 * kStripeSize}));
    network_.BlockLink(GetGateway(0).GetName(), spare.GetName());
    ASSERT_OK(WriteToOneReplica(*right_, *left_, {RequestKind::kWrite, kReadFourthBlock.offset}));
    right_->Kill();
    CrashOwner();
    GetGateway(0).Start();
    simulation_.RunFor(1s);
    ASSERT_OK(RunRequest(kReadFourthBlock));
    ASSERT_TRUE(GetProgress(spare).HoldsOnlyRun());
    left_->Kill();
  }
};

TEST_F(LostLeafOfSpareTest, SealedMergeWaitsInsteadOfKeepingTheAbandonedWrite) {
  GetGateway(0).Kill();
  right_->Start();
  GetGateway(0).Start();
  simulation_.RunFor(5s);
  EXPECT_FALSE(RunRequest(kReadFourthBlock, 5s).ok());
  left_->Start();
  CheckRestoration();
}

TEST_F(LostLeafOfSpareTest, DiskRecoveryKeepsTheBlocksThatTheSpareNeverHad) {
  right_->Start();
  simulation_.RunFor(10s);
  ASSERT_NO_FATAL_FAILURE(RecoverAttachedDisk(cluster_, "disk", /*is_gateway_stopped=*/false));
  EXPECT_TRUE(HasReached("metadata.accept_data_loss"));
  ASSERT_OK(RunRequest(kReadSecondBlock));
}

TEST_F(LostLeafTest, ExpelledPeerRestoresTheBlocksOfBothNewCopies) {
  ASSERT_NO_FATAL_FAILURE(DestroyFirstLeaves(*left_));
  ASSERT_OK(TakeOffline(*right_));
  simulation_.RunFor(90s);
  ASSERT_EQ(CountReplicas("current"), 2);
  right_->Start();
  simulation_.RunFor(70s);
  ASSERT_OK(cluster_.WaitUntilHealthy());
  EXPECT_EQ(cluster_.CallAdmin("scrub_disk", "name: 'disk'")->scrub().damaged_block_count(), 0);
  ASSERT_OK(ReadDisk());
}

TEST_F(LostLeafTest, CopyToAnErasedPeerCarriesTheLossUntilTheBlocksAreWritten) {
  ASSERT_NO_FATAL_FAILURE(DestroyFirstLeaves(*left_));
  right_->Kill();
  right_->Wipe();
  right_->Start();
  simulation_.RunFor(90s);
  ASSERT_EQ(CountReplicas("current"), 2);
  left_->Kill();
  ASSERT_OK(RunRequest(kReadLaterStripes));
  EXPECT_FALSE(RunRequest(kReadFirstBlock, 5s).ok());
  left_->Start();
  ASSERT_OK(WriteDisk());
  ASSERT_OK(cluster_.WaitUntilHealthy());
  ASSERT_OK(ReadDisk());
}

TEST_F(LostLeafTest, DiskRecoveryLosesNoOtherBlock) {
  ASSERT_NO_FATAL_FAILURE(DestroyFirstLeaves(*left_));
  ASSERT_OK(TakeOffline(*right_));
  simulation_.RunFor(90s);
  ASSERT_NO_FATAL_FAILURE(RecoverAttachedDisk(cluster_, "disk", /*is_gateway_stopped=*/false));
  ASSERT_OK(RunRequest(kReadLaterStripes));
  cluster_.GetHistory().AllowError(StatusCode::kDataLoss);
  EXPECT_TRUE(absl::IsDataLoss(RunRequest(kReadFirstBlock)));
}

}  // namespace
}  // namespace petal
