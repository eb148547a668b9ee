// `metadata recover` serves no old device image that a witness refutes, or that none confirms.

#include <gmock/gmock.h>

#include "simulation/cluster/metadata_recovery.h"
#include "simulation/scenarios/mirror_scenario.h"
#include "simulation/scenarios/recovery_scenario.h"

namespace petal {
namespace {

using ::testing::HasSubstr;

class RecoveryWitnessTest : public MirrorScenario {
 protected:
  explicit RecoveryWitnessTest(FeatureLevel level = kMaxFeatureLevel)
      : MirrorScenario({.storage_count = 2, .cluster = {.max_feature_level = level}}) {}

  void DestroyMetadata() {
    for (MetadataNode& node : cluster_.GetMetadataNodes()) {
      node.PowerOff();
      node.Wipe();
    }
  }

  Status RecoverAndStart() {
    PETAL_RETURN_IF_ERROR(RunMetadataRecovery(cluster_, cluster_.GetMetadataNodes()[0], {}));
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
    simulation_.RunFor(10s);
    return absl::OkStatus();
  }

  void StopCleanly(StorageNode& node) {
    node.GetServer()->RecordStop([] {});
    simulation_.RunFor(1s);
    node.Kill();
  }

  void RestoreBothMembers(bool reboots) {
    DestroyMetadata();
    const StorageNode::Image left_image = left_->SaveImage();
    const StorageNode::Image right_image = right_->SaveImage();
    ASSERT_OK(RunRequest(kWriteFirstBlock));
    for (StorageNode* node : {left_, right_}) {
      reboots ? node->PowerOff() : node->Kill();
      node->RestoreImage(node == left_ ? left_image : right_image);
      node->Start();
    }
  }

  // Leaves left_ stopped with an image from its time as the only member, and no witness.
  void RestoreSoleMember(bool is_clean_stop) {
    ASSERT_OK(TakeOffline(*right_));
    for (int count = 0; count < 2; ++count) ASSERT_OK(RunRequest(kWriteFirstBlock));
    if (is_clean_stop) StopCleanly(*left_);
    const StorageNode::Image image = left_->SaveImage();
    left_->Start();
    ASSERT_OK(RunRequest(kWriteFirstBlock));
    CrashOwner();
    left_->PowerOff();
    left_->RestoreImage(image);
  }

