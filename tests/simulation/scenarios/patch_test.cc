#include <gtest/gtest-spi.h>

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

constexpr uint64_t kPatchSize = 512;
constexpr DiskRequest kSectorWrite{RequestKind::kWrite, kPatchSize, kPatchSize};
constexpr DiskRequest kMisalignedWrite{RequestKind::kWrite, kPatchSize, 3 * kBlockSize};
constexpr DiskRequest kOtherBlockWrite{RequestKind::kWrite, 8 * kBlockSize};

class PatchTest : public MirrorScenarioWithServers<3> {
 protected:
  static SimulatedDrive& GetDrive(const StorageNode& node) { return *node.GetDrives().front(); }

  // Returns with kSectorWrite durable on left_ alone, and left_ stopped.
  void PatchLeftReplicaAndKillIt() {
    ASSERT_OK(WriteToOneReplica(*left_, *right_, kSectorWrite));
    left_->Kill();
    network_.Heal();
    ASSERT_OK(WaitForState(*left_, "offline"));
  }
};

TEST_F(PatchTest, SectorWriteTransfersNoWholeBlock) {
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  const uint64_t start_bytes = network_.GetCounters().sent_bytes;
  ASSERT_OK(RunRequest(kSectorWrite));
  EXPECT_LT(network_.GetCounters().sent_bytes - start_bytes, kBlockSize);
  ASSERT_OK(ReadEachCopy());
}

TEST_F(PatchTest, MisalignedWriteTakesOneRoundTrip) {
  for (const StorageNode* node : {left_, right_})
    network_.SetLinkLatency(GetGateway(0).GetName(), node->GetName(), 5ms);
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_OK(RunRequest(kMisalignedWrite, 9ms));
  ASSERT_OK(ReadEachCopy());
}

TEST_F(PatchTest, BaseBlockInASnapshotStaysUnchanged) {
  ASSERT_OK(CreateSnapshot("before"));
  ASSERT_OK(RunRequest(kMisalignedWrite));
  EXPECT_TRUE(HasReached("storage.apply_patch"));
  ASSERT_OK(ReadEachCopy(0, "disk@before"));
  ASSERT_OK(ReadEachCopy());
}

TEST_F(PatchTest, ReadThatIsMergedWithAPartialWriteGetsTheWholeBlock) {
  for (int count = 0; count < 2; ++count) GetGateway(0).SubmitRequest("disk", kSectorWrite);
  ASSERT_OK(RunRequest(kReadFirstBlock));
  EXPECT_TRUE(HasReached("client.forward_to_read"));
}

TEST_F(PatchTest, ResentPatchLeavesEqualReplicas) {
  ASSERT_OK(WriteToOneReplica(*left_, *right_, kMisalignedWrite));
  network_.ResetConnections(GetGateway(0).GetName());
  network_.Heal();
  ASSERT_OK(ReadDisk());
  EXPECT_EQ(GetCoverageCounts()["storage.apply_patch"], 4U);
  ASSERT_OK(ReadEachCopy());
}

TEST_F(PatchTest, TakeoverReplaysThePatchedBlock) {
  ASSERT_OK(WriteToOneReplica(*left_, *right_, kSectorWrite));
  CrashOwner();
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(ReadEachCopy(1));
  EXPECT_TRUE(HasReached("repair.replay_tail"));
}

TEST_F(PatchTest, SuccessorProcessResendsThePatch) {
  // The predecessor's connection closes while right_ reads the base blocks.
  DriveOptions& options = GetDrive(*right_).GetOptions();
  options.min_latency = options.max_latency = 30ms;
  GetGateway(0).SubmitRequest("disk", kMisalignedWrite);
  GetGateway(0).StartHandover();
  ASSERT_OK(cluster_.WaitForMark("handover.issued_write"));
  options = {};
  ASSERT_OK(ReadDisk());
  ASSERT_OK(ReadEachCopy());
}

TEST_F(PatchTest, SpareGetsTheWholeBlock) {
  ASSERT_OK(WriteToOneReplica(*left_, *right_, kSectorWrite));
  ASSERT_OK(TakeOffline(*right_));
  network_.Heal();
  ASSERT_OK(ReadDisk());
  EXPECT_TRUE(HasReached("client.convert_patch"));
  // Only the spare can now supply the block.
  left_->Kill();
  right_->Start();
  ASSERT_OK(ReadDisk());
}

TEST_F(PatchTest, ReplicaWithDamagedBaseGetsTheWholeBlock) {
  CorruptFirstBlock(*right_);
  ASSERT_OK(RunRequest(kMisalignedWrite, 20ms));
  EXPECT_TRUE(HasReached("client.convert_patch"));
  ASSERT_OK(ReadEachCopy());
}

TEST_F(PatchTest, SlowReadErrorDoesNotDelayTheWrite) {
  DriveOptions& options = GetDrive(*right_).GetOptions();
  options.read_error_probability = 1;
  options.added_error_latency = 2s;
  ASSERT_OK(RunRequest(kSectorWrite, 200ms));
  EXPECT_TRUE(HasReached("storage.base_read_timeout"));
  options = {};
  ASSERT_OK(ReadEachCopy());
}

