// What an owner knows to be acknowledged reveals a rollback, also after that owner has gone.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "protocol/admin_client.h"
#include "simulation/cluster/metadata_recovery.h"
#include "simulation/scenarios/mirror_scenario.h"
#include "simulation/scenarios/recovery_scenario.h"

namespace petal {
namespace {

constexpr char kAttachment[] = "name: 'disk' gateway: 'gateway-0'";

// Both servers are stopped, and the drive of right_ lacks the last write. No heartbeat saw that.
class OwnerWitnessTest : public MirrorScenario {
 protected:
  explicit OwnerWitnessTest(size_t storage_count = 2, FeatureLevel level = kMaxFeatureLevel)
      : MirrorScenario({.storage_count = storage_count,
                        .cluster = {.max_feature_level = level},
                        .storage = {.repair_batch_records = 1}}) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MirrorScenario::SetUp());
    PrepareImage();
    const StorageNode::Image image = right_->SaveImage();
    ASSERT_OK(WriteAfterImage());
    left_->PowerOff();
    right_->PowerOff();
    right_->RestoreImage(image);
  }

  virtual void PrepareImage() {}
  virtual Status WriteAfterImage() { return RunRequest(kWriteFirstBlock); }

  // An operator trusts the image by mistake.
  virtual void ServeTheImage() {
    CrashOwner();
    right_->Start();
    GetGateway(0).Start();
    simulation_.RunFor(500ms);
    ASSERT_OK(TrustServer(*right_));
  }

  // The owner's watermark refutes the image. Then the owner is lost, and the leader restarts.
  void TakeOverAfterARevealedRollback() {
    right_->Start();
    simulation_.RunFor(10s);
    CrashOwner();
    MetadataNode& leader = *cluster_.FindLeader();
    leader.Kill();
    leader.Start();
    cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' force: true")
        .IgnoreError();
  }

  void ExpectReadsToWaitForTheIntactServer(size_t gateway_index) {
    EXPECT_EQ(ReadDisk(gateway_index).code(), StatusCode::kDeadlineExceeded);
    EXPECT_FALSE(HasReached("metadata.store_rolled_back"));
    EXPECT_EQ(cluster_.CallAdmin("get_status")->status().health(), "unavailable");
    ASSERT_OK(ReadEachCopy(gateway_index));
  }
};

TEST_F(OwnerWitnessTest, RevealedRollbackIsNotAcceptedAfterDetachAndAttach) {
  right_->Start();
  EXPECT_EQ(RunRequest(kReadFirstBlock, 5s).code(), StatusCode::kDeadlineExceeded);
  ASSERT_OK(cluster_.CallAdmin("detach_disk", kAttachment));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", kAttachment));
  ExpectReadsToWaitForTheIntactServer(0);
}

TEST_F(OwnerWitnessTest, RevealedRollbackOutlivesTheOwnerAndTheLeader) {
  TakeOverAfterARevealedRollback();
  // Two rebooted replicas await its registration. Its machine has rebooted, so it has no watermark.
  GetGateway(0).Start();
  ExpectReadsToWaitForTheIntactServer(1);
}

TEST_F(OwnerWitnessTest, KnownBugIntactServerWaitsForALostOwner) {
  TakeOverAfterARevealedRollback();
  ASSERT_EQ(ReadDisk(1).code(), StatusCode::kDeadlineExceeded);
  ASSERT_FALSE(HasReached("metadata.store_rolled_back"));
  left_->Start();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ReadDisk(1), absl::OkStatus()), "DEADLINE_EXCEEDED");
  ASSERT_OK(TrustServer(*left_));
  ASSERT_OK(ReadEachCopy(1));
}

