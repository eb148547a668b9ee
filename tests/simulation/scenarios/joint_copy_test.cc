// The survivor fails, and two running replicas together hold every acknowledged write.

#include <gtest/gtest-spi.h>

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

class JointCopyTest : public MirrorScenario {
 protected:
  explicit JointCopyTest(size_t storage_count = 3)
      : MirrorScenario({.storage_count = storage_count,
                        .storage = {.max_change_count = 16, .repair_batch_records = 1}}) {}

  void WriteBlocks(uint64_t block_count, size_t gateway_index = 0) {
    for (uint64_t block = 1; block <= block_count; ++block) {
      ASSERT_OK(cluster_.RunRequest(GetGateway(gateway_index), "disk",
                                    {RequestKind::kWrite, block * kBlockSize}));
    }
  }

  void OverflowChangeLogs() {
    WriteBlocks(40);
    simulation_.RunFor(6s);
  }

  void ReattachDisk() {
    ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
  }

  void StartSlowSync() {
    network_.SetLinkLatency(left_->GetName(), right_->GetName(), 50ms);
    right_->Start();
    ASSERT_OK(cluster_.WaitForMark("repair.fetch"));
    simulation_.RunFor(200ms);
  }

  void StartSlowMove() {
    for (const StorageNode& target : cluster_.GetStorageNodes()) {
      network_.SetLinkLatency(left_->GetName(), target.GetName(), 50ms);
      network_.SetLinkLatency(right_->GetName(), target.GetName(), 50ms);
    }
    ASSERT_OK(cluster_.CallAdmin("drain_server", "name: '" + left_->GetName() + "'"));
    ASSERT_OK(cluster_.WaitForMark("repair.fetch"));
    simulation_.RunFor(1s);
  }

  void ExpectServiceWithoutSurvivor(size_t gateway_index = 0) {
    ASSERT_OK(ReadDisk(gateway_index));
    ASSERT_OK(WaitForState(*right_, "current"));
    ASSERT_OK(ReadDisk(gateway_index));
  }

  void ExpectKnownWait(size_t gateway_index = 0) {
    const Status status = ReadDisk(gateway_index);
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "no answer within");
    left_->Start();
    ASSERT_OK(ReadDisk(gateway_index));
  }
};

TEST_F(JointCopyTest, ReplicaThatCopiesEverythingStillMerges) {
  ASSERT_OK(CreateSnapshot("old"));
  ASSERT_OK(TakeOffline(*right_));
  OverflowChangeLogs();
  ASSERT_NO_FATAL_FAILURE(StartSlowSync());
  OverflowChangeLogs();
  ASSERT_TRUE(HasReached("repair.full_copy"));
  ASSERT_FALSE(GetProgress(*right_).IsComplete());
  left_->Kill();
  ASSERT_OK(ReadDisk());
  ASSERT_OK(ReadEachCopy());
  ASSERT_OK(ReadEachCopy(0, "disk@old"));
}

TEST_F(JointCopyTest, KnownBugOwnOverflowPreventsTheMergeOfAFormerSpare) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(WriteDisk());
  ASSERT_NO_FATAL_FAILURE(StartSlowSync());
  StorageNode& spare = *FindReplica("spare");
  ASSERT_OK(TakeOffline(spare));
  OverflowChangeLogs();
  left_->Kill();
  spare.Start();
  ExpectKnownWait();
}

TEST_F(JointCopyTest, ReplicaMergesAfterAChangeOfOwnerDuringItsSync) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(WriteDisk());
  ASSERT_NO_FATAL_FAILURE(StartSlowSync());
  WriteBlocks(2);
  ASSERT_NO_FATAL_FAILURE(ReattachDisk());
  WriteBlocks(2);
  left_->Kill();
  ExpectServiceWithoutSurvivor();
}

TEST_F(JointCopyTest, SyncingReplicaMergesAfterRestartsChangesOfOwnerAndOverflows) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(WriteDisk());
  for (int count = 0; count < 2; ++count) {
    ASSERT_NO_FATAL_FAILURE(StartSlowSync());
    WriteBlocks(2);
    ASSERT_NO_FATAL_FAILURE(ReattachDisk());
    OverflowChangeLogs();
    ASSERT_FALSE(GetProgress(*right_).IsComplete());
    ASSERT_OK(TakeOffline(*right_));
    for (int generation = 0; generation < 3; ++generation) {
      ASSERT_NO_FATAL_FAILURE(ReattachDisk());
      WriteBlocks(2);
    }
  }
  left_->Kill();
  right_->Start();
  ExpectServiceWithoutSurvivor();
}

