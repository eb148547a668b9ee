#include "simulation/scenarios/closed_loop.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// `right_` has missed a write of every block, `left_` is paused, and `right_` has just begun to
// merge from `spare_`. That takes seconds, because every device operation takes 2 ms.
class DeferredMergeTest : public MirrorScenario {
 protected:
  explicit DeferredMergeTest(size_t max_change_count = StorageOptions().max_change_count)
      : MirrorScenario(
            {.storage_count = 4,
             .storage = {.max_change_count = max_change_count, .repair_batch_records = 1}}) {}

  static constexpr DiskRequest kReadLastBlock{RequestKind::kRead,
                                              kDiskSize - kStripeSize - kBlockSize};
  static constexpr DiskRequest kWriteLastBlock{RequestKind::kWrite, kReadLastBlock.offset};

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MirrorScenario::SetUp());
    cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
    ASSERT_OK(TakeOffline(*right_));
    ASSERT_NO_FATAL_FAILURE(WriteWhileReplicaIsOffline());
    ASSERT_OK(CreateSnapshot("before"));
    spare_ = FindReplica("spare");
    for (StorageNode& node : cluster_.GetStorageNodes()) {
      DriveOptions& drive = node.GetDrives().front()->GetOptions();
      drive.min_latency = drive.max_latency = 2ms;
    }
    left_->Pause();
    ASSERT_FALSE(RunRequest(kWriteFirstBlock, 500ms).ok());
    right_->Start();
    ASSERT_OK(cluster_.WaitForMark("repair.merge"));
    ASSERT_OK(RunRequest(kWriteFirstBlock, 100ms));
    ASSERT_EQ(GetState(*right_), "merging");
  }

  virtual void WriteWhileReplicaIsOffline() { ASSERT_OK(WriteDisk()); }

  std::string GetHealth() { return cluster_.CallAdmin("get_status")->status().health(); }

  StorageNode* spare_ = nullptr;
};

TEST_F(DeferredMergeTest, RequestsDoNotWaitForTheMerge) {
  ASSERT_OK(RunRequest(kReadLastBlock, 30ms));
  EXPECT_TRUE(HasReached("repair.merge_on_demand"));
  ClosedLoop load(simulation_, cluster_, "disk", /*depth=*/4, kBlockSize, kDiskSize);
  simulation_.RunFor(200ms);
  EXPECT_FALSE(GetProgress(*right_).IsComplete());
  ASSERT_OK(WaitForState(*right_, "current"));
  ASSERT_OK(load.Stop());
  EXPECT_LT(load.GetMaxLatency(), 100ms);
  ASSERT_OK(ReadEachCopy());
}

TEST_F(DeferredMergeTest, CredentialOfTheSpareIsNotRevoked) {
  const auto fields = fmt::format("serials: {}", network_.GetIdentity(spare_->GetName()).serial);
  EXPECT_EQ(cluster_.CallAdmin("revoke_credentials", fields).status().code(),
            StatusCode::kFailedPrecondition);
  ASSERT_OK(ReadDisk());
}

TEST_F(DeferredMergeTest, SnapshotKeepsAnUnmergedBlockThatIsOverwritten) {
  ASSERT_OK(RunRequest(kWriteLastBlock));
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk@before", kReadLastBlock, 100ms));
  ASSERT_OK(RunRequest(kReadLastBlock));
  EXPECT_FALSE(GetProgress(*right_).IsComplete());
  ASSERT_OK(ReadEachCopy(0, "disk@before"));
}

TEST_F(DeferredMergeTest, MergeEndsWithoutTheMetadataServers) {
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.PowerOff();
  ASSERT_OK(RunRequest(kWriteLastBlock));
  ASSERT_TRUE(simulation_.RunUntil([&] { return GetProgress(*right_).IsComplete(); }, 30s));
  ASSERT_OK(ReadDisk());
}

TEST_F(DeferredMergeTest, MergeContinuesAfterEitherReplicaLosesPower) {
  for (StorageNode* node : {right_, spare_}) {
    ASSERT_OK(RunRequest(kWriteLastBlock));
    ASSERT_EQ(GetState(*right_), "merging");
    node->PowerOff();
    node->Start();
    ASSERT_OK(RunRequest(kReadLastBlock));
  }
  ASSERT_OK(ReadDisk());
  ASSERT_OK(ReadEachCopy());
}