TEST_F(OwnerWitnessTest, OwnerThatDetachesBeforeTheServerReturnsRevealsTheRollback) {
  SimulatedProcess& admin = cluster_.GetAdminProcess();
  Status status;
  const auto detach_disk = [&]() -> Task<> {
    Task<SimulatedCluster::AdminResult> call =
        CallAdmin(admin, admin.GetNetwork(), cluster_.GetConfig().cluster,
                  MakeAdminRequest("detach_disk", kAttachment), 5s);
    const SimulatedCluster::AdminResult result = co_await call;
    status = result.status();
  };
  TaskScope tasks;
  tasks.Spawn(detach_disk());
  ASSERT_TRUE(simulation_.RunUntil([&] { return !status.ok(); }, 10s));
  ASSERT_THAT(GetMessage(status),
              ::testing::HasSubstr("the change is committed, but no storage server"));
  ASSERT_TRUE(GetGateway(0).ListDisks().empty());
  right_->Start();
  simulation_.RunFor(10s);
  ASSERT_OK(cluster_.CallAdmin("attach_disk", kAttachment));
  ExpectReadsToWaitForTheIntactServer(0);
}

TEST_F(OwnerWitnessTest, RestartedGatewayRevealsTheRollback) {
  GetGateway(0).Kill();
  right_->Start();
  simulation_.RunFor(10s);
  GetGateway(0).Start();
  simulation_.RunFor(1s);
  ExpectReadsToWaitForTheIntactServer(0);
}

TEST_F(OwnerWitnessTest, GatewayThatRestartsAfterTwoChangesOfOwnerRevealsTheRollback) {
  GetGateway(0).Kill();
  cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' force: true").IgnoreError();
  GetGateway(1).Kill();
  GetGateway(1).Start();
  simulation_.RunFor(5s);
  GetGateway(0).Start();
  simulation_.RunFor(5s);
  right_->Start();
  ExpectReadsToWaitForTheIntactServer(1);
}

TEST_F(OwnerWitnessTest, OperatorCanAcceptARevealedRollback) {
  GetGateway(0).Kill();
  right_->Start();
  simulation_.RunFor(10s);
  GetGateway(0).Start();
  simulation_.RunFor(10s);
  cluster_.CallAdmin("detach_disk", kAttachment).IgnoreError();
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk' is_gateway_stopped: true"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", kAttachment));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_OK(ReadEachCopy());
}

// right_ has taken over without a witness, and left_ has returned with a watermark that it lacks.
class ReturningWitnessTest : public OwnerWitnessTest {
 protected:
  Status WriteAfterImage() override {
    PETAL_RETURN_IF_ERROR(RunRequest(kWriteFirstBlock));
    return RunRequest(kWriteFirstBlock);
  }

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(OwnerWitnessTest::SetUp());
    ASSERT_NO_FATAL_FAILURE(ServeTheImage());
    simulation_.RunFor(10s);
    left_->Start();
    simulation_.RunFor(30s);
    ASSERT_EQ(GetState(*left_), "offline");
    const pb::ClusterStatus status = cluster_.CallAdmin("get_status").value().status();
    ASSERT_EQ(
        std::ranges::count(status.problem_details(), "writes_missing", &pb::ProblemInfo::kind), 1);
  }
};

TEST_F(ReturningWitnessTest, OperatorCanRestoreItsWrites) {
  ASSERT_OK(cluster_.CallAdmin("detach_disk", kAttachment));
  simulation_.RunFor(1s);
  right_->Kill();
  simulation_.RunFor(1s);
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk'"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", kAttachment));
  ASSERT_OK(ReadEachCopy());
}

TEST_F(ReturningWitnessTest, OperatorCanDiscardItsWrites) {
  left_->Kill();
  left_->Wipe();
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_OK(ReadEachCopy());
}

// As ReturningWitnessTest, but with servers for re-mirroring, and left_ has yet to return.
class ConflictingHistoryTest : public OwnerWitnessTest {
 protected:
  static constexpr DiskRequest kWriteSecondBlock{RequestKind::kWrite, kBlockSize};

  explicit ConflictingHistoryTest(FeatureLevel level = kMaxFeatureLevel)
      : OwnerWitnessTest(/*storage_count=*/4, level) {}