TEST_F(JointCopyTest, TargetOfAMoveIsTheSourceOfAMerge) {
  ASSERT_NO_FATAL_FAILURE(StartSlowMove());
  ASSERT_OK(TakeOffline(*right_));
  WriteBlocks(2);
  left_->Kill();
  right_->Start();
  ExpectServiceWithoutSurvivor();
  EXPECT_TRUE(HasReached("repair.merge_deferred"));
}

TEST_F(JointCopyTest, TargetOfAMoveThatMissedWritesIsTheSourceOfAMerge) {
  ASSERT_NO_FATAL_FAILURE(StartSlowMove());
  WriteBlocks(8);
  StorageNode& target = *FindReplica("syncing");
  ASSERT_OK(TakeOffline(target));
  WriteBlocks(8);
  target.Start();
  ASSERT_OK(WaitForState(target, "syncing"));
  ASSERT_OK(TakeOffline(*right_));
  WriteBlocks(3);
  left_->Kill();
  right_->Start();
  ExpectServiceWithoutSurvivor();
  // A scan of the change log for each batch would take quadratic time.
  EXPECT_EQ(GetCoverageCounts()["repair.logged_writes_listed"], 1);
}

TEST_F(JointCopyTest, TrimThatIsRepeatedAfterARestartOfTheGatewayHasTwoCopies) {
  constexpr DiskRequest kTrim{RequestKind::kWriteZeroes};
  GetGateway(0).SetProvesExits(true);
  WriteBlocks(2);
  ASSERT_OK(WriteToOneReplica(*left_, *right_, kTrim));
  GetGateway(0).Kill();
  ASSERT_OK(TakeOffline(*right_));
  const StorageNode& spare = *FindReplica("spare");
  network_.Heal();
  network_.SetLinkLatency(spare.GetName(), left_->GetName(), 50ms);
  GetGateway(0).Start();
  simulation_.RunFor(1s);
  ASSERT_OK(RunRequest(kTrim));
  EXPECT_EQ(GetProgress(spare).last.sequence, 1);
  simulation_.RunFor(45s);
  left_->Kill();
  right_->Start();
  ExpectServiceWithoutSurvivor();
}

TEST_F(JointCopyTest, RestartLoopOfAnotherServerDelaysNoSegment) {
  StorageNode& other = *std::ranges::find_if(
      cluster_.GetStorageNodes(), [&](const StorageNode& node) { return GetState(node).empty(); });
  for (int count = 0; count < 8; ++count) {
    if (count == 4) {
      left_->Kill();
      right_->Kill();
      left_->Start();
    }
    other.Kill();
    other.Start();
    simulation_.RunFor(1s);
  }
  ASSERT_OK(RunRequest(kWriteFirstBlock, 300ms));
}

TEST_F(JointCopyTest, TargetOfAMoveKeepsTheTrimsOfItsRun) {
  ASSERT_NO_FATAL_FAILURE(StartSlowMove());
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(RunRequest({RequestKind::kWriteZeroes, 30 * kBlockSize, 4 * kBlockSize}));
  WriteBlocks(20);
  simulation_.RunFor(8s);
  ASSERT_NE(FindReplica("syncing"), nullptr);
  left_->Kill();
  network_.SetLinkLatency(right_->GetName(), FindReplica("syncing")->GetName(), 1ms);
  right_->Start();
  ExpectServiceWithoutSurvivor();
}

TEST_F(JointCopyTest, RestartedSpareCoversATrimmedGeneration) {
  ASSERT_OK(WriteToOneReplica(*right_, *left_));
  right_->Kill();
  network_.Heal();
  WriteBlocks(1);
  ASSERT_NO_FATAL_FAILURE(ReattachDisk());
  OverflowChangeLogs();
  StorageNode& spare = *FindReplica("spare");
  left_->Kill();
  spare.Kill();
  spare.Start();
  right_->Start();
  ExpectServiceWithoutSurvivor();
}