TEST_F(DeferredMergeTest, BypassedReplicaClosesTheGapIfTheSpareIsLost) {
  ASSERT_OK(RunRequest(kWriteLastBlock));
  left_->Start();
  simulation_.RunFor(200ms);
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  EXPECT_EQ(GetState(*left_), "offline");
  spare_->Kill();
  spare_->Wipe();
  ASSERT_OK(ReadDisk());
  EXPECT_TRUE(HasReached("repair.sync_under_seal"));
  ASSERT_OK(ReadEachCopy());
}

// The write that was in flight at the failure is on the spare, but not on the bypassed replica.
TEST_F(DeferredMergeTest, RunStartsWithinTheBypassedReplicasData) {
  spare_->Kill();
  spare_->Wipe();
  left_->Kill();
  left_->Start();
  ASSERT_OK(ReadDisk());
}

TEST_F(DeferredMergeTest, BypassedReplicaMergesIfTheMergingOneIsLost) {
  ASSERT_OK(RunRequest(kWriteLastBlock));
  right_->Kill();
  right_->Wipe();
  left_->Start();
  ASSERT_OK(ReadDisk());
  ASSERT_OK(ReadEachCopy());
}

// A partition only slows the merge, which continues through a relay. So it needs more blocks.
class LongDeferredMergeTest : public DeferredMergeTest {
  void WriteWhileReplicaIsOffline() override {
    ASSERT_OK(cluster_.CallAdmin("resize_disk",
                                 fmt::format("name: 'disk' size_bytes: {}", 4 * kDiskSize)));
    simulation_.RunFor(1s);
    ASSERT_OK(RunRequest({RequestKind::kWrite, 0, 4 * kDiskSize}));
  }
};

TEST_F(LongDeferredMergeTest, MergingReplicaKeepsItsChangeLogWhenMetadataSpaceIsScarce) {
  network_.Partition({right_->GetName()}, {spare_->GetName()});
  const auto pending_count = std::make_shared<int>(0);
  for (uint64_t index = 0; !HasReached("storage.merge_lacks_metadata_space"); ++index) {
    ASSERT_LT(index, 100'000);
    ASSERT_TRUE(simulation_.RunUntil([&] { return *pending_count < 64; }, 30s));
    ++*pending_count;
    const DiskRequest write{RequestKind::kWrite, index % 64 * kBlockSize};
    ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", write,
                                            [pending_count](const Status&) { --*pending_count; }));
    simulation_.RunFor(50us);
  }
  spare_->Kill();
  spare_->Wipe();
  network_.Heal();
  left_->Start();
  ASSERT_OK(ReadDisk());
  EXPECT_TRUE(HasReached("repair.sync_under_seal"));
}

class InterruptedMergeTest : public DeferredMergeTest {
 protected:
  using DeferredMergeTest::DeferredMergeTest;

  // `left_` merges in place of `right_`, and the spare is lost for good before that ends.
  void InterruptMergeOfTheBypassedReplica() {
    right_->Kill();
    left_->Start();
    const auto has_gap = [&] {
      return !left_->GetStores().empty() && !GetProgress(*left_).IsComplete();
    };
    ASSERT_TRUE(simulation_.RunUntil(has_gap, 30s));
    simulation_.RunFor(100ms);
    ASSERT_TRUE(has_gap());
    spare_->Kill();
    spare_->Wipe();
    right_->Start();
  }

  void WriteSeveralLayers() {
    ASSERT_OK(RunRequest({RequestKind::kWrite, 0, kStripeSize}));
    ASSERT_OK(CreateSnapshot("during"));
    ASSERT_OK(RunRequest({RequestKind::kWrite, kDiskSize / 2, kDiskSize / 2}));
    ASSERT_OK(RunRequest({RequestKind::kWriteZeroes, 2 * kBlockSize, 4 * kBlockSize}));
    ASSERT_EQ(GetState(*right_), "merging");
  }
};