  Status WriteAfterImage() override {
    PETAL_RETURN_IF_ERROR(RunRequest(kWriteFirstBlock));
    PETAL_RETURN_IF_ERROR(RunRequest(kWriteSecondBlock));
    kept_version_ = GetProgress(*left_).last;
    return absl::OkStatus();
  }

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(OwnerWitnessTest::SetUp());
    ASSERT_NO_FATAL_FAILURE(ServeTheImage());
  }

  void WriteAndEndGeneration() {
    simulation_.RunFor(10s);
    ASSERT_OK(RunRequest(kWriteSecondBlock));
    ASSERT_OK(cluster_.CallAdmin("detach_disk", kAttachment));
    simulation_.RunFor(10s);
    ASSERT_OK(cluster_.CallAdmin("attach_disk", kAttachment));
  }

  void RevealConflict() {
    simulation_.RunFor(10s);
    left_->Start();
    ExpectConflict();
  }

  bool IsConflictReported() {
    const pb::ClusterStatus status = cluster_.CallAdmin("get_status").value().status();
    return std::ranges::count(status.problem_details(), "writes_missing", &pb::ProblemInfo::kind);
  }

  void ExpectConflict() {
    simulation_.RunFor(30s);
    EXPECT_TRUE(IsConflictReported());
    EXPECT_EQ(GetState(*left_), "offline");
    EXPECT_EQ(GetProgress(*left_).last, kept_version_);
  }

  void ExpectRecoveryToEndConflict() {
    ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk'"));
    left_->Start();
    simulation_.RunFor(30s);
    ASSERT_OK(cluster_.WaitUntilHealthy());
    EXPECT_FALSE(IsConflictReported());
    EXPECT_NE(GetProgress(*left_).last, kept_version_);
    const pb::AdminResponse scrub = cluster_.CallAdmin("scrub_disk", "name: 'disk'").value();
    EXPECT_EQ(scrub.scrub().mismatched_replica_count(), 0);
    // These blocks have lost their last writes.
    ASSERT_OK(RunRequest({RequestKind::kWrite, 0, 2 * kBlockSize}));
    ASSERT_OK(ReadDisk());
  }

  Version kept_version_;
};

TEST_F(ConflictingHistoryTest, ConflictOutlivesAWriteAndADetach) {
  RevealConflict();
  WriteAndEndGeneration();
  ExpectConflict();
  EXPECT_EQ(CountReplicas("current"), 2);
  ExpectRecoveryToEndConflict();
}

TEST_F(ConflictingHistoryTest, ConflictOutlivesTheLeaderAndAnExpulsion) {
  RevealConflict();
  left_->Kill();
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.PowerOff();
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  WriteAndEndGeneration();
  simulation_.RunFor(11min);
  EXPECT_TRUE(IsConflictReported());
  EXPECT_EQ(cluster_.CallAdmin("remove_server", "name: '" + left_->GetName() + "'").status().code(),
            StatusCode::kFailedPrecondition);
  left_->Start();
  ExpectConflict();
  ExpectRecoveryToEndConflict();
}

TEST_F(ConflictingHistoryTest, ConflictIsFoundAfterLaterGenerations) {
  WriteAndEndGeneration();
  WriteAndEndGeneration();
  RevealConflict();
  ExpectRecoveryToEndConflict();
}

TEST_F(ConflictingHistoryTest, ConflictIsFoundAfterRemirroring) {
  WriteAndEndGeneration();
  simulation_.RunFor(3min);
  ASSERT_EQ(GetState(*left_), "");
  RevealConflict();
  ExpectRecoveryToEndConflict();
}

TEST_F(ConflictingHistoryTest, ConflictIsFoundIfThePeerReturnsDuringTheSeal) {
  // The seal waits for a lease only if gateway-0 has become the segment's owner.
  simulation_.RunFor(10s);
  GetGateway(0).PowerOff();
  cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' force: true", 100ms)
      .IgnoreError();
  ASSERT_OK(cluster_.WaitForMark("metadata.lease_wait", 30s));
  GetGateway(0).Start();
  left_->Start();
  ExpectConflict();
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0' force: true"));
  ASSERT_OK(RunRequest(kWriteSecondBlock));
  ExpectRecoveryToEndConflict();
}

TEST_F(ConflictingHistoryTest, SpareThatCoveredTheConflictingReplicaCopiesEverything) {
  RevealConflict();
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  right_->Kill();
  ASSERT_OK(RunRequest(kReadFirstBlock, 6s));
  ExpectConflict();
}