// The parameters are whether the spare restarts, and whether it has begun its full copy.
class LateSpareTest : public JointCopyTest,
                      public ::testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(JointCopyTest::SetUp());
    const auto [is_restarted, is_copying] = GetParam();
    ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
    ASSERT_OK(TakeOffline(*right_));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
    WriteBlocks(4);
    StorageNode& spare = *FindReplica("spare");
    if (is_restarted) {
      ASSERT_OK(TakeOffline(spare));
      spare.Start();
      ASSERT_OK(WaitForState(spare, "spare"));
    }
    if (is_copying) {
      network_.SetLinkLatency(spare.GetName(), left_->GetName(), 50ms);
      ASSERT_OK(WaitForState(spare, "syncing"));
    }
    WriteBlocks(2);
    simulation_.RunFor(1s);
    ASSERT_EQ(HasReached("repair.copy_below_run"), is_copying);
    ASSERT_FALSE(GetProgress(spare).IsComplete());
    left_->Kill();
  }
};

TEST_P(LateSpareTest, SpareOfAnAttachCompletesTheReturnedReplica) {
  right_->Start();
  ExpectServiceWithoutSurvivor();
}

TEST_P(LateSpareTest, MergeReplacesOnlyTheDamagedBlockThatTheSpareHas) {
  constexpr uint64_t kUncopiedOffset = kDiskSize - kStripeSize - kBlockSize;
  for (const uint64_t offset : {uint64_t{3 * kBlockSize}, kUncopiedOffset}) {
    CorruptBlock(*right_, /*write=*/1, offset);
  }
  right_->Start();
  ASSERT_OK(WaitForState(*right_, "current"));
  ASSERT_OK(RunRequest({RequestKind::kRead, 0, kUncopiedOffset}));
  EXPECT_TRUE(absl::IsDeadlineExceeded(RunRequest({RequestKind::kRead, kUncopiedOffset})));
  left_->Start();
  ASSERT_OK(ReadDisk());
  ASSERT_OK(ReadEachCopy());
}

INSTANTIATE_TEST_SUITE_P(Histories, LateSpareTest,
                         ::testing::Combine(::testing::Bool(), ::testing::Bool()));

TEST_F(JointCopyTest, CurrentReplicaThatStartsLateServesWithoutItsSilentPeer) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(WriteDisk());
  StorageNode& intact = *FindReplica("spare");
  // A spare that has missed writes copies everything.
  ASSERT_OK(TakeOffline(intact));
  intact.Start();
  simulation_.RunFor(70s);
  ASSERT_OK(WaitForState(intact, "current"));
  for (SimulatedNode* node : cluster_.ListNodes()) node == left_ ? node->PowerOff() : node->Kill();
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  right_->Start();
  simulation_.RunFor(100ms);
  intact.Start();
  simulation_.RunFor(5s);
  GetGateway(0).PowerOff();
  GetGateway(0).Start();
  simulation_.RunFor(10s);
  ASSERT_OK(ReadDisk());
}

TEST_F(JointCopyTest, InterruptedMergeUnderASealResumes) {
  ASSERT_OK(CreateSnapshot("old"));
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(WriteDisk());
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  // The whole merge then takes 13 s.
  network_.SetLinkLatency(FindReplica("spare")->GetName(), right_->GetName(), 50ms);
  left_->Kill();
  for (int count = 0; count < 5; ++count) {
    right_->Kill();
    right_->Start();
    simulation_.RunFor(6s);
  }
  EXPECT_EQ(GetState(*right_), "current");
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(ReadDisk());
  ASSERT_OK(ReadDisk(0, "disk@old"));
}

TEST_F(JointCopyTest, SyncInstallsNoBatchWithAnAbandonedWrite) {
  // A sync draws its source, which must be the server that receives the write.
  for (const StorageNode& node : cluster_.GetStorageNodes())
    network_.RefuseConnections(right_->GetName(), node.GetName());
  ASSERT_NO_FATAL_FAILURE(StartSlowMove());
  StorageNode& target = *FindReplica("syncing");
  network_.BlockLink(GetGateway(0).GetName(), target.GetName());
  ASSERT_OK(
      WriteToOneReplica(*left_, *right_, {RequestKind::kWrite, 8 * kBlockSize, 24 * kBlockSize}));
  ASSERT_OK(cluster_.WaitForMark("repair.source_ahead", 200ms));
  left_->Kill();
  ASSERT_OK(ForceTakeover());
  CrashOwner();
  ASSERT_OK(ReadDisk(1));
  ASSERT_OK(WaitForState(target, "current"));
  simulation_.RunFor(60s);
  right_->Kill();
  ASSERT_OK(ReadDisk(1));
}

