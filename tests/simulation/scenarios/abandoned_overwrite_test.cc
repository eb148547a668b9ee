// A write that a takeover abandons has replaced the last intact copy of its block.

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

INSTANTIATE_TEST_SUITE_P(Lengths, AbandonedOverwriteTest, testing::Values(512, kBlockSize));

}  // namespace
}  // namespace petal
