// Requests wait where no witness can tell an old image from a power loss, and only there.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

using ::testing::HasSubstr;

class OldImageTest : public MirrorScenario {
 protected:
  explicit OldImageTest(size_t storage_count = 2, FeatureLevel level = kMaxFeatureLevel)
      : MirrorScenario({.storage_count = storage_count, .cluster = {.max_feature_level = level}}) {}

  void PowerOffSite() {
    CrashOwner();
    for (SimulatedNode* node : cluster_.ListNodes()) node->PowerOff();
  }

  void StartNodesExcept(const SimulatedNode* absent_node) {
    for (SimulatedNode* node : cluster_.ListNodes()) {
      if (node != absent_node) node->Start();
    }
    simulation_.RunFor(10s);
  }

  // No heartbeat reports the write that follows the image.
  StorageNode::Image SaveImageAndWrite(const StorageNode& node) {
    StorageNode::Image image = node.SaveImage();
    EXPECT_EQ(RunRequest(kWriteFirstBlock), absl::OkStatus());
    return image;
  }

  void StopServersCleanly() {
    size_t stopped_count = 0;
    for (StorageNode* node : {left_, right_})
      node->GetServer()->RecordStop([&] { ++stopped_count; });
    EXPECT_TRUE(simulation_.RunUntil([&] { return stopped_count == 2; }, 10s));
  }

  // Returns the problems that the status lists.
  std::string ExpectReadToWait() {
    EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDeadlineExceeded);
    const pb::ClusterStatus status = cluster_.CallAdmin("get_status").value().status();
    EXPECT_EQ(status.health(), "unavailable");
    return fmt::to_string(fmt::join(status.problems(), "\n"));
  }
};

TEST_F(OldImageTest, StatusNamesTheNodesWhoseReturnEndsTheWait) {
  PowerOffSite();
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  right_->Start();
  simulation_.RunFor(20s);
  EXPECT_THAT(cluster_.CallAdmin("get_status")->status().problems(0),
              HasSubstr("the return of gateway-0, " + left_->GetName() + " can"));
  StartNodesExcept(left_);
  EXPECT_THAT(ExpectReadToWait(), AllOf(HasSubstr("the return of " + left_->GetName() + " can"),
                                        HasSubstr("server trust " + right_->GetName()),
                                        Not(HasSubstr("accept-data-loss"))));
  ASSERT_OK(ReadEachCopy());
}

TEST_F(OldImageTest, RebootedSoleMemberWaitsForTrustAfterEachReboot) {
  ASSERT_OK(TakeOffline(*right_));
  for (int count = 0; count < 2; ++count) {
    ASSERT_OK(WriteDisk());
    PowerOffSite();
    StartNodesExcept(right_);
    EXPECT_THAT(ExpectReadToWait(), HasSubstr("no other node"));
    ASSERT_OK(TrustServer(*left_));
    ASSERT_OK(ReadDisk());
  }
}

TEST_F(OldImageTest, TrustNeedsARunningServer) {
  ASSERT_OK(TakeOffline(*right_));
  EXPECT_THAT(GetMessage(TrustServer(*right_).status()), HasSubstr("start it first"));
  EXPECT_TRUE(absl::IsNotFound(cluster_.CallAdmin("trust_servers", "names: 'other'").status()));
}

TEST_F(OldImageTest, TrustOverridesNeitherTheGatewayNorTheHostMemory) {
  const StorageNode::Image image = SaveImageAndWrite(*right_);
  GetGateway(0).Kill();
  for (StorageNode* node : {left_, right_}) node->PowerOff();
  right_->RestoreImage(image);
  StartNodesExcept(left_);
  ASSERT_OK(TrustServer(*right_));
  ExpectReadToWait();
  left_->Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());

  const StorageNode::Image second_image = SaveImageAndWrite(*right_);
  CrashOwner();
  for (StorageNode* node : {left_, right_}) node->Kill();
  right_->RestoreImage(second_image);
  StartNodesExcept(left_);
  EXPECT_THAT(TrustServer(*right_).value().notices(), ElementsAre(HasSubstr("old data")));
  ExpectReadToWait();
  ASSERT_OK(ReadEachCopy());
}

TEST_F(OldImageTest, LaterRestartsDoNotProveAnImage) {
  const StorageNode::Image image = SaveImageAndWrite(*right_);
  PowerOffSite();
  right_->RestoreImage(image);
  StartNodesExcept(left_);
  right_->Kill();
  StartNodesExcept(left_);
  right_->GetServer()->RecordStop([] {});
  simulation_.RunFor(1s);
  right_->Kill();
  StartNodesExcept(left_);
  ExpectReadToWait();
  ASSERT_OK(ReadEachCopy());
}

TEST_F(OldImageTest, KilledServerServesWithoutItsPeerAndTheGatewaysMemory) {
  CrashOwner();
  for (SimulatedNode* node : cluster_.ListNodes()) node->Kill();
  StartNodesExcept(left_);
  ASSERT_OK(ReadDisk());
}

TEST_F(OldImageTest, CleanStopNeedsNoMetadataServer) {
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Kill();
  StopServersCleanly();
  EXPECT_EQ(RunRequest(kWriteFirstBlock, 1s).code(), StatusCode::kDeadlineExceeded);
  PowerOffSite();
  StartNodesExcept(left_);
  ASSERT_OK(ReadDisk());
}

