// The leader has a session with a server that the disk's owner reaches on no path.

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

// Leaves gateway-0 only its link to `server`, and `server` also its links to the metadata servers.
void IsolateGatewayWithServer(SimulatedCluster& cluster, SimulatedNetwork& network,
                              const StorageNode& server) {
  cluster.BlockMetadataLinks(cluster.GetGatewayNodes().front());
  network.Partition({server.GetName()}, {"gateway-1"});
  for (const StorageNode& peer : cluster.GetStorageNodes()) {
    if (&peer != &server) network.Partition({"gateway-0", server.GetName()}, {peer.GetName()});
  }
}

class GatewayWithOneServerTest : public Scenario {
 protected:
  GatewayWithOneServerTest() : Scenario({.storage_count = 4}, /*slot_count=*/8) {}
};

TEST_F(GatewayWithOneServerTest, OtherServersTakeOverAfterItsLastServerFails) {
  IsolateGatewayWithServer(cluster_, network_, GetStorage(0));
  ASSERT_FALSE(
      cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kRead, 0, kDiskSize}, 12s).ok());
  EXPECT_FALSE(HasReached("metadata.avoid_unreachable"));
  cluster_.SplitNetwork({&GetGateway(0), &GetStorage(0)});
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(ReadDisk(1));
}

class UnreachableServerTest : public MirrorScenario {
 protected:
  explicit UnreachableServerTest(size_t storage_count = 4)
      : MirrorScenario({.storage_count = storage_count}) {}

  void StartPartitionBehindSecondGateway() {
    ASSERT_OK(cluster_.CallAdmin(
        "create_disk", fmt::format("name: 'other' slot_count: 8 size_bytes: {}", kDiskSize)));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'other' gateway: 'gateway-1'"));
    ASSERT_OK(cluster_.RunRequest(GetGateway(1), "other", {RequestKind::kWrite, 0, kDiskSize}));
    for (const SimulatedNode* node : cluster_.ListNodes()) {
      if (node != left_ && node != &GetGateway(1))
        network_.Partition({left_->GetName()}, {node->GetName()});
    }
  }

  // Afterwards `left_` has its session in a tunnel through gateway-1, and no other link.
  void PartitionBehindSecondGateway() {
    ASSERT_NO_FATAL_FAILURE(StartPartitionBehindSecondGateway());
    simulation_.RunFor(2s);
    ASSERT_TRUE(HasReached("leader_link.tunnel"));
    ASSERT_OK(WriteDisk());
    ASSERT_TRUE(HasReached("metadata.avoid_unreachable"));
  }
};

TEST_F(UnreachableServerTest, ReturnThroughATunnelDoesNotDelayTheNextBypass) {
  ASSERT_NO_FATAL_FAILURE(StartPartitionBehindSecondGateway());
  for (int count = 0; count < 100; ++count) {
    ASSERT_OK(RunRequest(kWriteFirstBlock, 2s));
    simulation_.RunFor(50ms);
  }
  EXPECT_TRUE(HasReached("metadata.avoid_unreachable"));
}

TEST_F(UnreachableServerTest, SegmentIsRemirroredAfterTwoMinutes) {
  ASSERT_NO_FATAL_FAILURE(PartitionBehindSecondGateway());
  simulation_.RunFor(110s);
  EXPECT_EQ(CountReplicas("spare"), 1U);
  for (int second = 0; second < 20; ++second) {
    simulation_.RunFor(1s);
    ASSERT_OK(RunRequest(kWriteFirstBlock, 1s));
  }
  ASSERT_EQ(CountReplicas("current"), 2U);
  right_->Kill();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 1s));
  ASSERT_OK(ReadDisk());
  network_.Heal();
  right_->Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  ASSERT_OK(WaitForState(*left_, "current"));
}

TEST_F(UnreachableServerTest, SegmentIsRemirroredAtOnceIfTheOwnerReachesNoCurrentReplica) {
  ASSERT_NO_FATAL_FAILURE(PartitionBehindSecondGateway());
  right_->Kill();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 15s));
  ASSERT_OK(ReadDisk());
}

TEST_F(UnreachableServerTest, IsolatedGatewayCompletesNoWriteWithOneCopy) {
  IsolateGatewayWithServer(cluster_, network_, *left_);
  EXPECT_FALSE(RunRequest(kWriteFirstBlock, 20s).ok());
  network_.Heal();
  ASSERT_OK(WriteDisk());
  ASSERT_OK(cluster_.WaitUntilHealthy());
}

// The parameters are the milliseconds until the survivor fails, and whether it is killed or paused.
class RelayedServerTest : public UnreachableServerTest,
                          public testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(RelayedServerTest, ServerThatOnlyServersReachReplacesTheSurvivor) {
  const auto [delay_ms, is_killed] = GetParam();
  cluster_.BlockMetadataLinks(*left_);
  network_.Partition({left_->GetName()}, {"gateway-0", "gateway-1"});
  left_->Pause();
  ASSERT_OK(WriteDisk());
  left_->GetProcess().Resume();
  simulation_.RunFor(delay_ms * 1ms);
  is_killed ? right_->Kill() : right_->Pause();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 8s));
  ASSERT_OK(RunRequest({RequestKind::kRead, 0, kDiskSize}, 1s));
}

INSTANTIATE_TEST_SUITE_P(Failures, RelayedServerTest,
                         testing::Combine(testing::Values(0, 500, 4000, 90'000), testing::Bool()));

using ThirdServerTest = MirrorScenarioWithServers<3>;

TEST_F(ThirdServerTest, ServerWithoutAReplicaOrALeaderBecomesTheSpare) {
  for (const StorageNode& server : cluster_.GetStorageNodes()) {
    if (&server != left_ && &server != right_) cluster_.BlockMetadataLinks(server);
  }
  simulation_.RunFor(20s);
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  left_->Kill();
  ASSERT_OK(WriteDisk());
  EXPECT_EQ(CountReplicas("spare"), 1U);
}

class ManyUnreachableServersTest : public UnreachableServerTest {
 protected:
  ManyUnreachableServersTest() : UnreachableServerTest(/*storage_count=*/8) {}
};

// The gateway reports each spare only once it has joined, so the second joins under a seal.
TEST_F(ManyUnreachableServersTest, LastOfSuccessiveUnreachableSparesIsAWitness) {
  IsolateGatewayWithServer(cluster_, network_, *left_);
  ASSERT_FALSE(RunRequest(kWriteFirstBlock, 20s).ok());
  cluster_.SplitNetwork({&GetGateway(0), left_});
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(ReadDisk(1));
}

}  // namespace
}  // namespace petal
