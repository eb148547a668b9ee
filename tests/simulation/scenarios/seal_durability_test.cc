#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// In each test, a replica is sealed at a position that its hung drive has not yet made durable.
using SealDurabilityTest = MirrorScenarioWithServers<3>;

// Shorter than the device timeout.
constexpr Duration kHangTime = 500ms;

void SetHung(const StorageNode& node, bool is_hung) { node.GetDrives().front()->SetHung(is_hung); }

void RestartAfterPowerLoss(StorageNode& node) {
  node.PowerOff();
  SetHung(node, false);
  node.Start();
}

TEST_F(SealDurabilityTest, NewGenerationDoesNotStartFromAVolatileWrite) {
  for (const StorageNode* node : {left_, right_}) SetHung(*node, true);
  ASSERT_EQ(RunRequest(kWriteFirstBlock, 10ms).code(), StatusCode::kDeadlineExceeded);
  GetGateway(0).Kill();
  GetGateway(0).Start();
  simulation_.RunFor(kHangTime);
  for (StorageNode* node : {left_, right_}) RestartAfterPowerLoss(*node);
  ASSERT_OK(ReadDisk());
}

TEST_F(SealDurabilityTest, SyncedReplicaBecomesCurrentOnlyOnceItsProgressIsDurable) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(RunRequest({RequestKind::kWrite, 0, kStripeSize}));
  right_->Start();
  ASSERT_OK(cluster_.WaitForMark("repair.delta"));
  ASSERT_FALSE(GetProgress(*right_).IsComplete());
  ASSERT_TRUE(simulation_.RunUntil([&] { return GetProgress(*right_).IsComplete(); }, 30s));
  SetHung(*right_, true);
  left_->Kill();
  simulation_.RunFor(kHangTime);
  EXPECT_EQ(GetState(*right_), "syncing");
  SetHung(*right_, false);
  ASSERT_OK(ReadDisk());
}

// Without its gap, the merging replica would be a complete witness with old data.
TEST_F(SealDurabilityTest, ReplicaStartsMergingOnlyOnceItsGapIsDurable) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(WriteDisk());
  StorageNode& spare = *FindReplica("spare");
  left_->Kill();
  right_->Start();
  const auto has_gap = [&] {
    return !right_->GetStores().empty() && !GetProgress(*right_).IsComplete();
  };
  ASSERT_TRUE(simulation_.RunUntil(has_gap, 30s));
  SetHung(*right_, true);
  simulation_.RunFor(kHangTime);
  ASSERT_TRUE(HasReached("repair.merge_deferred"));
  EXPECT_EQ(GetState(*right_), "offline");

  CrashOwner();
  spare.Kill();
  RestartAfterPowerLoss(*right_);
  GetGateway(0).Start();
  simulation_.RunFor(5s);
  EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDeadlineExceeded);
  spare.Start();
  ASSERT_OK(ReadDisk());
}

}  // namespace
}  // namespace petal