TEST_F(JointCopyTest, ReplicaThatCopiesEverythingMergesFromTheTargetOfAMove) {
  ASSERT_NO_FATAL_FAILURE(StartSlowMove());
  ASSERT_OK(TakeOffline(*right_));
  OverflowChangeLogs();
  ASSERT_NO_FATAL_FAILURE(StartSlowSync());
  simulation_.RunFor(2s);
  ASSERT_EQ(CountReplicas("syncing"), 2);
  left_->Kill();
  ExpectServiceWithoutSurvivor();
}

// The absent replica holds a write that a takeover has abandoned.
class AbandonedWriteOfReplicaTest : public JointCopyTest {
 protected:
  void AbandonWrite(bool is_copy_fast) {
    WriteBlocks(2);
    if (const StorageNode* spare = FindReplica("spare")) {
      network_.BlockLink(GetGateway(0).GetName(), spare->GetName());
    }
    ASSERT_OK(WriteToOneReplica(*right_, *left_, {RequestKind::kWrite, kOffset}));
    CrashOwner();
    for (const StorageNode& spare : cluster_.GetStorageNodes()) {
      if (!is_copy_fast) network_.SetLinkLatency(spare.GetName(), left_->GetName(), 50ms);
    }
    ASSERT_OK(TakeOffline(*right_));
    ASSERT_OK(ForceTakeover());
    WriteBlocks(2, /*gateway_index=*/1);
    ASSERT_OK(ReadDisk(1));
  }

  Status RunNewOwnersRequest(const DiskRequest& request) {
    return cluster_.RunRequest(GetGateway(1), "disk", request, 10s);
  }

  // The last block that a copy of segment 0 reaches.
  static constexpr uint64_t kOffset = kDiskSize - kStripeSize - kBlockSize;
  static constexpr DiskRequest kReadOtherBlocks{RequestKind::kRead, 0, kOffset};
};

TEST_F(AbandonedWriteOfReplicaTest, OnlyItsBlockWaitsForTheSurvivor) {
  ASSERT_NO_FATAL_FAILURE(AbandonWrite(/*is_copy_fast=*/false));
  left_->Kill();
  right_->Start();
  ASSERT_OK(RunNewOwnersRequest(kReadOtherBlocks));
  WriteBlocks(4, /*gateway_index=*/1);
  EXPECT_TRUE(absl::IsDeadlineExceeded(RunNewOwnersRequest({RequestKind::kRead, kOffset})));
  left_->Start();
  ASSERT_OK(ReadDisk(1));
  ASSERT_OK(ReadEachCopy(1));
}

TEST_F(AbandonedWriteOfReplicaTest, OverwriteCompletesTheReplicaThatHasRejoined) {
  ASSERT_NO_FATAL_FAILURE(AbandonWrite(/*is_copy_fast=*/false));
  right_->Start();
  ASSERT_OK(WaitForState(*right_, "syncing"));
  WriteBlocks(2, /*gateway_index=*/1);
  left_->Kill();
  ASSERT_OK(RunNewOwnersRequest(kReadOtherBlocks));
  simulation_.RunFor(2s);
  EXPECT_EQ(GetState(*right_), "merging");
  ASSERT_OK(RunNewOwnersRequest({RequestKind::kWrite, kOffset}));
  ExpectServiceWithoutSurvivor(/*gateway_index=*/1);
}

TEST_F(AbandonedWriteOfReplicaTest, WriteOfAnEarlierRunDuringTheSyncIsNotServed) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(RunRequest({RequestKind::kWrite, 0, kOffset}));
  ASSERT_NO_FATAL_FAILURE(StartSlowSync());
  ASSERT_NO_FATAL_FAILURE(AbandonWrite(/*is_copy_fast=*/false));
  ASSERT_NO_FATAL_FAILURE(StartSlowSync());
  left_->Kill();
  ASSERT_OK(RunNewOwnersRequest(kReadFirstBlock));
  EXPECT_TRUE(absl::IsDeadlineExceeded(RunNewOwnersRequest({RequestKind::kRead, kOffset})));
  ASSERT_OK(ReadEachCopy(1));
}

