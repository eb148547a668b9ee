#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "metadata/commands/clone_commands.h"
#include "simulation/scenarios/clone_scenario.h"

namespace petal {
namespace {

using ::testing::HasSubstr;

TEST_F(CloneTest, TrimsStayAfterSnapshotDeletionAndCompaction) {
  for (uint64_t round = 0; round < 3; ++round) {
    ASSERT_OK(ChangeBlocks(round));
    ASSERT_OK(CreateAttachedSnapshot(std::to_string(round)));
  }
  for (const std::string name : {"1", "0", "2"}) {
    ASSERT_OK(Detach("clone@" + name));
    ASSERT_OK(cluster_.CallAdmin("delete_snapshot", "disk: 'clone' snapshot: '" + name + "'"));
    ASSERT_OK(ReadWithoutEachServer());
  }
  EXPECT_TRUE(HasReached("blockstore.index_compacted"));
}

TEST_F(CloneTest, TrimOfEverythingTakesNoSpaceAndSurvivesFullCopies) {
  ASSERT_OK(ChangeBlocks(0));
  ASSERT_OK(Send({RequestKind::kWriteZeroes, 0, kDiskSize}));
  for (StorageNode* node : homes_) {
    EXPECT_EQ(node->GetStores().front()->GetUsage().used_bytes, 0);
    node->Kill();
    node->Wipe();
    node->Start();
    ASSERT_OK(cluster_.WaitUntilHealthy());
  }
  ASSERT_OK(ReadWithoutEachServer());
}

TEST_F(CloneTest, TrimsAndFillsSurviveAMergeFromTheSpare) {
  ASSERT_OK(CreateAttachedSnapshot("empty"));
  ASSERT_OK(ChangeBlocks(0));
  ASSERT_OK(CreateAttachedSnapshot("changed"));
  for (const bool flattens : {false, true}) {
    GetCoverageCounts()["repair.merge"] = 0;
    homes_[0]->Kill();
    ASSERT_OK(flattens ? Flatten() : ChangeBlocks(1));
    homes_[1]->Kill();
    homes_[0]->Start();
    ASSERT_OK(ReadExports());
    EXPECT_TRUE(HasReached("repair.merge"));
    ASSERT_OK(ReadWithoutEachServer());
  }
}

TEST_F(CloneTest, NewOwnerReplaysAWhiteoutAndAFill) {
  ASSERT_OK(CreateAttachedSnapshot("empty"));
  ASSERT_OK(ChangeBlocks(0));
  for (const std::string operation : {"whiteout", "fill"}) {
    ASSERT_OK(Send({RequestKind::kRead, 0, kDiskSize}));
    if (operation == "fill") {
      StartFlatten();
    } else {
      GetGateway(1).SubmitRequest("clone",
                                  {RequestKind::kWriteZeroes, 4 * kStripeSize, kStripeSize});
    }
    const std::string& gateway = GetGateway(1).GetName();
    network_.SetLinkLatency(gateway, homes_[1]->GetName(), 6ms);
    ASSERT_OK(cluster_.WaitForMark("client." + operation));
    simulation_.RunFor(4ms);
    network_.ResetConnections(gateway);
    GetGateway(1).PowerOff();
    network_.Heal();
    GetGateway(1).Start();
    ASSERT_OK(cluster_.WaitForMark("repair.replay_" + operation));
    ASSERT_OK(ReadWithoutEachServer());
  }
  ASSERT_OK(WaitForFlatten());
}

TEST_F(CloneTest, KnownBlockOfTheParentNeedsNoServerOfTheClone) {
  ASSERT_OK(Send({RequestKind::kWrite, kDiskSize / 2, kDiskSize / 2}));
  ASSERT_OK(ReadExports());
  for (StorageNode* node : homes_) node->Pause();
  ASSERT_OK(Send({RequestKind::kRead, 0, kDiskSize / 2}, "clone", 10ms));
  simulation_.RunFor(5s);
  // Without the lease, another gateway may have written the block.
  EXPECT_TRUE(absl::IsDeadlineExceeded(Send(kReadFirstBlock)));
}

TEST_F(CloneTest, GatewayForgetsAbsentBlocksThatAnotherOwnerMayHaveWritten) {
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'clone' gateway: 'gateway-0' shared: true"));
  ASSERT_OK(ReadExports());
  ASSERT_TRUE(HasReached("client.direct_parent_read"));
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "clone", kWriteFirstBlock));
  ASSERT_OK(ReadExports());
}

