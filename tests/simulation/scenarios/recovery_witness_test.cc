// `metadata recover` serves no old device image that a witness refutes, or that none confirms.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "protocol/channel.h"
#include "simulation/cluster/metadata_recovery.h"
#include "simulation/scenarios/mirror_scenario.h"
#include "simulation/scenarios/recovery_scenario.h"

namespace petal {
namespace {

using ::testing::HasSubstr;

class RecoveryWitnessTest : public MirrorScenario {
 protected:
  explicit RecoveryWitnessTest(FeatureLevel level = kMaxFeatureLevel,
                               uint64_t drive_size = ClusterConfig().drive_size)
      : MirrorScenario({.storage_count = 2,
                        .drive_size = drive_size,
                        .cluster = {.max_feature_level = level}}) {}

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

  void RestoreBothMembers(bool reboots, const std::string& disk = "disk") {
    DestroyMetadata();
    const StorageNode::Image left_image = left_->SaveImage();
    const StorageNode::Image right_image = right_->SaveImage();
    ASSERT_OK(cluster_.RunRequest(GetGateway(0), disk, kWriteFirstBlock));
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

TEST_F(RecoveryWitnessTest, WatermarkOfTheStateRevealsImagesOfBothMembers) {
  const StorageNode::Image left_image = left_->SaveImage();
  const StorageNode::Image right_image = right_->SaveImage();
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  for (StorageNode* node : {left_, right_}) {
    node->PowerOff();
    node->RestoreImage(node == left_ ? left_image : right_image);
  }
  GetGateway(0).Kill();
  GetGateway(0).Start();
  simulation_.RunFor(1s);
  for (StorageNode* node : {left_, right_}) node->Start();
  simulation_.RunFor(10s);
  const MetadataNode::Image state = cluster_.GetMetadataNodes()[0].SaveImage();
  DestroyMetadata();
  cluster_.GetMetadataNodes()[0].RestoreImage(state);
  ExpectRecoveredDiskToWait("disk recover");
  ASSERT_NO_FATAL_FAILURE(RecoverAttachedDisk(cluster_, "disk", /*is_gateway_stopped=*/false));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_OK(ReadDisk());
}

// The parameter is whether the disk is detached after the write that the images lack.
class RefutedImageTest : public RecoveryWitnessTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Detachments, RefutedImageTest, testing::Bool());

TEST_P(RefutedImageTest, BackupKeepsTheWatermarkThatHasRevealedThem) {
  const std::string attachment = "name: 'disk' gateway: 'gateway-0'";
  // The backup of the disk's creation is written.
  simulation_.RunFor(21s);
  const StorageNode::Image left_image = left_->SaveImage();
  const StorageNode::Image right_image = right_->SaveImage();
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  if (GetParam()) {
    ASSERT_OK(cluster_.CallAdmin("detach_disk", attachment));
    simulation_.RunFor(100ms);
  }
  for (StorageNode* node : {left_, right_}) {
    node->PowerOff();
    node->RestoreImage(node == left_ ? left_image : right_image);
    node->Start();
  }
  simulation_.RunFor(2s);
  ASSERT_FALSE(HasReached("metadata.store_rolled_back"));
  GetGateway(0).PowerOff();
  DestroyMetadata();
  GetGateway(0).Start();
  ASSERT_OK(RecoverAndStart());
  ASSERT_OK(cluster_.CallAdmin("attach_disk", attachment));
  EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDeadlineExceeded);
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

// The parameter is the gateway that attaches the disk after the image. Only gateway-0 has had it.
class StoppedGatewayTest : public RecoveryWitnessTest, public testing::WithParamInterface<int> {};

TEST_P(StoppedGatewayTest, RecoveryWaitsForAGatewayThatNoDeviceNamesAsAttached) {
  GatewayNode& gateway = GetGateway(GetParam());
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  // The backup then lists the gateways.
  if (GetParam() != 0) simulation_.RunFor(21s);
  StopCleanly(*left_);
  const StorageNode::Image image = left_->SaveImage();
  StopCleanly(*right_);
  left_->Start();
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: '" + gateway.GetName() + "'"));
  ASSERT_OK(cluster_.RunRequest(gateway, "disk", kWriteFirstBlock));
  gateway.Kill();
  DestroyMetadata();
  left_->PowerOff();
  left_->RestoreImage(image);
  for (StorageNode* node : {left_, right_}) node->Start();
  ASSERT_THAT(GetMessage(RecoverAndStart()),
              HasSubstr("only " + gateway.GetName() + " can confirm"));
  gateway.Start();
  ASSERT_OK(RecoverAndStart());
  EXPECT_THAT(cluster_.CallAdmin("get_status").value().status().problems(),
              Contains(HasSubstr("disk recover")));
}

INSTANTIATE_TEST_SUITE_P(Gateways, StoppedGatewayTest, testing::Values(0, 1));

TEST_F(RecoveryWitnessTest, RecoveryWaitsForTheGatewayIfNoDeviceHasADisk) {
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(cluster_.CallAdmin("delete_disk", "name: 'disk'"));
  simulation_.RunFor(21s);
  const StorageNode::Image image = left_->SaveImage();
  right_->Kill();
  ASSERT_OK(cluster_.CallAdmin("create_disk", "name: 'new' size_bytes: 1048576 slot_count: 2"));
  GetGateway(0).Kill();
  DestroyMetadata();
  left_->PowerOff();
  left_->RestoreImage(image);
  for (StorageNode* node : {left_, right_}) node->Start();
  EXPECT_THAT(GetMessage(RecoverAndStart()), HasSubstr("only gateway-0 can confirm"));
}

TEST_F(RecoveryWitnessTest, RecoveryWaitsForTheGatewayIfAnImageHasNoDisk) {
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(cluster_.CallAdmin("delete_disk", "name: 'disk'"));
  simulation_.RunFor(12s);
  const StorageNode::Image image = left_->SaveImage();
  ASSERT_OK(cluster_.CallAdmin("create_disk", "name: 'new' size_bytes: 1048576 slot_count: 2"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'new' gateway: 'gateway-0'"));
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "new", kWriteFirstBlock));
  right_->Pause();
  for (int count = 0; count < 2; ++count)
    ASSERT_OK(cluster_.RunRequest(GetGateway(0), "new", kWriteFirstBlock));
  GetGateway(0).Kill();
  DestroyMetadata();
  left_->PowerOff();
  left_->RestoreImage(image);
  for (StorageNode* node : {left_, right_}) node->Start();
  ASSERT_THAT(GetMessage(RecoverAndStart()), HasSubstr("only gateway-0 can confirm"));
  GetGateway(0).Start();
  ASSERT_OK(RecoverAndStart());
  EXPECT_THAT(cluster_.CallAdmin("get_status").value().status().problems(),
              Contains(HasSubstr("disk recover")));
}

enum class GatewayRestart { kNone, kBeforeDetach, kAfterDetach };

class DetachedDiskTest : public RecoveryWitnessTest,
                         public testing::WithParamInterface<GatewayRestart> {};

TEST_P(DetachedDiskTest, GatewayRevealsAnOldImage) {
  const StorageNode::Image image = left_->SaveImage();
  right_->Kill();
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  if (GetParam() == GatewayRestart::kBeforeDetach) GetGateway(0).Kill();
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  GetGateway(0).Start();
  simulation_.RunFor(3s);
  if (GetParam() == GatewayRestart::kAfterDetach) GetGateway(0).Kill();
  DestroyMetadata();
  left_->PowerOff();
  left_->RestoreImage(image);
  for (StorageNode* node : {left_, right_}) node->Start();
  GetGateway(0).Start();
  ASSERT_OK(RecoverAndStart());
  EXPECT_THAT(cluster_.CallAdmin("get_status").value().status().problems(),
              Contains(HasSubstr("disk recover")));
  cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'").IgnoreError();
  EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDeadlineExceeded);
}

INSTANTIATE_TEST_SUITE_P(Restarts, DetachedDiskTest,
                         testing::Values(GatewayRestart::kNone, GatewayRestart::kBeforeDetach,
                                         GatewayRestart::kAfterDetach));

class LoneWriteTest : public RecoveryWitnessTest {
 protected:
  // Leaves right_ stopped, and left_ with a write that `image_` lacks.
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(RecoveryWitnessTest::SetUp());
    // The backup then lists the disk and the gateways.
    simulation_.RunFor(21s);
    image_ = left_->SaveImage();
    right_->Kill();
    for (int count = 0; count < 2; ++count) ASSERT_OK(RunRequest(kWriteFirstBlock));
  }