TEST_F(InterruptedMergeTest, TwoReplicasWithGapsCompleteEachOther) {
  ASSERT_NO_FATAL_FAILURE(WriteSeveralLayers());
  ASSERT_NO_FATAL_FAILURE(InterruptMergeOfTheBypassedReplica());
  ASSERT_OK(ReadDisk());
  EXPECT_TRUE(HasReached("repair.sync_from_interrupted_merge"));
  for (const char* name : {"disk", "disk@before", "disk@during"}) ASSERT_OK(ReadEachCopy(0, name));
}

TEST_F(InterruptedMergeTest, WriteThatOnlyTheSpareReceivedLeavesEqualCopies) {
  ASSERT_NO_FATAL_FAILURE(WriteSeveralLayers());
  ASSERT_OK(WriteToOneReplica(*spare_, *right_));
  CrashOwner();
  cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' force: true", 0s)
      .IgnoreError();
  ASSERT_NO_FATAL_FAILURE(InterruptMergeOfTheBypassedReplica());
  ASSERT_OK(ReadDisk(1));
  EXPECT_TRUE(HasReached("repair.sync_from_interrupted_merge"));
  ASSERT_OK(ReadEachCopy(1));
}

// `left_` has trimmed its change log, so `right_` copies everything from it.
class InterruptedMergeWithFullCopyTest : public InterruptedMergeTest {
 protected:
  InterruptedMergeWithFullCopyTest() : InterruptedMergeTest(/*max_change_count=*/64) {}

  void WriteWhileReplicaIsOffline() override {
    ASSERT_OK(WriteDisk());
    for (int index = 0; index < 100; ++index) ASSERT_OK(RunRequest(kWriteFirstBlock));
    simulation_.RunFor(5s);
  }
};

TEST_F(InterruptedMergeWithFullCopyTest, RolledBackSourceReceivesTheWriteThatItHadMerged) {
  left_->PowerOff();
  const StorageNode::Image image = left_->SaveImage();
  ASSERT_OK(RunRequest({RequestKind::kWrite, kDiskSize / 2, kDiskSize / 2}));
  // `right_` has not merged this block yet, and `left_` merges it before the second half.
  const DiskRequest write{RequestKind::kWrite, kDiskSize / 2 - kStripeSize - kBlockSize};
  ASSERT_OK(WriteToOneReplica(*spare_, *right_, write));
  CrashOwner();
  cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' force: true", 0s)
      .IgnoreError();
  ASSERT_NO_FATAL_FAILURE(InterruptMergeOfTheBypassedReplica());
  ASSERT_OK(ReadDisk(1));
  EXPECT_TRUE(HasReached("repair.sync_from_interrupted_merge"));
  EXPECT_TRUE(HasReached("repair.full_copy"));
  left_->PowerOff();
  left_->RestoreImage(image);
  ASSERT_OK(ReadEachCopy(1));
}

TEST_F(DeferredMergeTest, SegmentIsUnavailableWithoutTheSpareAndTheBypassedReplica) {
  EXPECT_EQ(GetHealth(), "degraded");
  spare_->Kill();
  EXPECT_EQ(RunRequest(kReadLastBlock, 5s).code(), StatusCode::kDeadlineExceeded);
  EXPECT_EQ(GetHealth(), "unavailable");
  EXPECT_FALSE(cluster_.CallAdmin("remove_server", "name: '" + spare_->GetName() + "'").ok());
  spare_->Start();
  ASSERT_OK(ReadDisk());
}

TEST_F(DeferredMergeTest, MergeThatCannotReachTheSpareEndsOnceTheBypassedReplicaReturns) {
  for (const StorageNode& node : cluster_.GetStorageNodes()) {
    if (&node != spare_) network_.Partition({node.GetName()}, {spare_->GetName()});
  }
  left_->Start();
  ASSERT_OK(RunRequest(kReadLastBlock));
}

TEST_F(DeferredMergeTest, TakeoverWaitsForTheMerge) {
  ASSERT_OK(WriteToOneReplica(*spare_, *right_, kWriteLastBlock));
  CrashOwner();
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(ReadDisk(1));
  EXPECT_TRUE(GetProgress(*right_).IsComplete());
  ASSERT_OK(ReadEachCopy(1));
}

}  // namespace
}  // namespace petal