TEST_F(ConflictingHistoryTest, OperatorEndsTheConflictOfAStoppedServer) {
  RevealConflict();
  left_->Kill();
  ExpectRecoveryToEndConflict();
}

TEST_F(ConflictingHistoryTest, KeptWritesOutliveASnapshotAndItsDeletion) {
  RevealConflict();
  const auto list_checksums = [&] {
    std::vector<uint32_t> checksums;
    for (const BlockRecord& record :
         left_->GetStores().front()->ListRecords({1, 0}, {0, kSegmentBlockLimit})) {
      checksums.push_back(record.checksum);
    }
    return checksums;
  };
  const std::vector<uint32_t> checksums = list_checksums();
  ASSERT_FALSE(checksums.empty());
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'first'"));
  ASSERT_OK(RunRequest(kWriteSecondBlock));
  ASSERT_OK(cluster_.CallAdmin("delete_snapshot", "disk: 'disk' snapshot: 'first'"));
  ExpectConflict();
  EXPECT_EQ(list_checksums(), checksums);
}

// The last backup of the global state is from before the rollback.
class ConflictRecoveryTest : public ConflictingHistoryTest {
 protected:
  explicit ConflictRecoveryTest(FeatureLevel level = kMaxFeatureLevel)
      : ConflictingHistoryTest(level) {}

  void PrepareImage() override { simulation_.RunFor(21s); }

  Status RecoverMetadata(const RecoveryOptions& options = {}) {
    for (MetadataNode& node : cluster_.GetMetadataNodes()) {
      node.Kill();
      node.Wipe();
    }
    for (StorageNode& node : cluster_.GetStorageNodes()) {
      node.Kill();
      if (&node != left_ || !options.accepts_data_loss) node.Start();
    }
    PETAL_RETURN_IF_ERROR(RunMetadataRecovery(cluster_, cluster_.GetMetadataNodes()[0], options));
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
    return absl::OkStatus();
  }
};

TEST_F(ConflictRecoveryTest, RecoveryFindsAConflictThatNoLeaderHasSeen) {
  WriteAndEndGeneration();
  ASSERT_OK(RecoverMetadata());
  ExpectConflict();
  ExpectRecoveryToEndConflict();
}

TEST_F(ConflictRecoveryTest, RecoveryFindsAConflictAfterTheChangeLogsAreTrimmed) {
  WriteAndEndGeneration();
  for (int round = 0; round < 30; ++round) {
    ASSERT_OK(RunRequest(kWriteSecondBlock));
    simulation_.RunFor(7s);
  }
  ASSERT_EQ(GetState(*left_), "");
  ASSERT_GT(GetProgress(*right_).horizon, kept_version_);
  ASSERT_OK(RecoverMetadata());
  ExpectConflict();
  ExpectRecoveryToEndConflict();
}

TEST_F(ConflictRecoveryTest, RecordedConflictOutlivesRecoveriesWithAndWithoutItsBackup) {
  WriteAndEndGeneration();
  GetCoverageCounts().clear();
  left_->Start();
  simulation_.RunFor(2s);
  ASSERT_TRUE(IsConflictReported());
  ASSERT_FALSE(HasReached("metadata.backup_written"));
  for (int round = 0; round < 2; ++round) {
    ASSERT_OK(RecoverMetadata());
    ExpectConflict();
  }
  ExpectRecoveryToEndConflict();
}

TEST_F(ConflictRecoveryTest, ConflictThatWasGivenUpDoesNotReturn) {
  RevealConflict();
  left_->Kill();
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk'"));
  ASSERT_OK(RecoverMetadata());
  simulation_.RunFor(30s);
  EXPECT_FALSE(IsConflictReported());
  ASSERT_OK(cluster_.WaitUntilHealthy());
}

class ConflictRecoveryDuringUpgradeTest : public ConflictRecoveryTest {
 protected:
  ConflictRecoveryDuringUpgradeTest() : ConflictRecoveryTest(kFeatureLevelV04) {}

  void PrepareImage() override {
    ConflictRecoveryTest::PrepareImage();
    left_image_ = left_->SaveImage();
  }

