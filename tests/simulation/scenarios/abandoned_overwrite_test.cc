// A write that a takeover abandons has replaced the last intact copy of its block.

#include <gtest/gtest-spi.h>

#include "protocol/io_messages.h"
#include "simulation/scenarios/frame_editor.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

constexpr Duration kAbsenceLimit = 30s;

// The parameter is the length of the write.
class AbandonedOverwriteTest : public MirrorScenario, public testing::WithParamInterface<uint64_t> {
 protected:
  AbandonedOverwriteTest()
      : MirrorScenario({.cluster = {.timing = {.expulsion_timeout = kAbsenceLimit}}}) {}

  void OverwriteLastIntactCopy() {
    CorruptFirstBlock(*right_);
    ASSERT_OK(WriteToOneReplica(*left_, *right_, {RequestKind::kWrite, 0, GetParam()}));
  }

  // left_ must have stopped.
  void RestartOwnerAndCheckCopies(Duration absence) {
    CrashOwner();
    GetGateway(0).Start();
    ASSERT_OK(WaitForState(*left_, "offline"));
    simulation_.RunFor(absence);
    ASSERT_OK(RunRequest({RequestKind::kWrite, kBlockSize, kStripeSize}));
    left_->Start();
    simulation_.RunFor(10s);
    ASSERT_OK(RunRequest(kReadFirstBlock));
    EXPECT_TRUE(HasReached("blockstore.replaced_block_found"));
    ASSERT_OK(cluster_.WaitUntilHealthy());
    EXPECT_EQ(cluster_.CallAdmin("scrub_disk", "name: 'disk'")->scrub().damaged_block_count(), 0);
    ASSERT_OK(ReadDisk());
  }
};

TEST_P(AbandonedOverwriteTest, BlockIsRestoredAfterAPowerLoss) {
  ASSERT_NO_FATAL_FAILURE(OverwriteLastIntactCopy());
  left_->PowerOff();
  RestartOwnerAndCheckCopies(5s);
}

TEST_P(AbandonedOverwriteTest, BlockIsRestoredAfterAPause) {
  ASSERT_NO_FATAL_FAILURE(OverwriteLastIntactCopy());
  left_->Pause();
  RestartOwnerAndCheckCopies(5s);
}

TEST_P(AbandonedOverwriteTest, BlockIsRestoredByAnExpelledServer) {
  ASSERT_NO_FATAL_FAILURE(OverwriteLastIntactCopy());
  left_->Kill();
  RestartOwnerAndCheckCopies(2 * kAbsenceLimit);
}

TEST_P(AbandonedOverwriteTest, BlockIsRestoredAfterAnAbandonedTrim) {
  CorruptFirstBlock(*right_);
  ASSERT_OK(WriteToOneReplica(*left_, *right_, {RequestKind::kWriteZeroes, 0, 8 * GetParam()}));
  left_->PowerOff();
  RestartOwnerAndCheckCopies(5s);
}

