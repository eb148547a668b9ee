// A node that reaches no metadata server keeps its session through a tunnel.

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class TunnelTest : public MirrorScenario {
 protected:
  static constexpr DiskRequest kReadDisk{RequestKind::kRead, 0, kDiskSize};

  explicit TunnelTest(size_t storage_count = 4)
      : MirrorScenario({.storage_count = storage_count}) {}

  void PartitionFromAllServers(const StorageNode& node) {
    cluster_.BlockMetadataLinks(node);
    for (const StorageNode& peer : cluster_.GetStorageNodes())
      network_.Partition({node.GetName()}, {peer.GetName()});
  }

  Status RunOnSecondGateway(const DiskRequest& request, Duration timeout) {
    return cluster_.RunRequest(GetGateway(1), "disk", request, timeout);
  }
};

TEST_F(TunnelTest, PartitionBypassesNothingAndItsEndRestoresTheDirectPath) {
  PartitionFromAllServers(*left_);
  ASSERT_OK(cluster_.WaitForMark("leader_link.tunnel", 900ms));
  simulation_.RunFor(1min);
  EXPECT_EQ(cluster_.CallAdmin("get_status").value().status().health(), "ok");
  network_.Heal();
  ASSERT_OK(cluster_.WaitForMark("leader_link.leave_relay", 21s));
  simulation_.RunFor(5s);
  EXPECT_EQ(GetCoverageCounts()["leader_link.tunnel"], 1U);
  EXPECT_FALSE(HasReached("metadata.planned_bypass"));
}

TEST_F(TunnelTest, PausedLeaderGetsNoTunnel) {
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Pause();
  simulation_.RunFor(1500ms);
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  cluster_.FindLeader()->PowerOff();
  simulation_.RunFor(10s);
  EXPECT_FALSE(HasReached("channel.tunnel"));
}

TEST_F(TunnelTest, KillBesideThePartitionStallsForAtMost30Ms) {
  PartitionFromAllServers(*left_);
  simulation_.RunFor(1s);
  right_->Kill();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 30ms));
}

TEST_F(TunnelTest, SilenceBesideThePartitionStallsForAtMost60Ms) {
  PartitionFromAllServers(*left_);
  simulation_.RunFor(1s);
  right_->PowerOff();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 60ms));
}

TEST_F(TunnelTest, PartitionedGatewayBypassesASilentServerWithin60Ms) {
  cluster_.BlockMetadataLinks(GetGateway(0));
  right_->Pause();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 1500ms));
  right_->Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  simulation_.RunFor(40s);
  right_->PowerOff();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 60ms));
}

TEST_F(TunnelTest, SurvivorThatRestartsBehindThePartitionServes) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(WriteDisk());
  PartitionFromAllServers(*left_);
  left_->PowerOff();
  left_->Start();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 1500ms));
  ASSERT_OK(ReadDisk());
}

TEST_F(TunnelTest, BypassedServerThatRestartedBehindThePartitionReplacesTheSurvivor) {
  ASSERT_OK(TakeOffline(*left_));
  ASSERT_OK(WriteDisk());
  simulation_.RunFor(5s);
  PartitionFromAllServers(*left_);
  left_->Start();
  simulation_.RunFor(30s);
  right_->PowerOff();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 3s));
  ASSERT_OK(ReadDisk());
}

TEST_F(TunnelTest, BypassedServerMergesDuringAChangeOfOwner) {
  ASSERT_OK(TakeOffline(*left_));
  ASSERT_OK(WriteDisk());
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  CrashOwner();
  right_->PowerOff();
  PartitionFromAllServers(*left_);
  left_->Start();
  // The lease wait, two timeouts for the dead owner, and 1 s on the direct path to the spare.
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' force: true", 6s));
  ASSERT_OK(RunOnSecondGateway(kReadDisk, 1s));
  EXPECT_TRUE(HasReached("repair.merge"));
}

TEST_F(TunnelTest, SnapshotWithoutOwnerIsReadAfterTheOtherDeviceHangs) {
  ASSERT_OK(CreateSnapshot("first"));
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  // No gateway has a connection on which it could carry a tunnel.
  GetGateway(0).Kill();
  GetGateway(0).Start();
  cluster_.BlockMetadataLinks(*left_);
  simulation_.RunFor(20s);
  ASSERT_EQ(GetState(*left_), "offline");
  right_->GetDrives().front()->SetHung(true);
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk@first", kReadDisk, 3s));
}

TEST_F(TunnelTest, TunnelsChainThroughAPartitionedGatewayAndFollowANewLeader) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(WriteDisk());
  PartitionFromAllServers(*left_);
  cluster_.BlockMetadataLinks(GetGateway(0));
  simulation_.RunFor(5s);
  cluster_.FindLeader()->PowerOff();
  left_->Kill();
  left_->Start();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 3s));
}