TEST_F(AbandonedWriteOfReplicaTest, SurvivorCannotBeRemovedWhileABlockWaits) {
  ASSERT_NO_FATAL_FAILURE(AbandonWrite(/*is_copy_fast=*/false));
  left_->Kill();
  right_->Start();
  ASSERT_OK(WaitForState(*right_, "merging"));
  for (const char* device : {"drive-0", ""}) {
    const std::string fields = fmt::format("name: '{}' device: '{}'", left_->GetName(), device);
    const Status status = cluster_.CallAdmin("remove_server", fields).status();
    EXPECT_NE(GetMessage(status).find("only copy"), std::string::npos) << status;
  }
  simulation_.RunFor(5s);
  EXPECT_EQ(cluster_.CallAdmin("show_disk", "name: 'disk'").value().disks(0).health(),
            "unavailable");
  ASSERT_OK(ReadEachCopy(1));
}

TEST_F(AbandonedWriteOfReplicaTest, OverwriteIsReadableWhileASnapshotLacksTheBlock) {
  ASSERT_NO_FATAL_FAILURE(AbandonWrite(/*is_copy_fast=*/false));
  GetGateway(0).Start();
  ASSERT_OK(CreateSnapshot("old"));
  left_->Kill();
  right_->Start();
  ASSERT_OK(RunNewOwnersRequest({RequestKind::kWrite, kOffset}));
  ASSERT_OK(ReadDisk(1));
  EXPECT_TRUE(absl::IsDeadlineExceeded(ReadDisk(0, "disk@old")));
  GetGateway(0).Kill();
  GetGateway(0).Start();
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk@old' gateway: 'gateway-0'"));
  ASSERT_OK(cluster_.CallAdmin("delete_snapshot", "disk: 'disk' snapshot: 'old'"));
  ExpectServiceWithoutSurvivor(/*gateway_index=*/1);
}

TEST_F(AbandonedWriteOfReplicaTest, TrimCompletesTheReplica) {
  ASSERT_NO_FATAL_FAILURE(AbandonWrite(/*is_copy_fast=*/false));
  left_->Kill();
  right_->Start();
  ASSERT_OK(WaitForState(*right_, "merging"));
  ASSERT_OK(RunNewOwnersRequest({RequestKind::kWriteZeroes, kOffset}));
  ExpectServiceWithoutSurvivor(/*gateway_index=*/1);
}

TEST_F(AbandonedWriteOfReplicaTest, WriteWithoutALeaseDoesNotWaitForTheFirstBlock) {
  ASSERT_OK(TakeOffline(*right_));
  WriteBlocks(40);
  ASSERT_NO_FATAL_FAILURE(StartSlowSync());
  network_.BlockLink(GetGateway(0).GetName(), FindReplica("spare")->GetName());
  ASSERT_OK(WriteToOneReplica(*right_, *left_));
  CrashOwner();
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(ForceTakeover());
  WriteBlocks(2, /*gateway_index=*/1);
  left_->Kill();
  right_->Start();
  simulation_.RunFor(90s);
  ASSERT_EQ(GetState(*right_), "merging");
  WriteBlocks(2, /*gateway_index=*/1);
}

TEST_F(AbandonedWriteOfReplicaTest, MergeUnderASealReplacesTheBlockFromTheSpare) {
  ASSERT_NO_FATAL_FAILURE(AbandonWrite(/*is_copy_fast=*/false));
  ASSERT_OK(RunNewOwnersRequest({RequestKind::kWrite, kOffset}));
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-1'"));
  left_->Kill();
  right_->Start();
  ASSERT_OK(WaitForState(*right_, "current"));
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(ReadDisk(1));
}

TEST_F(AbandonedWriteOfReplicaTest, SpareCopiesTheBlockAfterTheTakeover) {
  ASSERT_NO_FATAL_FAILURE(AbandonWrite(/*is_copy_fast=*/true));
  simulation_.RunFor(5s);
  left_->Kill();
  right_->Start();
  ExpectServiceWithoutSurvivor(/*gateway_index=*/1);
}