  void StartFromImage() {
    left_->RestoreImage(image_);
    for (StorageNode* node : {left_, right_}) node->Start();
    simulation_.RunFor(1s);
  }

  StorageNode::Image image_;
};

TEST_F(LoneWriteTest, DeviceKeepsTheVerdictOfItsHostAfterItsRegistration) {
  CrashOwner();
  left_->Kill();
  StartFromImage();
  DestroyMetadata();
  GetGateway(0).Start();
  const Status status = RecoverAndStart();
  // A backup may have the verdict already.
  if (status.ok()) {
    EXPECT_EQ(RunRequest(kReadFirstBlock).code(), StatusCode::kDeadlineExceeded);
  } else {
    EXPECT_THAT(GetMessage(status), HasSubstr("older data than it acknowledged"));
  }
}

TEST_F(LoneWriteTest, RecoveryWaitsForTheGatewayAfterAnImageHasRegistered) {
  GetGateway(0).Kill();
  left_->PowerOff();
  StartFromImage();
  DestroyMetadata();
  EXPECT_THAT(GetMessage(RecoverAndStart()), HasSubstr("only gateway-0 can confirm"));
}

TEST_F(LoneWriteTest, GatewayRevealsAnImageAfterALeaderHasRecordedItsWatermarks) {
  left_->PowerOff();
  GetGateway(0).Kill();
  GetGateway(0).Start();
  simulation_.RunFor(3s);
  DestroyMetadata();
  StartFromImage();
  ExpectRecoveredDiskToWait("disk recover");
}

TEST_F(LoneWriteTest, GatewayRevealsAnImageAfterItHasJoinedAnEmptyCluster) {
  left_->PowerOff();
  GetGateway(0).Kill();
  GetGateway(1).PowerOff();
  DestroyMetadata();
  cluster_.GetAgreementChecker().ForgetChosenValues();
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  for (GatewayNode& node : cluster_.GetGatewayNodes()) node.Start();
  ASSERT_TRUE(simulation_.RunUntil([&] { return GetGateway(0).IsReady(); }, 30s));
  DestroyMetadata();
  cluster_.GetAgreementChecker().ForgetChosenValues();
  StartFromImage();
  ExpectRecoveredDiskToWait("disk recover");
}

TEST_F(LoneWriteTest, GatewayWithUnreportedWatermarksAlsoReportsTheRetainedOnes) {
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(cluster_.CallAdmin("create_disk", "name: 'other' size_bytes: 1048576 slot_count: 2"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'other' gateway: 'gateway-0'"));
  simulation_.RunFor(3s);
  DestroyMetadata();
  GetGateway(0).Kill();
  GetGateway(0).Start();
  left_->PowerOff();
  StartFromImage();
  ASSERT_OK(RecoverAndStart());
  EXPECT_THAT(cluster_.CallAdmin("get_status").value().status().problems(),
              Contains(HasSubstr("disk recover")));
}

TEST_F(LoneWriteTest, SealedReplicaOfARunningServerStaysProven) {
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  // The end of the owner's generation has sealed the replicas.
  DestroyMetadata();
  right_->Start();
  ASSERT_OK(RunMetadataRecovery(cluster_, cluster_.GetMetadataNodes()[0], {}));
  simulation_.RunFor(10s);
  ASSERT_OK(RecoverAndStart());
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_THAT(cluster_.CallAdmin("get_status").value().status().problems(),
              Not(Contains(HasSubstr("server trust"))));
  ASSERT_OK(ReadDisk());
}

class ManySegmentsTest : public RecoveryWitnessTest {
 protected:
  ManySegmentsTest() : RecoveryWitnessTest(kMaxFeatureLevel, /*drive_size=*/1 * kGiB) {}
};

TEST_F(ManySegmentsTest, LaterPageOfAReportRevealsImages) {
  for (int index = 0; index < 9; ++index) {
    const std::string name = fmt::format("name: 'other-{}'", index);
    const int slot_count = index < 8 ? 1024 : 2;
    ASSERT_OK(cluster_.CallAdmin(
        "create_disk", fmt::format("{} size_bytes: 1048576 slot_count: {}", name, slot_count)));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", name + " gateway: 'gateway-0'"));
  }
  simulation_.RunFor(1s);
  ASSERT_NO_FATAL_FAILURE(RestoreBothMembers(/*reboots=*/true, "other-8"));
  ASSERT_OK(RecoverAndStart());
  EXPECT_THAT(cluster_.CallAdmin("get_status").value().status().problems(),
              Contains(testing::AllOf(HasSubstr("other-8"), HasSubstr("disk recover"))));
}

Task<> RepeatLeaderQueries(Node& node, std::string address) {
  pb::Request request;
  request.mutable_find_leader();
  while (true) {
    const auto channel = Channel::Connect(node, pb::ROLE_METADATA, address);
    const CallResult result = co_await channel->Call(request, 1s);
    result.IgnoreError();
    co_await Sleep(node.loop, 200ms);
  }
}

TEST_F(RecoveryWitnessTest, GatewayWhoseReportNeverArrivesIsAwaited) {
  ASSERT_NO_FATAL_FAILURE(RestoreBothMembers(/*reboots=*/true));
  GetGateway(0).Kill();
  SimulatedProcess process(simulation_, "silent-gateway");
  Node& node = process.Adopt(std::make_unique<Node>(
      process, process.GetNetwork(), cluster_.GetConfig().cluster, pb::ROLE_GATEWAY, "gateway-0"));
  process.Emplace<TaskScope>().Spawn(
      RepeatLeaderQueries(node, cluster_.GetMetadataNodes()[0].GetAddress()));
  EXPECT_THAT(GetMessage(RecoverAndStart()), HasSubstr("only gateway-0 can confirm"));
}

TEST_F(RecoveryWitnessTest, TermWithoutAChangeToADiskIsNoSignOfOldImages) {
  cluster_.FindLeader()->GetServer()->HandOver();
  simulation_.RunFor(2s);
  GetGateway(1).Kill();
  GetGateway(1).Start();
  simulation_.RunFor(1s);
  DestroyMetadata();
  for (StorageNode* node : {left_, right_}) {
    node->PowerOff();
    node->Start();
  }
  ASSERT_OK(RecoverAndStart());
  ASSERT_OK(ReadDisk());
}

// The leader bypasses left_, and right_ stops before it has stored that.
class MissedChangeTest : public RecoveryWitnessTest {
 protected:
  void StopBeforeTheChange() {
    const Epoch old_epoch = GetWitnessedEpoch();
    left_->Kill();
    for (const MetadataNode& node : cluster_.GetMetadataNodes())
      network_.SetLinkLatency(node.GetName(), right_->GetName(), 5ms);
    ASSERT_TRUE(simulation_.RunUntil([&] { return GetWitnessedEpoch() > old_epoch; }, 10s));
    right_->Kill();
    simulation_.RunFor(3s);
  }

  Status RecoverWithoutMetadataReboot() {
    for (MetadataNode& node : cluster_.GetMetadataNodes()) {
      node.Kill();
      node.Wipe();
    }
    for (StorageNode* node : {left_, right_}) node->Start();
    return RecoverAndStart();
  }

  Epoch GetWitnessedEpoch() {
    return cluster_.FindLeader()->GetStorage().GetChangeWitness()->GetPosition().stamp().epoch();
  }
};

TEST_F(MissedChangeTest, KnownBugStorageServersThatStoppedFirstCountAsOldImages) {
  ASSERT_NO_FATAL_FAILURE(StopBeforeTheChange());
  const Status status = RecoverWithoutMetadataReboot();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "the host of a metadata server");
}

// The devices and the hosts have the same data as in the next test.
TEST_F(MissedChangeTest, KnownBugRebootedServersThatStoppedFirstCountAsOldImages) {
  ASSERT_NO_FATAL_FAILURE(StopBeforeTheChange());
  right_->PowerOff();
  const Status status = RecoverWithoutMetadataReboot();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, absl::OkStatus()), "the host of a metadata server");
}