TEST_F(PatchTest, PatchOfLostBlockFailsAndLaterWritesContinue) {
  cluster_.GetHistory().AllowError(StatusCode::kDataLoss);
  CorruptFirstBlock(*left_);
  CorruptFirstBlock(*right_);
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Kill();
  EXPECT_EQ(RunRequest(kSectorWrite, 1s).code(), StatusCode::kDataLoss);
  EXPECT_TRUE(HasReached("client.drop_patch"));
  ASSERT_OK(RunRequest(kOtherBlockWrite, 20ms));
  EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDataLoss);
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  ASSERT_OK(ReadEachCopy());
}

TEST_F(PatchTest, RefusedPatchIsNotAppliedAfterATransientReadError) {
  cluster_.GetHistory().AllowError(StatusCode::kDataLoss);
  network_.SetLinkLatency(GetGateway(0).GetName(), right_->GetName(), 10ms);
  for (Duration error_time = 1ms; error_time < 60ms; error_time += 8ms) {
    for (const StorageNode* node : {left_, right_})
      GetDrive(*node).GetOptions().read_error_probability = 1;
    GetGateway(0).SubmitRequest("disk", kSectorWrite);
    simulation_.RunFor(error_time);
    GetDrive(*left_).GetOptions() = {};
    simulation_.RunFor(100ms);
    GetDrive(*right_).GetOptions() = {};
    ASSERT_OK(ReadEachCopy());
    for (StorageNode& node : cluster_.GetStorageNodes()) node.Start();
    ASSERT_OK(cluster_.WaitUntilHealthy());
    simulation_.RunFor(10s);  // The segment accepts patches again.
  }
  EXPECT_TRUE(HasReached("client.drop_patch"));
}

TEST_F(PatchTest, PatchFailsIfItsResultAndTheOtherBaseAreDamaged) {
  cluster_.GetHistory().AllowError(StatusCode::kDataLoss);
  CorruptFirstBlock(*right_);
  ASSERT_OK(WriteToOneReplica(*left_, *right_, kSectorWrite));
  DriveBlock base;
  FillWritePattern(1, 0, base);
  for (const auto& [index, block] : GetDrive(*left_).CopyImage()) {
    if (std::equal(base.begin(), base.begin() + kPatchSize, block->begin()))
      GetDrive(*left_).FlipBit(index * kBlockSize);
  }
  network_.Heal();
  ASSERT_OK(RunRequest(kOtherBlockWrite));
  EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDataLoss);
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_OK(ReadEachCopy());
}

TEST_F(PatchTest, AbsentReplicaKeepsTheLastIntactCopyThatItHasPatched) {
  CorruptFirstBlock(*right_);
  ASSERT_NO_FATAL_FAILURE(PatchLeftReplicaAndKillIt());
  simulation_.RunFor(10s);
  ASSERT_OK(ReadEachCopy());
  EXPECT_TRUE(GetGateway(0).ListPendingRequests().empty());
}

TEST_F(PatchTest, KnownBugOtherWritesWaitForTheLastIntactCopy) {
  CorruptFirstBlock(*right_);
  ASSERT_NO_FATAL_FAILURE(PatchLeftReplicaAndKillIt());
  const bool is_served = RunRequest(kOtherBlockWrite, 5s).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_served), "is_served");
  ASSERT_OK(ReadEachCopy());
}

// The parameter is whether the server with the damaged copy restarts together with the gateway.
class AbandonedPatchTest : public PatchTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    PatchTest::SetUp();
    CorruptFirstBlock(*right_);
    ASSERT_NO_FATAL_FAILURE(PatchLeftReplicaAndKillIt());
    simulation_.RunFor(1s);
    GetGateway(0).Kill();
    if (GetParam()) right_->Kill();
    right_->Start();
    GetGateway(0).Start();
    simulation_.RunFor(10s);
  }
};

TEST_P(AbandonedPatchTest, GatewayRestartKeepsTheLastIntactCopy) { ASSERT_OK(ReadEachCopy()); }

TEST_P(AbandonedPatchTest, OperatorCanGiveUpTheLastIntactCopy) {
  cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'").IgnoreError();
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk' is_gateway_stopped: true"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_OK(ReadDisk());
}

INSTANTIATE_TEST_SUITE_P(Restarts, AbandonedPatchTest, testing::Bool());

class PatchDuringUpgradeTest : public MirrorScenario {
 protected:
  PatchDuringUpgradeTest() : MirrorScenario({.cluster = {.max_feature_level = kMinFeatureLevel}}) {}
};

TEST_F(PatchDuringUpgradeTest, GatewaySendsWholeBlocks) {
  ASSERT_OK(RunRequest(kMisalignedWrite));
  EXPECT_FALSE(HasReached("storage.apply_patch"));
  ASSERT_OK(ReadDisk());
}

}  // namespace
}  // namespace petal
