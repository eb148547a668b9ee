#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// In each test, gateway-0 reaches only left_, which has missed the takeover and holds stale data.
class ReadLeaseTest : public MirrorScenarioWithServers<3> {
 protected:
  void ExpectNoReadAfterTakeover() {
    ASSERT_OK(ForceTakeover());
    ASSERT_OK(cluster_.RunRequest(GetGateway(1), "disk", kWriteFirstBlock));
    EXPECT_TRUE(HasReached("metadata.lease_wait"));
    GetGateway(0).Start();
    EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDeadlineExceeded);
  }
};

TEST_F(ReadLeaseTest, TakeoverWaitsForTheLeaseOfAPartitionedOwner) {
  cluster_.SplitNetwork({&GetGateway(0), left_});
  ASSERT_OK(RunRequest(kReadFirstBlock));
  ExpectNoReadAfterTakeover();
}

TEST_F(ReadLeaseTest, OwnerWithALongerConfiguredLeaseUsesThatOfTheLeader) {
  GetGateway(0).Kill();
  GetGateway(0).SetReadLease(10 * Timing().read_lease);
  GetGateway(0).Start();
  simulation_.RunFor(5s);
  ASSERT_OK(RunRequest(kReadFirstBlock));
  cluster_.SplitNetwork({&GetGateway(0), left_});
  ExpectNoReadAfterTakeover();
}

TEST_F(ReadLeaseTest, SealedOwnerLosesTheLeaseThatAnUnsealedReplicaRenews) {
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    if (&node != left_ && &node != right_) node.Kill();
  }
  // The leader must know that no spare is left.
  simulation_.RunFor(1s);
  right_->Kill();
  ASSERT_OK(WaitForState(*right_, "offline"));
  ASSERT_EQ(FindReplica("spare"), nullptr);
  cluster_.PartitionFromMetadata(*left_);
  // The leader seals nothing while its probe through the owner reaches left_.
  network_.BlockLink("gateway-0", left_->GetName());
  simulation_.RunFor(5s);
  right_->Start();
  // A segment whose owner is not sealed before the split stays unavailable.
  for (int segment = 0; segment < 2; ++segment) {
    ASSERT_OK(cluster_.WaitForMark("metadata.owner_sealed"));
  }
  cluster_.SplitNetwork({&GetGateway(0), left_});
  network_.UnblockLink("gateway-0", left_->GetName());
  ASSERT_OK(WaitForState(*right_, "current"));
  ExpectNoReadAfterTakeover();
}

TEST_F(ReadLeaseTest, OwnerDoesNotGrantItselfTheLeaseOfARestartedSpare) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(WriteDisk());
  StorageNode& spare = *FindReplica("spare");
  const Epoch join_epoch = GetProgress(spare).join_epoch;

  // The spare restarts within the failure timeout, and gateway-0 misses the resulting epoch.
  cluster_.SplitNetwork({&spare});
  spare.PowerOff();
  spare.Start();
  simulation_.RunFor(50ms);
  network_.Heal();
  GetGateway(0).Pause();
  cluster_.PartitionFromMetadata(GetGateway(0));
  simulation_.RunFor(1s);
  ASSERT_EQ(GetProgress(spare).join_epoch, join_epoch);

  cluster_.SplitNetwork({&GetGateway(0), left_});
  simulation_.RunFor(2s);
  cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' force: true", 100ms)
      .IgnoreError();
  right_->Start();
  ExpectNoReadAfterTakeover();
  EXPECT_TRUE(HasReached("client.stale_epoch"));
}

}  // namespace
}  // namespace petal