TEST_F(MissedChangeTest, ImageFromBeforeABypassStopsTheRecovery) {
  const StorageNode::Image image = right_->SaveImage();
  left_->Kill();
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  right_->PowerOff();
  right_->RestoreImage(image);
  GetGateway(0).PowerOff();
  GetGateway(0).Start();
  EXPECT_THAT(GetMessage(RecoverWithoutMetadataReboot()), HasSubstr("may be old images"));
}

// left_ has seen the registration of the copy, and the original's host confirms its device.
TEST_F(MissedChangeTest, OriginalOfACopiedServerStopsTheRecovery) {
  auto& host_counter = const_cast<HostCounter&>(*right_->GetStores().front()->GetHostCounter());
  right_->Kill();
  const StorageNode::Image original = right_->SaveImage();
  const uint64_t boot_id = host_counter.GetBootId();
  const uint64_t commit_counter = host_counter.GetCommitCounter();
  // The copy runs on another machine.
  right_->PowerOff();
  right_->Start();
  simulation_.RunFor(5s);
  ASSERT_OK(WaitForState(*right_, "current"));
  ASSERT_OK(TakeOffline(*left_));
  ASSERT_OK(RunRequest(kWriteFirstBlock));

  right_->PowerOff();
  right_->RestoreImage(original);
  host_counter.BeginBoot(boot_id, commit_counter);
  GetGateway(0).PowerOff();
  GetGateway(0).Start();
  EXPECT_THAT(GetMessage(RecoverWithoutMetadataReboot()), HasSubstr("may be old images"));
}

TEST_F(RecoveryWitnessTest, HostMemoryRevealsImagesOfBothMembers) {
  ASSERT_NO_FATAL_FAILURE(RestoreBothMembers(/*reboots=*/false));
  CrashOwner();
  EXPECT_THAT(GetMessage(RecoverAndStart()), HasSubstr("older data than it acknowledged"));
}

TEST_F(RecoveryWitnessTest, RollbackThatARecoveryHasAcceptedDoesNotStopTheNextOne) {
  const StorageNode::Image image = left_->SaveImage();
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  DestroyMetadata();
  left_->Kill();
  left_->RestoreImage(image);
  left_->Start();
  ASSERT_THAT(GetMessage(RecoverAndStart()), HasSubstr("older data than it acknowledged"));
  ASSERT_OK(
      RunMetadataRecovery(cluster_, cluster_.GetMetadataNodes()[0], {.accepts_data_loss = true}));
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  // The backup then has the recovered state.
  simulation_.RunFor(30s);
  ASSERT_OK(ReadDisk());
  DestroyMetadata();
  ASSERT_OK(RecoverAndStart());
  ASSERT_OK(ReadDisk());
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