TEST_P(AbandonedOverwriteTest, BlockIsRestoredAfterAnAbandonedLargeTrim) {
  ASSERT_OK(cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", kGiB)));
  simulation_.RunFor(1s);
  CorruptFirstBlock(*right_);
  ASSERT_OK(WriteToOneReplica(*left_, *right_,
                              {RequestKind::kWriteZeroes, 0, 80 * kMiB + 8 * GetParam()}));
  left_->PowerOff();
  RestartOwnerAndCheckCopies(5s);
}

TEST_P(AbandonedOverwriteTest, BlockIsRestoredAfterItsSnapshotIsDeleted) {
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'old'"));
  ASSERT_NO_FATAL_FAILURE(OverwriteLastIntactCopy());
  left_->PowerOff();
  CrashOwner();
  GetGateway(0).Start();
  ASSERT_OK(WaitForState(*left_, "offline"));
  ASSERT_OK(cluster_.CallAdmin("delete_snapshot", "disk: 'disk' snapshot: 'old'"));
  RestartOwnerAndCheckCopies(5s);
}

TEST_P(AbandonedOverwriteTest, BlockIsRestoredByASpare) {
  ASSERT_OK(TakeOffline(*left_));
  StorageNode& spare = *FindReplica("spare");
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_OK(RunRequest({RequestKind::kWrite, 2 * kStripeSize}));
  CorruptFirstBlock(*right_, /*write=*/2);
  ASSERT_OK(WriteToOneReplica(spare, *right_, {RequestKind::kWrite, 0, 8 * GetParam()}));
  spare.PowerOff();
  CrashOwner();
  GetGateway(0).Start();
  simulation_.RunFor(5s);
  ASSERT_OK(RunRequest({RequestKind::kWrite, kBlockSize, kStripeSize}));
  spare.Start();
  left_->Start();
  ASSERT_OK(RunRequest(kReadFirstBlock));
  EXPECT_TRUE(HasReached("blockstore.replaced_block_found"));
  ASSERT_OK(ReadEachCopy());
}

INSTANTIATE_TEST_SUITE_P(Lengths, AbandonedOverwriteTest, testing::Values(512, kBlockSize));

class AbandonedOverwriteDuringUpgradeTest : public MirrorScenario {
 protected:
  AbandonedOverwriteDuringUpgradeTest()
      : MirrorScenario({.cluster = {.max_feature_level = kMinFeatureLevel}}) {}
};

TEST_F(AbandonedOverwriteDuringUpgradeTest, BlockIsRestored) {
  CorruptFirstBlock(*right_);
  ASSERT_OK(WriteToOneReplica(*left_, *right_));
  left_->PowerOff();
  CrashOwner();
  GetGateway(0).Start();
  ASSERT_OK(WaitForState(*left_, "offline"));
  simulation_.RunFor(5s);
  ASSERT_OK(RunRequest({RequestKind::kWrite, kBlockSize, kStripeSize}));
  left_->Start();
  simulation_.RunFor(10s);
  ASSERT_OK(RunRequest(kReadFirstBlock));
}

// The parameter is whether the owner changes, so that the merge ends under the seal.
class MergedOverwriteTest : public MirrorScenarioWithServers<3>,
                            public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Sealed, MergedOverwriteTest, testing::Bool());

TEST_P(MergedOverwriteTest, BlockIsRestoredFromTheReplacedData) {
  CorruptFirstBlock(*right_);
  ASSERT_OK(WriteToOneReplica(*left_, *right_));
  left_->PowerOff();
  CrashOwner();
  for (const StorageNode& node : cluster_.GetStorageNodes())
    network_.SetLinkLatency(node.GetName(), right_->GetName(), 50ms);
  GetGateway(0).Start();
  // The spare copies the damaged record.
  ASSERT_OK(cluster_.WaitForMark("repair.damaged_source"));
  ASSERT_OK(RunRequest({RequestKind::kWrite, 2 * kStripeSize}));
  StorageNode& spare = *FindReplica("syncing");
  right_->Kill();
  if (GetParam()) {
    GetGateway(0).Kill();
    GetGateway(0).Start();
  }
  // After a restart, the spare asks for the damaged block only under the next config.
  spare.Kill();
  spare.Start();
  simulation_.RunFor(3s);
  left_->Start();
  ASSERT_OK(WaitForState(*left_, "current"));
  EXPECT_TRUE(HasReached("repair.merge_with_abandoned_write"));
  EXPECT_EQ(HasReached("repair.merge_deferred"), !GetParam());
  right_->Start();
  ASSERT_OK(RunRequest(kReadFirstBlock));
}

// Two servers whose drives have little more free space than the reserve for overwrites.
class FullDeviceOverwriteTest : public MirrorScenario {
 protected:
  static constexpr DiskRequest kOverwrite{RequestKind::kWrite, 0, kDiskSize};

  explicit FullDeviceOverwriteTest(FeatureLevel level = kMaxFeatureLevel)
      : MirrorScenario(
            {.storage_count = 2, .drive_size = 8 * kMiB, .cluster = {.max_feature_level = level}}) {
  }