TEST_F(CloneTest, GrownCloneDoesNotShowLaterDataOfItsParentDisk) {
  for (const std::string name : {"disk", "clone"}) {
    ASSERT_OK(cluster_.CallAdmin("resize_disk",
                                 fmt::format("name: '{}' size_bytes: {}", name, 2 * kDiskSize)));
  }
  ASSERT_OK(RunRequest({RequestKind::kWrite, kDiskSize, kDiskSize}));
  ASSERT_OK(Send({RequestKind::kWrite, kDiskSize - 100, 200}));
  ASSERT_OK(ReadExports());
  ASSERT_OK(Flatten());
  ASSERT_OK(ReadExports());
}

TEST_F(CloneTest, ChainHasALimitedDepthThatAFlattenOfItsMiddleReduces) {
  std::string parent = "clone";
  for (int depth = 2; depth <= kMaxCloneDepth; ++depth) {
    ASSERT_OK(ChangeBlocks(depth, parent));
    ASSERT_OK(CreateAttachedSnapshot("base", parent));
    const std::string name = fmt::format("depth-{}", depth);
    ASSERT_OK(CreateClone(std::exchange(parent, name) + "@base", name));
  }
  ASSERT_OK(CreateAttachedSnapshot("base", parent));
  EXPECT_THAT(GetMessage(CreateClone(parent + "@base", "refused")),
              HasSubstr("at most 16 ancestors"));
  ASSERT_OK(ReadExports());
  ASSERT_OK(Flatten("depth-8"));
  ASSERT_OK(CreateClone(parent + "@base", "accepted"));
  ASSERT_OK(ReadExports());
}

TEST_F(CloneTest, FlattenKeepsEverySnapshotAndReleasesTheParent) {
  for (uint64_t round = 0; round < 4; ++round) {
    ASSERT_OK(CreateAttachedSnapshot(std::to_string(round)));
    ASSERT_OK(ChangeBlocks(round));
  }
  ASSERT_OK(ReadExports());
  EXPECT_THAT(GetMessage(DeleteImage()), HasSubstr("has clones: clone;"));
  ASSERT_OK(Flatten());
  ASSERT_OK(DeleteImage());
  left_->Kill();
  right_->Kill();
  ASSERT_OK(ReadExports());
  ASSERT_OK(ChangeBlocks(5));
  ASSERT_OK(ReadWithoutEachServer());
}

TEST_F(CloneTest, FlattenRewritesABlockThatEveryLayerHas) {
  ASSERT_OK(CreateAttachedSnapshot("empty"));
  for (int index = 1; index < 512; ++index) {
    ASSERT_OK(Send(kWriteFirstBlock));
    ASSERT_OK(
        cluster_.CallAdmin("create_snapshot", fmt::format("disk: 'clone' snapshot: '{}'", index)));
  }
  ASSERT_OK(Send(kWriteFirstBlock));
  ASSERT_OK(Flatten());
  ASSERT_OK(Attach("clone@300"));
  ASSERT_OK(ReadExports());
}

TEST_F(CloneTest, InterruptedFlattenOfADetachedCloneResumesAtItsAttachment) {
  ASSERT_OK(ChangeBlocks(0));
  ASSERT_OK(Detach("clone"));
  for (StorageNode* node : homes_) network_.SetLinkLatency("admin", node->GetName(), 100ms);
  StartFlatten();
  ASSERT_OK(cluster_.WaitForMark("client.fill"));
  EXPECT_THAT(GetMessage(cluster_.CallAdmin("delete_disk", "name: 'clone'").status()),
              HasSubstr("--cancel"));
  command_.CancelAll();
  simulation_.RunFor(10s);
  EXPECT_EQ(ShowDisk().flatten().state(), "paused");
  EXPECT_FALSE(DeleteImage().ok());
  ASSERT_OK(Attach("clone"));
  simulation_.RunFor(10s);
  ASSERT_OK(DeleteImage());
  ASSERT_OK(ReadWithoutEachServer());
}