TEST_F(AbandonedWriteOfReplicaTest, SpareCopiesTheBlockAfterARestartOfTheGateway) {
  GetGateway(0).SetProvesExits(true);
  WriteBlocks(2);
  ASSERT_OK(WriteToOneReplica(*right_, *left_, {RequestKind::kWrite, kOffset}));
  network_.ResetConnections(GetGateway(0).GetName());
  GetGateway(0).Kill();
  network_.Heal();
  ASSERT_OK(TakeOffline(*right_));
  GetGateway(0).Start();
  simulation_.RunFor(70s);
  ASSERT_OK(ReadDisk());
  left_->Kill();
  right_->Start();
  ExpectServiceWithoutSurvivor();
}

TEST_F(AbandonedWriteOfReplicaTest, RecoveryEndsTheMergeAfterTheSurvivorIsWiped) {
  ASSERT_NO_FATAL_FAILURE(AbandonWrite(/*is_copy_fast=*/false));
  left_->Kill();
  right_->Start();
  ASSERT_OK(WaitForState(*right_, "merging"));
  WriteBlocks(4, /*gateway_index=*/1);
  left_->Wipe();
  left_->Start();
  simulation_.RunFor(20s);
  EXPECT_EQ(cluster_.CallAdmin("show_disk", "name: 'disk'").value().disks(0).health(),
            "unavailable");
  ASSERT_OK(RunNewOwnersRequest(kReadOtherBlocks));
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-1'"));
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk'"));
  ASSERT_OK(cluster_.WaitUntilHealthy());
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(RunNewOwnersRequest(kReadOtherBlocks));
}

TEST_F(AbandonedWriteOfReplicaTest, KnownBugOtherBlocksWaitAfterAnotherChangeOfOwner) {
  ASSERT_NO_FATAL_FAILURE(AbandonWrite(/*is_copy_fast=*/false));
  left_->Kill();
  GetGateway(1).Kill();
  GetGateway(1).Start();
  right_->Start();
  simulation_.RunFor(5s);
  const Status status = RunNewOwnersRequest(kReadOtherBlocks);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "no answer within");
  left_->Start();
  ASSERT_OK(ReadEachCopy(1));
}

class ReplacedSpareTest : public JointCopyTest {
 protected:
  ReplacedSpareTest() : JointCopyTest(/*storage_count=*/4) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(JointCopyTest::SetUp());
    ASSERT_OK(TakeOffline(*right_));
    ASSERT_OK(WriteDisk());
    first_spare_ = FindReplica("spare");
    ASSERT_NE(first_spare_, nullptr);
  }

  StorageNode* first_spare_ = nullptr;
};

TEST_F(ReplacedSpareTest, ReplicaMergesBothSparesInTurn) {
  ASSERT_OK(CreateSnapshot("old"));
  ASSERT_OK(TakeOffline(*first_spare_));
  WriteBlocks(4);
  ASSERT_NO_FATAL_FAILURE(ReattachDisk());
  WriteBlocks(2);
  left_->Kill();
  first_spare_->Start();
  right_->Start();
  ExpectServiceWithoutSurvivor();
  ASSERT_OK(ReadDisk(0, "disk@old"));
}

TEST_F(ReplacedSpareTest, SyncingReplicaMergesAFormerSpareBelowItsRun) {
  ASSERT_NO_FATAL_FAILURE(StartSlowSync());
  ASSERT_OK(TakeOffline(*first_spare_));
  WriteBlocks(4);
  ASSERT_NO_FATAL_FAILURE(ReattachDisk());
  WriteBlocks(2);
  left_->Kill();
  first_spare_->Start();
  ExpectServiceWithoutSurvivor();
}

TEST_F(ReplacedSpareTest, SyncingReplicaRestartsAfterItsSpareHasLeft) {
  ASSERT_NO_FATAL_FAILURE(StartSlowSync());
  ASSERT_OK(TakeOffline(*first_spare_));
  WriteBlocks(4);
  ASSERT_EQ(GetState(*right_), "syncing");
  ASSERT_OK(TakeOffline(*right_));
  WriteBlocks(2);
  first_spare_->Start();
  right_->Start();
  ASSERT_OK(WaitForState(*right_, "syncing"));
  WriteBlocks(1);
  left_->Kill();
  ExpectServiceWithoutSurvivor();
}

