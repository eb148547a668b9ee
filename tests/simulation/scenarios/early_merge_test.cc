#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// `right_` has missed a write of every block, and is halfway through copying them from `left_`.
class EarlyMergeTest : public MirrorScenarioWithServers<4> {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MirrorScenario::SetUp());
    cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
    ASSERT_OK(TakeOffline(*right_));
    ASSERT_OK(WriteDisk());
    right_->Start();
    ASSERT_OK(cluster_.WaitForMark("repair.delta"));
    const uint64_t start_bytes = GetReadBytes(*left_);
    ASSERT_TRUE(simulation_.RunUntil(
        [&] { return GetReadBytes(*left_) - start_bytes > kDiskSize / 2; }, 5s));
  }

  static uint64_t GetReadBytes(const StorageNode& node) {
    return node.GetDrives().front()->GetCounters().read_bytes;
  }

  uint64_t GetSpareReadBytes() {
    uint64_t byte_count = 0;
    for (const StorageNode& node : cluster_.GetStorageNodes()) {
      if (&node != left_ && &node != right_) byte_count += GetReadBytes(node);
    }
    return byte_count;
  }
};

TEST_F(EarlyMergeTest, MergeStartsBeforeTheVerdictAndCopiesOnlyTheRemainder) {
  const uint64_t start_bytes = GetSpareReadBytes();
  left_->Pause();
  EXPECT_EQ(RunRequest(kWriteFirstBlock, 150ms).code(), StatusCode::kDeadlineExceeded);
  EXPECT_TRUE(HasReached("repair.merge_below_run"));
  EXPECT_FALSE(HasReached("metadata.silent_failure"));
  ASSERT_OK(ReadDisk());
  EXPECT_LT(GetSpareReadBytes() - start_bytes, kDiskSize * 6 / 10);
  ASSERT_OK(ReadEachCopy());
}

TEST_F(EarlyMergeTest, SurvivorThatAnswersInTimeStaysCurrentAndEndsTheWait) {
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    DriveOptions& drive = node.GetDrives().front()->GetOptions();
    if (&node != left_) drive.min_latency = drive.max_latency = 2ms;
  }
  left_->Pause();
  EXPECT_EQ(RunRequest(kWriteFirstBlock, 150ms).code(), StatusCode::kDeadlineExceeded);
  ASSERT_TRUE(HasReached("repair.merge"));
  left_->Start();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 100ms));
  EXPECT_FALSE(GetProgress(*right_).IsComplete());
  EXPECT_EQ(GetState(*left_), "current");
  EXPECT_FALSE(HasReached("metadata.silent_failure"));
  ASSERT_OK(ReadEachCopy());
}

// The blocks that were copied before the second absence are stale again.
TEST_F(EarlyMergeTest, SecondAbsenceRestartsTheDelta) {
  right_->Pause();
  ASSERT_OK(WriteDisk());
  ASSERT_EQ(GetState(*right_), "offline");
  // The first write still reaches `right_` when it resumes, through the old connection.
  ASSERT_OK(WriteDisk());
  left_->Pause();
  right_->Start();
  ASSERT_OK(ReadDisk());
  EXPECT_TRUE(HasReached("repair.merge"));
  ASSERT_OK(ReadEachCopy());
}

}  // namespace
}  // namespace petal
