#include "simulation/scenarios/closed_loop.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// `right_` has missed a write of every block, `left_` is paused, and `right_` has just begun to
// merge from `spare_`. That takes seconds, because every device operation takes 2 ms.
class DeferredMergeTest : public MirrorScenarioWithServers<4> {
 protected:
  static constexpr DiskRequest kReadLastBlock{RequestKind::kRead,
                                              kDiskSize - kStripeSize - kBlockSize};
  static constexpr DiskRequest kWriteLastBlock{RequestKind::kWrite, kReadLastBlock.offset};

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MirrorScenario::SetUp());
    cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
    ASSERT_OK(TakeOffline(*right_));
    ASSERT_OK(WriteDisk());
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