  // There is no `server trust` at this level, so an old image of left_ confirms that of right_.
  void ServeTheImage() override {
    const StorageNode::Image intact_image = left_->SaveImage();
    left_->RestoreImage(left_image_);
    CrashOwner();
    for (SimulatedNode* node : cluster_.ListNodes()) node->Start();
    ASSERT_OK(cluster_.WaitUntilHealthy());
    CrashOwner();
    left_->PowerOff();
    left_->RestoreImage(intact_image);
    GetGateway(0).Start();
  }

  StorageNode::Image left_image_;
};

TEST_F(ConflictRecoveryDuringUpgradeTest, RecoveryRefusesUntilOneHistoryIsStopped) {
  WriteAndEndGeneration();
  ASSERT_THAT(GetMessage(RecoverMetadata()), ::testing::HasSubstr(left_->GetName()));
  ASSERT_OK(RecoverMetadata({.accepts_data_loss = true}));
  left_->Start();
  simulation_.RunFor(30s);
  ASSERT_NO_FATAL_FAILURE(RecoverAttachedDisk(cluster_, "disk", /*is_gateway_stopped=*/true));
  ASSERT_OK(RunRequest(kWriteSecondBlock));
  EXPECT_EQ(GetProgress(*left_).last, kept_version_);
}

TEST(AbsentReplicasTest, ReplicaThatFailsWhileItReplacesGivenUpWritesIsCheckedAgain) {
  constexpr SegmentId kSegment{1, 0};
  AbsentReplicas absent;
  absent.PutEntry(MakeAbsentReplica(2, kSegment, {1, 5}, pb::AbsentReplica::GIVEN_UP));
  const SegmentConfig syncing{
      .generation = 2, .has_owner = true, .replicas = {{1}, {2, ReplicaState::kSyncing}}};
  const SegmentConfig offline{
      .generation = 3, .base = {2, 7}, .replicas = {{1}, {2, ReplicaState::kOffline}}};
  absent.RecordActivation(kSegment, syncing, offline);
  const pb::AbsentReplica* entry = absent.FindEntry(2, kSegment);
  ASSERT_NE(entry, nullptr);
  EXPECT_EQ(entry->state(), pb::AbsentReplica::UNCHECKED);
  EXPECT_EQ(entry->generation_end().sequence(), 7);
}

TEST(AbsentReplicasTest, ReplicaThatIsDroppedAtTheEndOfAGenerationIsChecked) {
  constexpr SegmentId kSegment{1, 0};
  const SegmentConfig copying{
      .generation = 2,
      .has_owner = true,
      .replicas = {{1}, {2, ReplicaState::kOffline}, {3, ReplicaState::kSyncing}}};
  AbsentReplicas absent;
  absent.RecordActivation(kSegment, copying,
                          {.generation = 3, .base = {2, 7}, .replicas = {{1}, {3}}});
  const pb::AbsentReplica* entry = absent.FindEntry(2, kSegment);
  ASSERT_NE(entry, nullptr);
  EXPECT_EQ(entry->generation_end().sequence(), 7);
}

TEST_F(OwnerWitnessTest, RollbackIsNotAcceptedIfTheMachineOfTheOwnerFailsToo) {
  CrashOwner();
  right_->Start();
  GetGateway(0).Start();
  simulation_.RunFor(10s);
  ExpectReadsToWaitForTheIntactServer(0);
}

using RestoredWatermarkTest = MirrorScenarioWithServers<3>;

TEST_F(RestoredWatermarkTest, RunningOwnerIgnoresARevertedFile) {
  StoredWatermark& stored = GetGateway(0).GetWatermarkStore().GetFirstEntry();
  const Version old_version = stored.Load();
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  StorageNode& spare = *FindReplica("spare");
  spare.Kill();
  left_->Kill();
  stored.Store(old_version);
  right_->Start();
  cluster_.CallAdmin("detach_disk", kAttachment, 10s).IgnoreError();
  ASSERT_OK(cluster_.CallAdmin("attach_disk", kAttachment));
  EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDeadlineExceeded);
  spare.Start();
  left_->Start();
  ASSERT_OK(ReadDisk());
}

}  // namespace
}  // namespace petal
