#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class SnapshotTest : public MirrorScenario {
 protected:
  SnapshotTest() : MirrorScenario({.storage_count = 2}) {}

  // Restarts right_, and returns while the source's records are in flight to it.
  Status StartSlowRepair() {
    network_.SetLinkLatency(left_->GetName(), right_->GetName(), 100ms);
    right_->Start();
    PETAL_RETURN_IF_ERROR(cluster_.WaitForMark("repair.delta"));
    simulation_.RunFor(20ms);
    return absl::OkStatus();
  }
};

TEST_F(SnapshotTest, RepairInstallsAnOlderLayerBelowANewerWrite) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_OK(CreateSnapshot("first"));
  ASSERT_OK(StartSlowRepair());
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_OK(ReadEachCopy());
  ASSERT_OK(ReadEachCopy(0, "disk@first"));
  EXPECT_TRUE(HasReached("repair.newer_write"));
}

TEST_F(SnapshotTest, DeletionDuringRepairKeepsTheOtherLayersAndFreesSpace) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'deleted'"));
  ASSERT_OK(RunRequest({RequestKind::kWrite, 0, kStripeSize}));
  ASSERT_OK(CreateSnapshot("kept"));
  ASSERT_OK(RunRequest({RequestKind::kWriteZeroes, 0, kStripeSize}));
  ASSERT_OK(StartSlowRepair());
  ASSERT_OK(cluster_.CallAdmin("delete_snapshot", "disk: 'disk' snapshot: 'deleted'"));
  ASSERT_EQ(GetState(*right_), "syncing");
  ASSERT_OK(cluster_.WaitUntilHealthy());
  for (const StorageNode* node : {left_, right_}) {
    EXPECT_EQ(node->GetStores().front()->GetUsage().used_bytes, kDiskSize);
  }
  ASSERT_OK(ReadEachCopy());
  ASSERT_OK(ReadEachCopy(0, "disk@kept"));
}

}  // namespace
}  // namespace petal
