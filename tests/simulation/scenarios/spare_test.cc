#include <gtest/gtest-spi.h>

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

using SpareTest = MirrorScenarioWithServers<4>;

TEST_F(SpareTest, SecondSpareDoesNotCoverTheWritesOfTheFirst) {
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  StorageNode* first_spare = FindReplica("spare");
  first_spare->Kill();
  ASSERT_OK(RunRequest({RequestKind::kWrite, kBlockSize}));
  ASSERT_NE(FindReplica("spare"), nullptr);
  ASSERT_NE(FindReplica("spare"), first_spare);
  left_->PowerOff();
  ASSERT_OK(cluster_.WaitForMark("metadata.silent_failure"));
  right_->Start();
  EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDeadlineExceeded);
  ASSERT_OK(ReadEachCopy());
}

TEST_F(SpareTest, InterruptedMergeLeavesNoDataOfAnUnacknowledgedWrite) {
  ASSERT_OK(WriteToOneReplica(*right_, *left_, {RequestKind::kWrite, 2 * kStripeSize}));
  right_->Kill();
  simulation_.RunFor(50ms);
  StorageNode& spare = *FindReplica("spare");
  // This write exceeds the network's window, so when both are sent again it arrives much later.
  ASSERT_OK(WriteToOneReplica(spare, *left_, {RequestKind::kWrite, 0, kStripeSize}));
  left_->Kill();
  network_.Heal();
  simulation_.RunFor(1s);
  // Without the owner's watermark, the merge cannot be deferred.
  cluster_.PartitionFromMetadata(GetGateway(0));
  // The replay of the spare's last write fails on the direct path, and a relayed merge follows.
  network_.RefuseConnections(spare.GetName(), right_->GetName());
  right_->Start();
  ASSERT_OK(cluster_.WaitForMark("repair.merge"));
  simulation_.RunFor(30ms);
  spare.Kill();
  ASSERT_FALSE(GetProgress(*right_).IsComplete());

  network_.Heal();
  // The only intact copy of this block must survive the full copy that follows.
  CorruptBlock(*left_, /*write=*/1, /*offset=*/4 * kStripeSize);
  left_->Start();
  ASSERT_TRUE(simulation_.RunUntil([&] { return GetProgress(*right_).join_epoch != 0; }, 30s));
  CrashOwner();
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(ReadEachCopy(1));
  EXPECT_TRUE(HasReached("storage.discard_merge"));
}

TEST_F(SpareTest, WriteThatTheSurvivorHasAcknowledgedWaitsOnlyForTheSpare) {
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  ASSERT_OK(WriteToOneReplica(*left_, *right_));
  // This write to the other segment keeps the survivor's next commit from ending.
  left_->GetDrives().front()->SetHung(true);
  ASSERT_FALSE(RunRequest({RequestKind::kWrite, kStripeSize}, 1ms).ok());
  ASSERT_EQ(GetGateway(0).ListPendingRequests().size(), 2);
  right_->Kill();
  simulation_.RunFor(500ms);
  EXPECT_EQ(GetGateway(0).ListPendingRequests().size(), 1);
  left_->GetDrives().front()->SetHung(false);
  network_.Heal();
  ASSERT_OK(ReadEachCopy());
}

using OnlySpareTest = MirrorScenarioWithServers<3>;

TEST_F(OnlySpareTest, WriteWaitsForASpareThatTheLeaderIsProbing) {
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  StorageNode& spare = *std::ranges::find_if(
      cluster_.GetStorageNodes(),
      [&](const StorageNode& node) { return &node != left_ && &node != right_; });
  spare.Pause();
  network_.ResetConnections(spare.GetName());
  simulation_.RunFor(5ms);
  right_->Kill();
  EXPECT_EQ(RunRequest(kWriteFirstBlock, 50ms).code(), StatusCode::kDeadlineExceeded);
  spare.Start();
  ASSERT_OK(ReadDisk());
}

TEST_F(OnlySpareTest, ServerThatWasSilentUntilItsExpulsionDelaysNoFailover) {
  StorageNode& third = *std::ranges::find_if(
      cluster_.GetStorageNodes(), [&](const StorageNode& node) { return GetState(node).empty(); });
  third.PowerOff();
  simulation_.RunFor(11min);
  right_->Kill();
  ASSERT_OK(RunRequest(kWriteFirstBlock, 75ms));
}

TEST_F(OnlySpareTest, RestartOfAnIdleGatewayStartsNoCopy) {
  GetGateway(0).SetProvesExits(true);
  ASSERT_OK(WriteDisk());
  simulation_.RunFor(70s);
  ASSERT_OK(TakeOffline(*right_));
  simulation_.RunFor(5s);
  GetGateway(0).Kill();
  GetGateway(0).Start();
  simulation_.RunFor(70s);
  EXPECT_EQ(CountReplicas("spare"), 1);
}