TEST_F(CloneTest, FlattenContinuesAtItsPositionAfterACancellationAndACrash) {
  constexpr uint64_t kLargeSize = 16 * kMiB;
  ASSERT_OK(
      cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", kLargeSize)));
  ASSERT_OK(RunRequest({RequestKind::kWrite, 0, kLargeSize}));
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'large'"));
  ASSERT_OK(CreateClone("disk@large", "large"));
  for (const StorageNode& node : cluster_.GetStorageNodes())
    network_.SetLinkLatency(GetGateway(1).GetName(), node.GetName(), 50ms);
  StartFlatten("large");
  while (ShowDisk("large").flatten().done_bytes() == 0) {
    ASSERT_NE(command_.GetTaskCount(), 0);
    simulation_.RunFor(10ms);
  }
  ASSERT_OK(cluster_.CallAdmin("flatten_disk", "name: 'large' action: CANCEL"));
  ASSERT_TRUE(absl::IsCancelled(WaitForFlatten()));
  EXPECT_EQ(ShowDisk("large").flatten().state(), "cancelled");
  StartFlatten("large");
  ASSERT_OK(cluster_.WaitForMark("client.flatten_resumed"));
  for (SimulatedNode* node : cluster_.ListNodes()) node->PowerOff();
  network_.Heal();
  for (SimulatedNode* node : cluster_.ListNodes()) node->Start();
  ASSERT_OK(cluster_.WaitForMark("client.flatten_resumed"));
  ASSERT_OK(WaitForFlatten());
  ASSERT_OK(ReadExports());
}

// The parameter is whether the clone's servers miss the unlink, and would still accept a fill.
class FormerOwnerFillTest : public CloneTest, public ::testing::WithParamInterface<bool> {};

TEST_P(FormerOwnerFillTest, FillIsDroppedAfterAnotherOwnerHasFinishedTheFlatten) {
  ASSERT_OK(Send(kWriteFirstBlock));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'clone' gateway: 'gateway-0' shared: true"));
  // The fills have the parent's data, and wait for the clone's records.
  for (StorageNode* node : homes_) network_.SetLinkLatency("gateway-1", node->GetName(), 10ms);
  StartFlatten();
  ASSERT_OK(cluster_.WaitForMark("client.fill_prepared"));
  GetGateway(1).Pause();
  network_.ResetConnections("gateway-1");
  network_.Heal();
  if (GetParam()) {
    ASSERT_OK(cluster_.RunRequest(GetGateway(0), "clone", kReadFirstBlock));
    for (StorageNode* node : homes_) cluster_.PartitionFromMetadata(*node);
  }
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "clone", kReadFirstBlock));
  ASSERT_OK(WaitForFlatten());
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "clone", {RequestKind::kWriteZeroes, 0, kDiskSize}));
  GetGateway(1).Start();
  ASSERT_OK(ReadExports());
  ASSERT_OK(Send(kWriteFirstBlock));
  EXPECT_TRUE(HasReached("client.fill_of_earlier_ownership_period"));
}

INSTANTIATE_TEST_SUITE_P(ServersMissUnlink, FormerOwnerFillTest, ::testing::Bool());

TEST_F(CloneTest, DamagedCopyOfTheParentIsNotCopiedIntoTheClone) {
  CorruptBlock(*left_, 1, 0);
  CorruptBlock(*right_, 1, kBlockSize);
  ASSERT_OK(Flatten());
  ASSERT_OK(ReadWithoutEachServer());
}