  void CreateOtherDisk() {
    ASSERT_OK(cluster_.CallAdmin(
        "create_disk", fmt::format("name: 'other' slot_count: 2 size_bytes: {}", kDiskSize)));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'other' gateway: 'gateway-1'"));
    ASSERT_OK(cluster_.RunRequest(GetGateway(1), "other", kOverwrite));
  }

  // Only left_ gets a trim of the whole disk, and the next owner continues without it.
  void AbandonTrim() {
    ASSERT_OK(WriteToOneReplica(*left_, *right_, {RequestKind::kWriteZeroes, 0, kDiskSize}));
    left_->Pause();
    CrashOwner();
    GetGateway(0).Start();
    ASSERT_OK(WaitForState(*left_, "offline"));
  }

  uint64_t CountKeptBlocks() { return left_->GetStores().front()->GetKeptBlockCount({1, 0}); }

  // Takes space as repair does.
  void FillStores(uint64_t percentage) {
    constexpr SegmentId kFiller{.disk = 1000};
    const std::vector<uint8_t> data(kBlockSize, 1);
    for (const StorageNode* node : {left_, right_}) {
      auto& store = const_cast<BlockStore&>(*node->GetStores().front());
      for (uint64_t block = 1;
           store.GetUsage().used_bytes * 100 < store.GetUsage().capacity_bytes * percentage;
           ++block) {
        ASSERT_OK(store.Write(kFiller, {.version = {1, block}}, block, data));
        simulation_.RunFor(10us);
      }
    }
  }
};

TEST_F(FullDeviceOverwriteTest, ConcurrentOverwritesDoNotWaitForEachOther) {
  ASSERT_NO_FATAL_FAILURE(CreateOtherDisk());
  ASSERT_NO_FATAL_FAILURE(FillStores(100));
  // Each server receives the writes of another disk first.
  network_.SetLinkLatency("gateway-0", left_->GetName(), 2ms);
  network_.SetLinkLatency("gateway-1", right_->GetName(), 2ms);
  for (int count = 0; count < 3; ++count) {
    std::optional<Status> result;
    ASSERT_TRUE(GetGateway(1).SubmitRequest("other", kOverwrite,
                                            [&](const Status& status) { result = status; }));
    ASSERT_OK(RunRequest(kOverwrite, 5s));
    ASSERT_TRUE(simulation_.RunUntil([&] { return result == absl::OkStatus(); }, 5s));
  }
  EXPECT_TRUE(HasReached("blockstore.waiting_for_kept_blocks"));
  ASSERT_OK(ReadDisk());
}

TEST_F(FullDeviceOverwriteTest, KnownBugOverwritesOfOlderGatewaysWaitForEachOther) {
  ASSERT_NO_FATAL_FAILURE(CreateOtherDisk());
  ASSERT_NO_FATAL_FAILURE(FillStores(100));
  network_.SetLinkLatency("gateway-0", left_->GetName(), 2ms);
  network_.SetLinkLatency("gateway-1", right_->GetName(), 2ms);
  // A gateway of 0.5.0 never sets kOutOfOrderFlag.
  EditFrames(network_, FrameType::kIoRequest, [](const std::string&, std::string& frame) {
    auto request = LoadStruct<IoRequest>(GetFrameBody(frame));
    request.flags &= ~IoRequest::kOutOfOrderFlag;
    frame.replace(sizeof(FrameHeader), sizeof(request), AsStringView(GetStructBytes(request)));
  });
  ASSERT_TRUE(GetGateway(1).SubmitRequest("other", kOverwrite));
  const Status status = RunRequest(kOverwrite, 10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "no answer within");
  EXPECT_TRUE(HasReached("blockstore.waiting_for_kept_blocks"));
}