TEST_F(OldImageTest, RecordedStopsRevealImagesOfBothMembers) {
  const StorageNode::Image left_image = left_->SaveImage();
  const StorageNode::Image right_image = SaveImageAndWrite(*right_);
  StopServersCleanly();
  PowerOffSite();
  left_->RestoreImage(left_image);
  right_->RestoreImage(right_image);
  StartNodesExcept(nullptr);
  ExpectReadToWait();
}

// The parameter is whether the machines of the servers reboot.
class DamagedTailTest : public OldImageTest, public ::testing::WithParamInterface<bool> {
 protected:
  DamagedTailTest() : OldImageTest(/*storage_count=*/3) {}

  void DamageUnacknowledgedWrite() {
    ASSERT_OK(WriteToOneReplica(*left_, *right_));
    right_->Kill();
    GetParam() ? PowerOffSite() : CrashOwner();
    CorruptFirstBlock(*left_, /*write=*/2);
    simulation_.RunFor(5s);
    StartNodesExcept(right_);
    ASSERT_OK(TrustServer(*left_));
    EXPECT_THAT(ExpectReadToWait(), HasSubstr("without " + right_->GetName()));
  }
};

TEST_P(DamagedTailTest, SegmentWaitsForThePeersOlderBlock) {
  ASSERT_NO_FATAL_FAILURE(DamageUnacknowledgedWrite());
  ASSERT_OK(ReadEachCopy());
}

TEST_P(DamagedTailTest, KnownBugOtherBlocksWaitForADamagedTail) {
  ASSERT_NO_FATAL_FAILURE(DamageUnacknowledgedWrite());
  const Status status = RunRequest({RequestKind::kRead, kBlockSize});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "no answer within");
}

TEST_P(DamagedTailTest, OperatorCanGiveUpThePeer) {
  ASSERT_NO_FATAL_FAILURE(DamageUnacknowledgedWrite());
  cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'").IgnoreError();
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk' is_gateway_stopped: true"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_OK(ReadDisk());
}

INSTANTIATE_TEST_SUITE_P(Reboots, DamagedTailTest, ::testing::Bool());

class OldImageBesideSpareTest : public OldImageTest {
 protected:
  OldImageBesideSpareTest() : OldImageTest(/*storage_count=*/3) {}

  StorageNode& FindUnusedServer() {
    return *std::ranges::find_if(cluster_.GetStorageNodes(),
                                 [&](const StorageNode& node) { return GetState(node).empty(); });
  }
};

TEST_F(OldImageBesideSpareTest, KnownBugSurvivorWaitsBesideTheImageOfItsSpare) {
  StorageNode& spare = FindUnusedServer();
  const StorageNode::Image image = spare.SaveImage();
  right_->Kill();
  for (int count = 0; count < 3; ++count) ASSERT_OK(RunRequest(kWriteFirstBlock));
  PowerOffSite();
  spare.RestoreImage(image);
  StartNodesExcept(nullptr);
  const bool is_served = RunRequest(kReadFirstBlock).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_served), "is_served");
  ASSERT_OK(TrustServer(*left_));
  ASSERT_OK(ReadEachCopy());
}

TEST_F(OldImageBesideSpareTest, ImageOfANewSpareDoesNotPromoteTheBypassedReplica) {
  StorageNode& spare = FindUnusedServer();
  const StorageNode::Image image = spare.SaveImage();
  right_->Kill();
  EXPECT_EQ(RunRequest(kWriteFirstBlock), absl::OkStatus());
  PowerOffSite();
  spare.RestoreImage(image);
  StartNodesExcept(left_);
  EXPECT_FALSE(HasReached("metadata.store_rolled_back"));
  ExpectReadToWait();
  ASSERT_OK(ReadEachCopy());
}

TEST_F(OldImageBesideSpareTest, SpareRestoresTheWriteThatTheSurvivorsImageLacks) {
  ASSERT_OK(TakeOffline(*right_));
  ASSERT_OK(WriteDisk());
  const StorageNode::Image image = SaveImageAndWrite(*left_);
  PowerOffSite();
  left_->RestoreImage(image);
  StartNodesExcept(right_);
  ASSERT_OK(ReadDisk());
}

class OldImageDuringUpgradeTest : public OldImageTest {
 protected:
  OldImageDuringUpgradeTest() : OldImageTest(/*storage_count=*/2, kMinFeatureLevel) {}
};

TEST_F(OldImageDuringUpgradeTest, SegmentWaitsForThePeer) {
  const StorageNode::Image image = SaveImageAndWrite(*right_);
  PowerOffSite();
  right_->RestoreImage(image);
  StartNodesExcept(left_);
  EXPECT_THAT(GetMessage(TrustServer(*right_).status()), HasSubstr("feature level 3"));
  ExpectReadToWait();
  ASSERT_OK(ReadEachCopy());
}

TEST_F(OldImageDuringUpgradeTest, HostMemoryRevealsImagesOfBothMembers) {
  const StorageNode::Image left_image = left_->SaveImage();
  const StorageNode::Image right_image = SaveImageAndWrite(*right_);
  CrashOwner();
  for (SimulatedNode* node : cluster_.ListNodes()) node->Kill();
  left_->RestoreImage(left_image);
  right_->RestoreImage(right_image);
  StartNodesExcept(nullptr);
  ExpectReadToWait();
}

}  // namespace
}  // namespace petal