TEST_F(CloneTest, LostBlockOfTheParentFailsTheFlattenUntilItIsOverwritten) {
  for (StorageNode* node : {left_, right_}) CorruptFirstBlock(*node);
  cluster_.GetHistory().AllowError(StatusCode::kDataLoss);
  EXPECT_TRUE(absl::IsDataLoss(Send(kReadFirstBlock)));
  EXPECT_TRUE(absl::IsDataLoss(Flatten()));
  EXPECT_EQ(ShowDisk().parent(), "disk@image");
  ASSERT_OK(Send(kWriteFirstBlock));
  ASSERT_OK(Flatten());
  ASSERT_OK(ReadExports());
}

TEST_F(CloneTest, OwnBlocksServeWhileTheParentIsUnavailable) {
  ASSERT_OK(Send({RequestKind::kWrite, kStripeSize, kStripeSize}));
  left_->Kill();
  simulation_.RunFor(2s);
  EXPECT_EQ(ShowDisk().health(), "degraded");
  EXPECT_EQ(ShowDisk().min_current_copy_count(), 1);
  EXPECT_THAT(cluster_.CallAdmin("get_status").value().status().disks_at_risk(),
              ::testing::Contains("clone"));
  right_->Kill();
  ASSERT_TRUE(absl::IsDeadlineExceeded(Send(kReadFirstBlock, "clone", 5s)));
  EXPECT_EQ(ShowDisk().health(), "unavailable");
  ASSERT_OK(Send({RequestKind::kRead, kStripeSize, kStripeSize}));
  ASSERT_OK(Send(kWriteFirstBlock));
  ASSERT_OK(Detach("clone"));
  simulation_.RunFor(1s);
  EXPECT_TRUE(GetGateway(1).ListPendingRequests().empty());
}

TEST_F(CloneTest, ReadFollowsAPartialWriteThatWaitsForTheParent) {
  for (StorageNode* node : {left_, right_}) node->Kill();
  GetGateway(1).SubmitRequest("clone", {RequestKind::kWrite, 0, 512});
  GetGateway(1).SubmitRequest("clone", kReadFirstBlock);
  simulation_.RunFor(3s);
  for (StorageNode* node : {left_, right_}) node->Start();
  ASSERT_OK(ReadExports());
}

TEST_F(CloneTest, KnownBugReachableBlockWaitsBehindATrimThatNeedsTheParent) {
  ASSERT_OK(Send(kWriteFirstBlock));
  for (StorageNode* node : {left_, right_}) node->Kill();
  GetGateway(1).SubmitRequest("clone", {RequestKind::kWriteZeroes, 0, 2 * kBlockSize});
  const Status status = Send(kReadFirstBlock, "clone", 15s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "no answer within");
  for (StorageNode* node : {left_, right_}) node->Start();
  ASSERT_OK(ReadExports());
}

TEST_F(CloneTest, DetachOfTheParentSnapshotAbortsNoReadOfTheClone) {
  ASSERT_OK(Attach("disk@image"));
  for (StorageNode* node : {left_, right_}) node->Kill();
  ASSERT_TRUE(absl::IsDeadlineExceeded(Send(kReadFirstBlock, "clone", 1s)));
  ASSERT_OK(Detach("disk@image"));
  for (StorageNode* node : {left_, right_}) node->Start();
  ASSERT_OK(ReadExports());
}

TEST_F(CloneTest, DetachOfACloneAbortsNoReadThatItSharesWithAnother) {
  ASSERT_OK(CreateClone("disk@image", "other"));
  for (StorageNode* node : {left_, right_}) node->Kill();
  for (const std::string name : {"clone", "other"})
    ASSERT_TRUE(absl::IsDeadlineExceeded(Send(kReadFirstBlock, name, 1s)));
  ASSERT_TRUE(HasReached("client.shared_parent_read"));
  ASSERT_OK(Detach("clone"));
  simulation_.RunFor(3s);
  for (StorageNode* node : {left_, right_}) node->Start();
  ASSERT_OK(ReadExports());
  simulation_.RunFor(3s);
  EXPECT_TRUE(GetGateway(1).ListPendingRequests().empty());
}