TEST_F(FullDeviceOverwriteTest, KnownBugOverwriteWaitsForADeadGateway) {
  ASSERT_NO_FATAL_FAILURE(CreateOtherDisk());
  ASSERT_NO_FATAL_FAILURE(FillStores(100));
  // Only the store with the lower identifier takes the write by itself.
  ASSERT_OK(WriteToOneReplica(*right_, *left_, {RequestKind::kWrite, 0, kStripeSize}));
  CrashOwner();
  const Status status = cluster_.RunRequest(GetGateway(1), "other", kOverwrite, 10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "no answer within");
  GetGateway(0).Start();
  ASSERT_OK(cluster_.RunRequest(GetGateway(1), "other", kOverwrite));
}

class RevertedTrimLevelTest : public FullDeviceOverwriteTest,
                              public testing::WithParamInterface<FeatureLevel> {
 protected:
  RevertedTrimLevelTest() : FullDeviceOverwriteTest(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(Levels, RevertedTrimLevelTest,
                         testing::Values(kFeatureLevelV06, kMaxFeatureLevel));

TEST_P(RevertedTrimLevelTest, SyncRevertsATrimOfMoreThanTheFreeSpace) {
  ASSERT_NO_FATAL_FAILURE(FillStores(85));
  const auto usage = left_->GetStores().front()->GetUsage();
  ASSERT_LT(usage.capacity_bytes - usage.used_bytes, kDiskSize);
  // The sync runs out of space before it reaches the last block of each segment.
  for (const uint64_t end : {kDiskSize - kStripeSize, kDiskSize})
    CorruptBlock(*right_, /*write=*/1, end - kBlockSize);
  ASSERT_NO_FATAL_FAILURE(AbandonTrim());
  ASSERT_OK(RunRequest({RequestKind::kRead, kBlockSize}));
  const uint64_t kept_count = CountKeptBlocks();
  ASSERT_EQ(kept_count, kDiskSize / 2 / kBlockSize);
  left_->Start();
  ASSERT_TRUE(simulation_.RunUntil([&] { return CountKeptBlocks() < kept_count; }, 60s));
  ASSERT_FALSE(GetProgress(*left_).IsComplete());
  if (GetParam() == kFeatureLevelV06) {
    EXPECT_TRUE(HasReached("repair.source_needs_replaced_block"));
    EXPECT_TRUE(HasReached("repair.abandoned_blocks_released"));
  } else {
    // Each install frees only the blocks whose data it has stored again.
    const uint64_t installed_count = left_->GetStores().front()->GetUsedBytes({1, 0}) / kBlockSize;
    EXPECT_GT(CountKeptBlocks(), 0);
    EXPECT_GE(CountKeptBlocks() + installed_count, kept_count);
  }
  ASSERT_OK(WaitForState(*left_, "current"));
  EXPECT_TRUE(HasReached("blockstore.replaced_block_found"));
  ASSERT_OK(ReadDisk());
  ASSERT_OK(ReadEachCopy());
}

class RevertedTrimTest : public FullDeviceOverwriteTest,
                         public testing::WithParamInterface<uint64_t> {};

TEST_P(RevertedTrimTest, DamageOfTheSourceDuringTheSyncLosesNoBlock) {
  ASSERT_NO_FATAL_FAILURE(FillStores(/*percentage=*/GetParam()));
  ASSERT_NO_FATAL_FAILURE(AbandonTrim());
  // The source then no longer has some of the replaced data.
  ASSERT_OK(RunRequest({RequestKind::kWrite, 0, kStripeSize}));
  const uint64_t kept_count = CountKeptBlocks();
  left_->Start();
  ASSERT_TRUE(simulation_.RunUntil([&] { return CountKeptBlocks() < kept_count; }, 60s));
  // The last block of the segment, which the sync has yet to copy.
  CorruptBlock(*right_, /*write=*/1, kDiskSize - kStripeSize - kBlockSize);
  ASSERT_OK(WaitForState(*left_, "current"));
  ASSERT_OK(ReadEachCopy());
}

INSTANTIATE_TEST_SUITE_P(Percentages, RevertedTrimTest, testing::Values(85, 92));

}  // namespace
}  // namespace petal
