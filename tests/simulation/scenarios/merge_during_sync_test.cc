#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// `right_` has missed a write of every block, and is halfway through copying them from `left_`.
class MergeDuringSyncTest : public MirrorScenarioWithServers<4> {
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

TEST_F(MergeDuringSyncTest, MergeCopiesOnlyTheRemainder) {
  const uint64_t start_bytes = GetSpareReadBytes();
  left_->Pause();
  ASSERT_OK(ReadDisk());
  EXPECT_TRUE(HasReached("repair.merge_below_run"));
  EXPECT_LT(GetSpareReadBytes() - start_bytes, kDiskSize * 6 / 10);
  ASSERT_OK(ReadEachCopy());
}

// The blocks that were copied before the second absence are stale again.
TEST_F(MergeDuringSyncTest, SecondAbsenceRestartsTheDelta) {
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