TEST_F(CloneTest, ReadThatOutlivesADetachKeepsTheGrandparent) {
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'clone' snapshot: 'base'"));
  ASSERT_OK(Detach("clone"));
  ASSERT_OK(CreateClone("clone@base", "second"));
  for (StorageNode* node : homes_) node->Pause();
  ASSERT_TRUE(absl::IsDeadlineExceeded(Send(kReadFirstBlock, "second", 5ms)));
  ASSERT_OK(Detach("second"));
  ASSERT_OK(Attach("second"));
  ASSERT_TRUE(absl::IsDeadlineExceeded(Send(kReadFirstBlock, "second", 5ms)));
  ASSERT_TRUE(HasReached("client.shared_parent_read"));
  for (StorageNode* node : homes_) node->Start();
  ASSERT_OK(ReadExports());
}

TEST_F(CloneTest, ParentServesFromServersThatAreCutFromTheLeader) {
  ASSERT_OK(Detach("clone"));
  simulation_.RunFor(3s);
  for (StorageNode* node : {left_, right_}) cluster_.PartitionFromMetadata(*node);
  ASSERT_OK(Attach("clone"));
  ASSERT_OK(ReadExports());
}

TEST_F(CloneTest, MetadataRecoveryKeepsLinksTrimsAndNewNames) {
  ASSERT_OK(ChangeBlocks(0));
  ASSERT_OK(CreateAttachedSnapshot("base"));
  ASSERT_OK(CreateClone("clone@base", "flat"));
  ASSERT_OK(Flatten("flat"));
  ASSERT_OK(ChangeBlocks(1, "flat"));
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(cluster_.CallAdmin("rename_disk", "name: 'disk' new_name: 'renamed'"));
  ASSERT_OK(RecoverMetadata());
  EXPECT_EQ(ShowDisk().parent(), "renamed@image");
  EXPECT_EQ(ShowDisk("flat").parent(), "");
  EXPECT_THAT(
      GetMessage(
          cluster_.CallAdmin("delete_snapshot", "disk: 'renamed' snapshot: 'image'").status()),
      HasSubstr("has clones"));
  ASSERT_OK(ReadWithoutEachServer());
}

TEST_F(CloneTest, MetadataRecoveryRestoresNoLinkThatOnlyTheGatewaySawRemoved) {
  for (const MetadataNode& node : cluster_.GetMetadataNodes()) {
    for (const StorageNode& server : cluster_.GetStorageNodes())
      network_.SetLinkLatency(node.GetName(), server.GetName(), 100ms);
  }
  ASSERT_OK(Flatten());
  ASSERT_OK(ChangeBlocks(0));
  ASSERT_FALSE(HasReached("client.whiteout"));
  for (const MetadataNode& node : cluster_.GetMetadataNodes())
    network_.ResetConnections(node.GetName());
  network_.Heal();
  ASSERT_OK(RecoverMetadata());
  EXPECT_TRUE(HasReached("recovery.parent_unlinked"));
  ASSERT_OK(ReadWithoutEachServer());
}

TEST_F(CloneTest, MetadataRecoveryKeepsAParentSnapshotThatOnlyItsCloneKnows) {
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(cluster_.WaitUntilHealthy());
  // Any other server would get a backup with the snapshot.
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    if (&node != left_) node.Kill();
  }
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'late'"));
  left_->Kill();
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    if (&node != left_ && &node != right_) node.Start();
  }
  simulation_.RunFor(2s);
  ASSERT_OK(CreateClone("disk@late", "late"));
  right_->Start();
  ASSERT_OK(RecoverMetadata());
  EXPECT_EQ(ShowDisk("late").parent(), "disk@recovered-2");
}