// Three of the ring's four servers fail together, and the fifth server needs a tunnel. The
// parameter is whether they are killed or lose power.
class TunnelledSpareTest : public Scenario, public ::testing::WithParamInterface<bool> {
 protected:
  TunnelledSpareTest() : Scenario({.storage_count = 5}) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(Scenario::SetUp());
    for (StorageNode& node : cluster_.GetStorageNodes()) {
      const BlockStore& store = *node.GetStores().front();
      if (store.ListReplicas().empty()) spare_ = &node;
      if (store.GetUsedBytes({.disk = 1, .index = 0}) != 0) survivor_ = &node;
    }
    ASSERT_NE(spare_, nullptr);
    // Gateways may have contacted it while the cluster started.
    network_.ResetConnections(spare_->GetName());
    ASSERT_OK(cluster_.WaitUntilHealthy());
    cluster_.BlockMetadataLinks(*spare_);
    simulation_.RunFor(20s);
  }

  void FailOtherServers() {
    for (StorageNode& node : cluster_.GetStorageNodes()) {
      if (&node != spare_ && &node != survivor_) GetParam() ? node.Kill() : node.PowerOff();
    }
  }

  // Repeats the partition, with the other storage servers on the leader's side.
  void ExpelSilentSpare() {
    network_.Heal();
    ASSERT_OK(cluster_.WaitUntilHealthy());
    cluster_.BlockMetadataLinks(*spare_);
    for (const StorageNode& node : cluster_.GetStorageNodes()) {
      if (&node != spare_) network_.Partition({spare_->GetName()}, {node.GetName()});
    }
    ASSERT_OK(cluster_.WaitForMark("metadata.expel", 1h));
    simulation_.RunFor(5s);
  }

  // An idle gateway could carry the tunnel too.
  void SetSpareLatency(Duration latency) {
    for (const GatewayNode& gateway : cluster_.GetGatewayNodes()) {
      network_.SetLinkLatency(spare_->GetName(), gateway.GetName(), latency);
    }
  }

  Status WriteFirstBlock(Duration timeout) {
    return cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kWrite}, timeout);
  }

  StorageNode* spare_ = nullptr;
  StorageNode* survivor_ = nullptr;
};

TEST_P(TunnelledSpareTest, WriteWaitsForTheTunnel) {
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  FailOtherServers();
  ASSERT_OK(WriteFirstBlock(6s));
}

TEST_P(TunnelledSpareTest, FirstWriteOfAnIdleDiskHasTwoCopies) {
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  simulation_.RunFor(70s);
  FailOtherServers();
  simulation_.RunFor(8s);
  ASSERT_OK(WriteFirstBlock(6s));
}

TEST_P(TunnelledSpareTest, FirstWriteAfterAnAttachHasTwoCopies) {
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  FailOtherServers();
  simulation_.RunFor(20s);
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(WriteFirstBlock(6s));
}

TEST_P(TunnelledSpareTest, WriteContinuesIfNoTunnelOpens) {
  network_.Partition({spare_->GetName()}, {"gateway-0", "gateway-1"});
  FailOtherServers();
  ASSERT_OK(WriteFirstBlock(6s));
}

TEST_P(TunnelledSpareTest, WriteWaitsForALateTunnel) {
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  network_.BlockTunnels(spare_->GetName());
  FailOtherServers();
  WriteFirstBlock(20s).IgnoreError();
  network_.Heal();
  cluster_.BlockMetadataLinks(*spare_);
  ASSERT_OK(WriteFirstBlock(6s));
}

TEST_P(TunnelledSpareTest, TunnelOpensOnALinkWithHighLatency) {
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  SetSpareLatency(200ms);
  FailOtherServers();
  ASSERT_OK(WriteFirstBlock(20s));
}

TEST_P(TunnelledSpareTest, WriteContinuesIfTheAwaitedServerFails) {
  network_.BlockTunnels(spare_->GetName());
  FailOtherServers();
  WriteFirstBlock(10s).IgnoreError();
  GetParam() ? spare_->Kill() : spare_->PowerOff();
  ASSERT_OK(WriteFirstBlock(6s));
}

TEST_P(TunnelledSpareTest, WriteWaitsForAServerThatWasSilentUntilItsExpulsion) {
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  ASSERT_NO_FATAL_FAILURE(ExpelSilentSpare());
  FailOtherServers();
  ASSERT_OK(WriteFirstBlock(10s));
}