TEST_F(ReplacedSpareTest, KnownBugEarlierRunOfASyncingReplicaIsNotMerged) {
  StorageNode& second_spare = *std::ranges::find_if(
      cluster_.GetStorageNodes(), [&](const StorageNode& node) { return GetState(node).empty(); });
  second_spare.Kill();
  ASSERT_NO_FATAL_FAILURE(StartSlowSync());
  ASSERT_OK(TakeOffline(*first_spare_));
  WriteBlocks(4);
  ASSERT_OK(TakeOffline(*right_));
  second_spare.Start();
  ASSERT_OK(WaitForState(second_spare, "spare"));
  WriteBlocks(2);
  first_spare_->Start();
  right_->Start();
  ASSERT_OK(WaitForState(*right_, "syncing"));
  WriteBlocks(1);
  left_->Kill();
  ExpectKnownWait();
}

TEST_F(ReplacedSpareTest, ReplicaThatRejoinedAfterBothSparesMergesBoth) {
  ASSERT_OK(TakeOffline(*first_spare_));
  WriteBlocks(4);
  ASSERT_NO_FATAL_FAILURE(StartSlowSync());
  left_->Kill();
  first_spare_->Start();
  ExpectServiceWithoutSurvivor();
}

TEST_F(ReplacedSpareTest, KnownBugRequestsWaitForTheMergeOfTwoSpares) {
  ASSERT_OK(TakeOffline(*first_spare_));
  WriteBlocks(4);
  left_->Kill();
  network_.SetLinkLatency(first_spare_->GetName(), right_->GetName(), 50ms);
  first_spare_->Start();
  right_->Start();
  const Status status = RunRequest(kWriteFirstBlock, 6s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "no answer within");
  ASSERT_OK(RunRequest(kReadFirstBlock, 5min));
}

TEST_F(ReplacedSpareTest, KnownBugFirstRunOfAReusedSpareIsNotMerged) {
  ASSERT_OK(TakeOffline(*first_spare_));
  WriteBlocks(4);
  first_spare_->Start();
  simulation_.RunFor(1s);
  StorageNode& second_spare = *FindReplica("spare");
  ASSERT_OK(TakeOffline(second_spare));
  WriteBlocks(2);
  left_->Kill();
  second_spare.Start();
  right_->Start();
  ExpectKnownWait();
}

TEST_F(ReplacedSpareTest, ImageFromBeforeTheJoinIsNoWitness) {
  StorageNode& second_spare = *std::ranges::find_if(
      cluster_.GetStorageNodes(), [&](const StorageNode& node) { return GetState(node).empty(); });
  const StorageNode::Image image = second_spare.SaveImage();
  ASSERT_OK(TakeOffline(*first_spare_));
  WriteBlocks(3);
  CrashOwner();
  left_->Kill();
  second_spare.PowerOff();
  second_spare.RestoreImage(image);
  for (StorageNode* node : {&second_spare, first_spare_, right_}) node->Start();
  GetGateway(0).Start();
  simulation_.RunFor(10s);
  ASSERT_OK(TrustServer(second_spare));
  EXPECT_TRUE(absl::IsDeadlineExceeded(ReadDisk()));
  EXPECT_FALSE(HasReached("metadata.store_rolled_back"));
  left_->Start();
  ASSERT_OK(ReadDisk());
}

TEST_F(ReplacedSpareTest, AbandonedWriteOfAFormerSpareIsNotMerged) {
  ASSERT_OK(WriteToOneReplica(*first_spare_, *left_));
  CrashOwner();
  ASSERT_OK(TakeOffline(*first_spare_));
  ASSERT_OK(ForceTakeover());
  WriteBlocks(2, /*gateway_index=*/1);
  ASSERT_OK(ReadDisk(1));
  left_->Kill();
  first_spare_->Start();
  right_->Start();
  simulation_.RunFor(10s);
  left_->Start();
  ASSERT_OK(ReadEachCopy(1));
}

class SharedDiskRepairTest : public MirrorScenario {
 protected:
  SharedDiskRepairTest() : MirrorScenario({.storage_count = 3}) {}
};

