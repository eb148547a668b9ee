// Device faults and returning servers during a merge or a copy.

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

using RepairFaultTest = MirrorScenarioWithServers<3>;

TEST_F(RepairFaultTest, MergeUnderASealEndsWhenTheSurvivorReturns) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(WriteDisk());
  ASSERT_OK(RunRequest({RequestKind::kWrite, 0, 2 * kStripeSize}));
  network_.SetLinkLatency(FindReplica("spare")->GetName(), right_->GetName(), 100ms);
  left_->Kill();
  GetGateway(0).Kill();
  GetGateway(0).Start();
  simulation_.RunFor(1s);
  right_->Start();
  ASSERT_OK(cluster_.WaitForMark("repair.merge"));
  simulation_.RunFor(2s);
  left_->Start();
  ASSERT_OK(RunRequest({RequestKind::kRead, 0, kDiskSize}, 6s));
  ASSERT_OK(ReadEachCopy());
}

TEST_F(RepairFaultTest, ServerKeepsRunningIfItsDeviceFailsDuringAMerge) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_OK(RunRequest({RequestKind::kWrite, kBlockSize}));
  network_.SetLinkLatency(FindReplica("spare")->GetName(), right_->GetName(), 100ms);
  left_->Kill();
  right_->Start();
  ASSERT_OK(cluster_.WaitForMark("repair.merge_deferred"));
  // The merge copies the first block. A read fetches the second, whose commit fails.
  ASSERT_OK(cluster_.WaitForMark("repair.fetch"));
  simulation_.RunFor(60ms);
  ASSERT_FALSE(RunRequest({RequestKind::kRead, kBlockSize}, 70ms).ok());
  right_->GetDrives().front()->GetOptions().write_error_probability = 1;
  simulation_.RunFor(1s);
  EXPECT_TRUE(HasReached("repair.merge_on_demand"));
  EXPECT_FALSE(right_->GetStores().front()->GetHealth().ok());
  left_->Start();
  ASSERT_OK(ReadDisk());
}

}  // namespace
}  // namespace petal
