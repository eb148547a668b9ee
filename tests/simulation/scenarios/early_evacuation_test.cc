#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class EarlyEvacuationTest : public MirrorScenarioWithServers<5> {
 protected:
  uint64_t GetRepairBytes() {
    return cluster_.CallAdmin("get_status")->status().repair_bytes_total();
  }

  // `right_` must have stopped. It returns after `duration`, having missed one block.
  void ExpectOnlyMissedWritesAfter(Duration duration) {
    ASSERT_OK(RunRequest(kWriteFirstBlock));
    simulation_.RunFor(duration);
    right_->Start();
    ASSERT_OK(cluster_.WaitUntilHealthy());
    EXPECT_EQ(GetRepairBytes(), kBlockSize);
    EXPECT_FALSE(HasReached("metadata.move_slots"));
  }

  // Its next home is a large server, which joins too late to be a spare.
  void CrashRightServer() {
    ASSERT_OK(TakeOffline(*right_));
    ASSERT_OK(RunRequest(kWriteFirstBlock));
    cluster_.AddStorageNode(/*size_factor=*/2);
  }

  // Returns while the data of `right_` is being copied from the slow drive of `left_`.
  void StartSlowEvacuation() {
    ASSERT_NO_FATAL_FAILURE(CrashRightServer());
    DriveOptions& drive = left_->GetDrives().front()->GetOptions();
    drive.min_latency = drive.max_latency = 200ms;
    ASSERT_OK(cluster_.WaitForMark("metadata.move_slots", 125s));
    simulation_.RunFor(300ms);
    ASSERT_EQ(GetState(*right_), "offline");
  }
};

TEST_F(EarlyEvacuationTest, CrashedServerIsRemirroredAfterTwoMinutes) {
  ASSERT_NO_FATAL_FAILURE(CrashRightServer());
  ASSERT_OK(cluster_.WaitUntilHealthy(125s));
  EXPECT_FALSE(HasReached("metadata.expel"));
  simulation_.RunFor(10min);
  EXPECT_EQ(GetRepairBytes(), kDiskSize);
  left_->PowerOff();
  ASSERT_OK(ReadDisk());
}

TEST_F(EarlyEvacuationTest, RestartWithinTwoMinutesCopiesOnlyMissedWrites) {
  right_->Kill();
  ExpectOnlyMissedWritesAfter(115s);
}

TEST_F(EarlyEvacuationTest, PauseCopiesOnlyMissedWrites) {
  right_->Pause();
  ASSERT_OK(WaitForState(*right_, "offline"));
  ExpectOnlyMissedWritesAfter(100s);
}

TEST_F(EarlyEvacuationTest, AnnouncedStopHasTheWholeExpulsionTimeout) {
  bool is_handed_over = false;
  right_->GetServer()->HandOver([&] { is_handed_over = true; });
  ASSERT_TRUE(simulation_.RunUntil([&] { return is_handed_over; }, 5s));
  right_->Kill();
  ExpectOnlyMissedWritesAfter(9min);
}

TEST_F(EarlyEvacuationTest, ReturnCancelsTheUnfinishedCopies) {
  ASSERT_NO_FATAL_FAILURE(StartSlowEvacuation());
  right_->Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  EXPECT_EQ(GetState(*right_), "current");
  EXPECT_LT(GetRepairBytes(), kDiskSize / 4);
  ASSERT_OK(ReadEachCopy());
}

TEST_F(EarlyEvacuationTest, SpareStillCoversTheServerIfTheSurvivorDies) {
  ASSERT_NO_FATAL_FAILURE(StartSlowEvacuation());
  left_->PowerOff();
  right_->Start();
  ASSERT_OK(ReadDisk());
}

}  // namespace
}  // namespace petal