TEST_F(SharedDiskRepairTest, RepairEndsWhileTwoGatewaysWrite) {
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' shared: true"));
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(WriteDisk());
  // A fetch then takes longer than a generation lasts.
  for (const StorageNode& source : cluster_.GetStorageNodes()) {
    network_.SetLinkLatency(source.GetName(), right_->GetName(), 200ms);
  }
  right_->Start();
  for (size_t index = 0; index < 500; ++index) {
    ASSERT_OK(cluster_.RunRequest(GetGateway(index % 2), "disk", kWriteFirstBlock));
    simulation_.RunFor(20ms);
  }
  EXPECT_EQ(GetState(*right_), "current");
  ASSERT_OK(ReadEachCopy());
}

class UncontactedSpareTest : public JointCopyTest {
 protected:
  // The survivor's restart makes the bypass a sealed change.
  void FailSurvivorAndOwnerAfterASealedBypass() {
    GetGateway(0).Pause();
    right_->Kill();
    left_->Kill();
    left_->Start();
    ASSERT_OK(WaitForState(*right_, "offline"));
    simulation_.RunFor(1s);
    ASSERT_EQ(CountReplicas("spare"), 1);
    CrashOwner();
    left_->Kill();
  }

  void StartBypassedServerAndGateway() {
    right_->Start();
    GetGateway(0).Start();
    simulation_.RunFor(10s);
  }
};

TEST_F(UncontactedSpareTest, BypassedReplicaServes) {
  ASSERT_NO_FATAL_FAILURE(FailSurvivorAndOwnerAfterASealedBypass());
  StartBypassedServerAndGateway();
  ExpectServiceWithoutSurvivor();
}

TEST_F(UncontactedSpareTest, BypassedReplicaWaitsAfterAnUndetectedRollback) {
  const StorageNode::Image image = right_->SaveImage();
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_NO_FATAL_FAILURE(FailSurvivorAndOwnerAfterASealedBypass());
  right_->RestoreImage(image);
  StartBypassedServerAndGateway();
  EXPECT_TRUE(absl::IsDeadlineExceeded(ReadDisk()));
  left_->Start();
  ASSERT_OK(ReadDisk());
}

// Every reachable node is in the same state as in the previous test.
TEST_F(UncontactedSpareTest, KnownBugUnacknowledgedWriteOfTheSurvivorIsAwaited) {
  ASSERT_OK(WriteToOneReplica(*left_, *right_));
  ASSERT_NO_FATAL_FAILURE(FailSurvivorAndOwnerAfterASealedBypass());
  StartBypassedServerAndGateway();
  ExpectKnownWait();
}

// The parameters are the number of servers and the interval between their stops.
class OrderlyShutdownTest : public Scenario,
                            public ::testing::WithParamInterface<std::tuple<size_t, int>> {
 protected:
  // Many segments have many placements of their spares.
  OrderlyShutdownTest() : Scenario({.storage_count = std::get<0>(GetParam())}, kSlotCount) {}

  static constexpr int kSlotCount = 64;
};

TEST_P(OrderlyShutdownTest, DiskServesWithoutTheServerThatStoppedLast) {
  constexpr DiskRequest kReadEachSegment{RequestKind::kRead, 0, kSlotCount * kStripeSize};
  ASSERT_OK(cluster_.CallAdmin(
      "resize_disk", fmt::format("name: 'disk' size_bytes: {}", kReadEachSegment.length)));
  GetGateway(0).Kill();
  simulation_.RunFor(10ms);
  // Its watermark files do not outlast the shutdown of its machine.
  GetGateway(0).PowerOff();
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    node.GetServer()->HandOver([] {});
    simulation_.RunFor(std::chrono::milliseconds(std::get<1>(GetParam())));
    node.Kill();
  }
  for (SimulatedNode* node : cluster_.ListNodes()) node->Kill();
  StorageNode& last_server = cluster_.GetStorageNodes().back();
  for (SimulatedNode* node : cluster_.ListNodes()) {
    if (node != &last_server) node->Start();
  }
  simulation_.RunFor(5s);
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk", kReadEachSegment));
  ASSERT_OK(WriteDisk());
  last_server.Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk", kReadEachSegment));
}

INSTANTIATE_TEST_SUITE_P(ServerCountsAndIntervals, OrderlyShutdownTest,
                         ::testing::Combine(::testing::Values(2, 3, 6), ::testing::Values(5, 500)));

}  // namespace
}  // namespace petal