TEST_P(TunnelledSpareTest, SlowExpelledServerBecomesTheSpare) {
  ASSERT_NO_FATAL_FAILURE(ExpelSilentSpare());
  SetSpareLatency(200ms);
  FailOtherServers();
  ASSERT_OK(WriteFirstBlock(20s));
  EXPECT_FALSE(spare_->GetStores().front()->ListReplicas().empty());
  // Its round trip exceeds the leader's usual timeout.
  GetCoverageCounts().clear();
  for (int count = 0; count < 20; ++count) ASSERT_OK(WriteFirstBlock(2s));
  EXPECT_FALSE(HasReached("metadata.silent_failure"));
}

TEST_P(TunnelledSpareTest, ServerThatStartedInItsPartitionBecomesTheSpare) {
  network_.Heal();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  spare_->Kill();
  simulation_.RunFor(1s);
  cluster_.BlockMetadataLinks(*spare_);
  spare_->Start();
  simulation_.RunFor(20s);
  FailOtherServers();
  ASSERT_OK(WriteFirstBlock(20s));
  EXPECT_FALSE(spare_->GetStores().front()->ListReplicas().empty());
}

TEST_P(TunnelledSpareTest, ReadContinuesIfTheTunnelFails) {
  network_.BlockTunnels(spare_->GetName());
  FailOtherServers();
  simulation_.RunFor(10s);
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kRead}));
}

TEST_P(TunnelledSpareTest, TunnelOpensThroughARelayBesideASlowLink) {
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  SetSpareLatency(300ms);
  FailOtherServers();
  ASSERT_OK(WriteFirstBlock(20s));
}

TEST_P(TunnelledSpareTest, TunnelOpensOnASlowLink) {
  network_.Partition({spare_->GetName()}, {survivor_->GetName()});
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  SetSpareLatency(300ms);
  FailOtherServers();
  ASSERT_OK(WriteFirstBlock(20s));
}

INSTANTIATE_TEST_SUITE_P(Failures, TunnelledSpareTest, ::testing::Bool());

using IsolatedSpareTest = MirrorScenarioWithServers<3>;

TEST_F(IsolatedSpareTest, ServerThatNeedsARelayBecomesTheSpare) {
  const StorageNode& spare = *std::ranges::find_if(
      cluster_.GetStorageNodes(),
      [&](const StorageNode& node) { return &node != left_ && &node != right_; });
  cluster_.BlockMetadataLinks(spare);
  network_.Partition({spare.GetName()}, {"gateway-0", "gateway-1"});
  simulation_.RunFor(20s);
  right_->Kill();
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  EXPECT_FALSE(spare.GetStores().front()->ListReplicas().empty());
}

TEST_F(IsolatedSpareTest, OnlySpareStaysWithoutATunnel) {
  cluster_.GetDurabilityChecker().SetRequiredCopyCount(2);
  right_->Kill();
  ASSERT_OK(WriteDisk());
  for (const StorageNode& node : cluster_.GetStorageNodes()) {
    if (&node != left_) cluster_.PartitionFromMetadata(node);
  }
  for (int count = 0; count < 30; ++count) {
    simulation_.RunFor(1s);
    ASSERT_OK(RunRequest(kWriteFirstBlock, 1s));
  }
}

// One rack of three is down, so re-mirroring is held.
class HeldSpareTest : public Scenario {
 protected:
  HeldSpareTest() : Scenario({.storage_count = 9, .rack_count = 3}, /*slot_count=*/8) {}

  void FailRack() {
    for (const size_t index : {0, 3, 6}) GetStorage(index).Kill();
    simulation_.RunFor(5s);
  }

  size_t CountSpares() {
    const pb::AdminResponse response = cluster_.CallAdmin("show_disk", "name: 'disk'").value();
    size_t count = 0;
    for (const pb::SegmentInfo& segment : response.disks(0).segments()) {
      count += std::ranges::count(segment.replicas(), "spare", &pb::ReplicaInfo::state);
    }
    return count;
  }

  // The earlier fetches of the spares are `tail_block_count` single blocks.
  void ExpectCopiesOnlyAfterTheHold(uint64_t tail_block_count = 0) {
    const size_t spare_count = CountSpares();
    ASSERT_GT(spare_count, 0);
    simulation_.RunFor(70s);
    cluster_.FindLeader()->Kill();
    simulation_.RunFor(10s);
    EXPECT_EQ(CountSpares(), spare_count);
    EXPECT_EQ(GetCoverageCounts()["repair.fetch"], tail_block_count);
    EXPECT_EQ(cluster_.CallAdmin("get_status")->status().repair_bytes_total(),
              tail_block_count * kBlockSize);
    GetStorage(0).Start();
    simulation_.RunFor(10s);
    EXPECT_EQ(CountSpares(), 0);
  }
};