TEST_F(CloneTest, CloneOfALostParentFailsReadsUntilTheLossIsAccepted) {
  ASSERT_OK(Send({RequestKind::kWrite, kStripeSize, kStripeSize}));
  for (StorageNode* node : {left_, right_}) node->Kill();
  ASSERT_OK(RecoverMetadata());
  EXPECT_EQ(ShowDisk().health(), "unavailable");
  cluster_.GetHistory().AllowError(StatusCode::kDataLoss);
  EXPECT_FALSE(Send(kReadFirstBlock).ok());
  ASSERT_EQ(ShowDisk().parent(), "(lost)");
  EXPECT_EQ(cluster_.CallAdmin("get_status").value().status().health(), "unavailable");
  ASSERT_OK(Detach("clone"));
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'clone'"));
  EXPECT_EQ(ShowDisk().parent(), "");
  ASSERT_OK(Attach("clone"));
  ASSERT_OK(Send({RequestKind::kRead, kStripeSize, kStripeSize}));
}

TEST_F(CloneTest, KnownBugParentThatARecoveryMissedStaysLostAfterItsServersReturn) {
  for (StorageNode* node : {left_, right_}) node->Kill();
  ASSERT_OK(RecoverMetadata());
  for (StorageNode* node : {left_, right_}) node->Start();
  simulation_.RunFor(30s);
  cluster_.GetHistory().AllowError(StatusCode::kDataLoss);
  const Status status = Send(kReadFirstBlock);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "DATA_LOSS");
}

TEST_F(CloneTest, DiskRecoveryKeepsTheTrimsOfAnOutdatedReplicaAndOfASpare) {
  ASSERT_OK(ChangeBlocks(0));
  homes_[0]->Kill();
  ASSERT_OK(Send({RequestKind::kWrite, 6 * kStripeSize}));
  ListCloneServers("spare").at(0)->Kill();
  ASSERT_OK(Send({RequestKind::kWriteZeroes, 6 * kStripeSize, kStripeSize}));
  ASSERT_OK(Detach("clone"));
  homes_[1]->Kill();
  homes_[0]->Start();
  simulation_.RunFor(20s);
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'clone'"));
  EXPECT_TRUE(HasReached("repair.salvage"));
  ASSERT_OK(Attach("clone"));
  ASSERT_OK(ReadWithoutEachServer());
}

TEST_F(CloneTest, RecoveryOfTheParentNeedsItsClonesDetached) {
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  for (StorageNode* node : {left_, right_}) node->Kill();
  simulation_.RunFor(20s);
  EXPECT_THAT(GetMessage(cluster_.CallAdmin("recover_disk", "name: 'disk'").status()),
              HasSubstr("petal disk detach clone"));
}

TEST_F(CloneTest, RecoveryOfTheParentMustIncludeItsClonesAndKeepsTheirRecords) {
  ASSERT_OK(Send({RequestKind::kWrite, 0, kStripeSize}));
  ASSERT_OK(Send({RequestKind::kWriteZeroes, kStripeSize, kStripeSize}));
  ASSERT_OK(Detach("clone"));
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  for (StorageNode* node : {left_, right_}) node->Kill();
  simulation_.RunFor(20s);
  EXPECT_THAT(GetMessage(cluster_.CallAdmin("recover_disk", "name: 'disk'").status()),
              HasSubstr(": clone; add --include-clones"));
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk' includes_clones: true"));
  ASSERT_OK(Attach("clone"));
  ASSERT_OK(Send({RequestKind::kRead, 0, 2 * kStripeSize}));
}

class CloneDuringUpgradeTest : public Scenario {
 protected:
  CloneDuringUpgradeTest() : Scenario({.cluster = {.max_feature_level = kFeatureLevelV05}}) {}
};

TEST_F(CloneDuringUpgradeTest, CommandsWaitForTheFeatureLevel) {
  ASSERT_OK(CreateSnapshot("image"));
  for (const auto& [action, fields] :
       {std::pair("create_disk", "name: 'clone' parent: 'disk@image'"),
        std::pair("flatten_disk", "name: 'disk'"),
        std::pair("rename_disk", "name: 'disk' new_name: 'new'")}) {
    EXPECT_THAT(GetMessage(cluster_.CallAdmin(action, fields).status()),
                HasSubstr("needs feature level 3"));
  }
}

}  // namespace
}  // namespace petal