TEST_F(TunnelTest, TunnelsChainAfterTheFirstProxyHasLeftItsRelay) {
  const std::string leader = cluster_.FindLeader()->GetName();
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    network_.BlockLink(node.GetName(), leader);
    network_.BlockTunnels(node.GetName());
    simulation_.RunFor(10s);
  }
  // The tunnel proxy is one of the other servers.
  for (const StorageNode* home : {left_, right_})
    network_.SetLinkLatency(home->GetName(), "gateway-0", 2ms);
  cluster_.BlockMetadataLinks(GetGateway(0));
  ASSERT_OK(cluster_.WaitForMark("leader_link.tunnel"));
  // The servers return to the direct path, while the gateway's tunnel still leads to the relay.
  network_.Heal();
  cluster_.BlockMetadataLinks(GetGateway(0));
  simulation_.RunFor(1min);
  ASSERT_EQ(GetCoverageCounts()["leader_link.leave_relay"], cluster_.GetStorageNodes().size());
  ASSERT_EQ(GetCoverageCounts()["leader_link.tunnel"], 1U);
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(WriteDisk());
  PartitionFromAllServers(*left_);
  left_->PowerOff();
  left_->Start();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 1500ms));
  EXPECT_EQ(GetCoverageCounts()["leader_link.tunnel"], 2U);
}

TEST_F(TunnelTest, GatewayThatRestartsBehindThePartitionServes) {
  cluster_.BlockMetadataLinks(GetGateway(0));
  GetGateway(0).Kill();
  GetGateway(0).Start();
  ASSERT_TRUE(simulation_.RunUntil([&] { return !GetGateway(0).ListDisks().empty(); }, 2s));
  ASSERT_OK(WriteDisk());
}

TEST_F(TunnelTest, PartitionedOwnerReleasesASharedDisk) {
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  cluster_.BlockMetadataLinks(GetGateway(0));
  ASSERT_OK(RunOnSecondGateway(kWriteFirstBlock, 1s));
  ASSERT_OK(RunRequest(kReadFirstBlock, 30ms));
}

TEST_F(TunnelTest, GatewayFindsAProxyOutsideTheRingsOfItsDisks) {
  PartitionFromAllServers(*left_);
  cluster_.BlockMetadataLinks(GetGateway(0));
  right_->PowerOff();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 3s));
}

TEST_F(TunnelTest, ForcedAttachToAPartitionedGatewayWaitsForItsTunnel) {
  cluster_.BlockMetadataLinks(GetGateway(1));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' force: true", 5s));
  ASSERT_OK(RunOnSecondGateway(kWriteFirstBlock, 100ms));
}

TEST_F(TunnelTest, ForcedAttachToAGatewayWithoutAnyPathLeavesTheOwnerServing) {
  cluster_.PartitionFromMetadata(GetGateway(1));
  EXPECT_FALSE(
      cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' force: true", 10s).ok());
  ASSERT_OK(RunRequest(kWriteFirstBlock, 30ms));
}

TEST_F(TunnelTest, PartitionedServerGetsTheViewKeyOfARevocation) {
  cluster_.BlockMetadataLinks(*left_);
  simulation_.RunFor(5s);
  ASSERT_OK(cluster_.CallAdmin("revoke_credentials", "serials: 123456"));
  right_->Kill();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 1s));
  ASSERT_OK(ReadDisk());
}

TEST_F(TunnelTest, ReturnedServerMergesFromASpareThatOnlyTheGatewayReaches) {
  ASSERT_OK(TakeOffline(*left_));
  ASSERT_OK(WriteDisk());
  const StorageNode* spare = FindReplica("spare");
  ASSERT_NE(spare, nullptr);
  right_->Kill();
  PartitionFromAllServers(*spare);
  left_->Start();
  ASSERT_OK(RunRequest(kReadDisk, 5s));
  EXPECT_TRUE(HasReached("repair.merge"));
}

TEST_F(TunnelTest, MergeTriesSilentPathsInParallel) {
  ASSERT_OK(TakeOffline(*left_));
  ASSERT_OK(WriteDisk());
  const StorageNode* spare = FindReplica("spare");
  ASSERT_NE(spare, nullptr);
  PartitionFromAllServers(*spare);
  simulation_.RunFor(5s);
  right_->Kill();
  left_->Start();
  ASSERT_OK(RunRequest(kReadDisk, 500ms));
}

TEST_F(TunnelTest, PartitionedServerFreesTheSpaceOfADeletedDisk) {
  PartitionFromAllServers(*left_);
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_FALSE(left_->GetStores().front()->ListReplicas().empty());
  ASSERT_OK(cluster_.CallAdmin("delete_disk", "name: 'disk'"));
  EXPECT_TRUE(simulation_.RunUntil(
      [&] { return left_->GetStores().front()->ListReplicas().empty(); }, 10s));
}

TEST_F(TunnelTest, SurvivorThatRestartsBehindARelayServes) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(WriteDisk());
  cluster_.BlockMetadataLinks(*left_);
  network_.Partition({"gateway-0", "gateway-1"}, {left_->GetName()});
  left_->PowerOff();
  left_->Start();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 5s));
  ASSERT_OK(ReadDisk());
}

class TwoServerTunnelTest : public TunnelTest {
 protected:
  TwoServerTunnelTest() : TunnelTest(/*storage_count=*/2) {}
};

TEST_F(TwoServerTunnelTest, ServerThatRestartsBehindThePartitionTakesTheSecondCopies) {
  ASSERT_OK(TakeOffline(*left_));
  ASSERT_OK(WriteDisk());
  simulation_.RunFor(5s);
  PartitionFromAllServers(*left_);
  left_->Start();
  ASSERT_OK(cluster_.WaitUntilHealthy(6s));
  right_->Kill();
  ASSERT_OK(ReadDisk());
}

}  // namespace
}  // namespace petal