TEST_F(HeldSpareTest, SpareOfAnAttachCopiesOnlyAfterTheHold) {
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  FailRack();
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(WriteDisk());
  ExpectCopiesOnlyAfterTheHold();
}

TEST_F(HeldSpareTest, SpareOfALostOwnerCopiesOnlyAfterTheHold) {
  // Otherwise a replay of the first write would complete the spares.
  ASSERT_OK(WriteDisk());
  // The tail of each segment is then one block.
  for (uint64_t offset = 0; offset < kDiskSize; offset += kStripeSize)
    ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kWrite, offset}));
  GetGateway(0).PowerOff();
  FailRack();
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(WriteDisk(1));
  ExpectCopiesOnlyAfterTheHold(/*tail_block_count=*/CountSpares());
}

class ShortChangeLogTest : public MirrorScenario {
 protected:
  ShortChangeLogTest()
      : MirrorScenario(
            {.storage_count = 3, .storage = {.max_change_count = 4, .repair_batch_records = 1}}) {}
};

TEST_F(ShortChangeLogTest, SpareCoversAfterItsChangeLogOverflowed) {
  ASSERT_OK(TakeOffline(*right_));
  for (uint64_t block = 0; block < 20; ++block) {
    const RequestKind kind = block % 3 == 0 ? RequestKind::kWriteZeroes : RequestKind::kWrite;
    ASSERT_OK(RunRequest({kind, block * kBlockSize}));
  }
  simulation_.RunFor(6s);
  const ReplicaProgress spare_progress = GetProgress(*FindReplica("spare"));
  ASSERT_GT(spare_progress.horizon, spare_progress.run_start);
  left_->Kill();
  right_->Start();
  ASSERT_OK(ReadDisk());
  EXPECT_TRUE(HasReached("repair.merge"));
}

TEST_F(ShortChangeLogTest, SpareCoversAfterItTrimmedTheGenerationOfTheBypass) {
  // This write is in flight at the bypass, so right_ stops above the start of the spare's run.
  ASSERT_OK(WriteToOneReplica(*right_, *left_));
  right_->Kill();
  network_.Heal();
  ASSERT_OK(RunRequest({RequestKind::kWrite, kBlockSize}));
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
  for (uint64_t block = 2; block < 20; ++block) {
    ASSERT_OK(RunRequest({RequestKind::kWrite, block * kBlockSize}));
  }
  simulation_.RunFor(6s);
  const ReplicaProgress spare_progress = GetProgress(*FindReplica("spare"));
  ASSERT_GT(spare_progress.horizon.generation, spare_progress.run_start.generation);
  left_->Kill();
  right_->Start();
  ASSERT_OK(ReadDisk());
  EXPECT_TRUE(HasReached("repair.merge"));
}

TEST_F(ShortChangeLogTest, TrimmedGenerationExcludesAnAbandonedWrite) {
  ASSERT_OK(WriteToOneReplica(*right_, *left_));
  const Version first_write = GetProgress(*right_).last;
  // This write exceeds the network's window, so the owner crashes before the spare receives it.
  ASSERT_OK(
      WriteToOneReplica(*right_, *left_, {RequestKind::kWrite, 2 * kStripeSize, kStripeSize}));
  const StorageNode& spare = *std::ranges::find_if(
      cluster_.GetStorageNodes(),
      [&](const StorageNode& node) { return &node != left_ && &node != right_; });
  right_->Kill();
  ASSERT_TRUE(simulation_.RunUntil([&] { return GetProgress(spare).last == first_write; }, 5s));
  CrashOwner();
  ASSERT_OK(ForceTakeover());
  // The spare's copy then does not reach the blocks of the abandoned write.
  network_.SetLinkLatency(spare.GetName(), left_->GetName(), 200ms);
  for (uint64_t block = 0; block < 20; ++block) {
    ASSERT_OK(
        cluster_.RunRequest(GetGateway(1), "disk", {RequestKind::kWrite, block * kBlockSize}));
  }
  ASSERT_OK(ReadDisk(1));
  simulation_.RunFor(6s);
  ASSERT_GT(GetProgress(spare).horizon.generation, first_write.generation);
  left_->Kill();
  right_->Start();
  ASSERT_OK(cluster_.RunRequest(GetGateway(1), "disk", {RequestKind::kRead, 0, kStripeSize}));
  EXPECT_EQ(ReadDisk(1).code(), StatusCode::kDeadlineExceeded);
  ASSERT_OK(ReadEachCopy(1));
}

}  // namespace
}  // namespace petal
