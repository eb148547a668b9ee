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
  EXPECT_EQ(RunRequest(kSectorWrite, 1s).code(), StatusCode::kDataLoss);
  EXPECT_TRUE(HasReached("client.drop_patch"));
  ASSERT_OK(RunRequest(kOtherBlockWrite, 20ms));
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

TEST_F(PatchTest, GatewayRestartEndsTheWaitForALostReplica) {
  cluster_.GetHistory().AllowError(StatusCode::kDataLoss);
  CorruptFirstBlock(*right_);
  ASSERT_NO_FATAL_FAILURE(PatchLeftReplicaAndKillIt());
  GetGateway(0).Kill();
  GetGateway(0).Start();
  simulation_.RunFor(1s);
  EXPECT_EQ(RunRequest(kSectorWrite, 5s).code(), StatusCode::kDeadlineExceeded);
  ASSERT_OK(RunRequest(kOtherBlockWrite));
}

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