  void ExpectRecoveredDiskToWait(const std::string& remedy) {
    for (StorageNode* node : {left_, right_}) node->Start();
    GetGateway(0).Start();
    ASSERT_OK(RecoverAndStart());
    EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDeadlineExceeded);
    EXPECT_THAT(cluster_.CallAdmin("get_status").value().status().problems(),
                Contains(HasSubstr(remedy)));
  }
};

TEST_F(RecoveryWitnessTest, RunningGatewayRevealsImagesOfBothMembers) {
  ASSERT_NO_FATAL_FAILURE(RestoreBothMembers(/*reboots=*/true));
  ExpectRecoveredDiskToWait("disk recover");
  ASSERT_NO_FATAL_FAILURE(RecoverAttachedDisk(cluster_, "disk", /*is_gateway_stopped=*/false));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_OK(ReadDisk());
}

TEST_F(RecoveryWitnessTest, RestartedGatewayRevealsImagesOfBothMembers) {
  // The gateway sends the watermarks of its first disk last, after more than one batch of calls.
  for (int index = 0; index < 40; ++index) {
    const std::string name = fmt::format("name: 'other-{}'", index);
    ASSERT_OK(cluster_.CallAdmin("create_disk", name + " size_bytes: 1048576 slot_count: 2"));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", name + " gateway: 'gateway-0'"));
  }
  ASSERT_NO_FATAL_FAILURE(RestoreBothMembers(/*reboots=*/true));
  GetGateway(0).Kill();
  ExpectRecoveredDiskToWait("disk recover");
}

TEST_F(RecoveryWitnessTest, NewOwnerRevealsATakeoverThatNoDeviceRecords) {
  const StorageNode::Image left_image = left_->SaveImage();
  const StorageNode::Image right_image = right_->SaveImage();
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-1' force: true"));
  DestroyMetadata();
  for (StorageNode* node : {left_, right_}) {
    node->PowerOff();
    node->RestoreImage(node == left_ ? left_image : right_image);
    node->Start();
  }
  ASSERT_OK(RecoverAndStart());
  EXPECT_THAT(GetGateway(0).ListDisks(), testing::IsEmpty());
}

TEST_F(RecoveryWitnessTest, RecoveryWaitsForTheGatewayIfEveryMemberHasRestarted) {
  ASSERT_NO_FATAL_FAILURE(RestoreBothMembers(/*reboots=*/true));
  GetGateway(0).Kill();
  EXPECT_THAT(GetMessage(RecoverAndStart()), HasSubstr("only gateway-0 can confirm"));
  ExpectRecoveredDiskToWait("disk recover");
}

// The parameter is whether the owner's process exits before the recovery.
class InheritedWriteTest : public RecoveryWitnessTest, public testing::WithParamInterface<bool> {};

TEST_P(InheritedWriteTest, OwnerThatHasOnlyReadRevealsImagesOfBothMembers) {
  const StorageNode::Image left_image = left_->SaveImage();
  const StorageNode::Image right_image = right_->SaveImage();
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  GetGateway(0).Kill();
  GetGateway(0).Start();
  simulation_.RunFor(1s);
  ASSERT_OK(ReadDisk());
  DestroyMetadata();
  for (StorageNode* node : {left_, right_}) {
    node->PowerOff();
    node->RestoreImage(node == left_ ? left_image : right_image);
  }
  if (GetParam()) GetGateway(0).Kill();
  ExpectRecoveredDiskToWait("disk recover");
}

INSTANTIATE_TEST_SUITE_P(Owners, InheritedWriteTest, testing::Bool());

TEST_F(RecoveryWitnessTest, HostMemoryRevealsImagesOfBothMembers) {
  ASSERT_NO_FATAL_FAILURE(RestoreBothMembers(/*reboots=*/false));
  CrashOwner();
  EXPECT_THAT(GetMessage(RecoverAndStart()), HasSubstr("older data than it acknowledged"));
}

TEST_F(RecoveryWitnessTest, HostMemoryRevealsAnImageOfAnEarlierCleanStop) {
  ASSERT_OK(TakeOffline(*right_));
  StopCleanly(*left_);
  const StorageNode::Image image = left_->SaveImage();
  left_->Start();
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  DestroyMetadata();
  CrashOwner();
  left_->Kill();
  left_->RestoreImage(image);
  for (StorageNode* node : {left_, right_}) node->Start();
  EXPECT_THAT(GetMessage(RecoverAndStart()), HasSubstr("older data than it acknowledged"));
}

TEST_F(RecoveryWitnessTest, EarlierCleanStopDoesNotProveASoleMember) {
  ASSERT_NO_FATAL_FAILURE(RestoreSoleMember(/*is_clean_stop=*/true));
  DestroyMetadata();
  ExpectRecoveredDiskToWait("server trust " + left_->GetName());
}

TEST_F(RecoveryWitnessTest, RecoveryDoesNotEndTheWaitOfASoleMember) {
  ASSERT_NO_FATAL_FAILURE(RestoreSoleMember(/*is_clean_stop=*/false));
  left_->Start();
  simulation_.RunFor(5s);
  DestroyMetadata();
  ExpectRecoveredDiskToWait("server trust " + left_->GetName());
}

class RecoveryWitnessDuringUpgradeTest : public RecoveryWitnessTest {
 protected:
  RecoveryWitnessDuringUpgradeTest() : RecoveryWitnessTest(kMinFeatureLevel) {}
};

TEST_F(RecoveryWitnessDuringUpgradeTest, RebootedSoleMemberWaits) {
  ASSERT_NO_FATAL_FAILURE(RestoreSoleMember(/*is_clean_stop=*/false));
  DestroyMetadata();
  ExpectRecoveredDiskToWait("server trust " + left_->GetName());
}

}  // namespace
}  // namespace petal
