// Every server is restored from a cold backup. Any host that has not rebooted is a witness.

#include <absl/strings/match.h>
#include <gtest/gtest-spi.h>

#include <array>

#include "simulation/cluster/metadata_recovery.h"
#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

constexpr char kAttachment[] = "name: 'disk' gateway: 'gateway-0'";

class ColdBackupTest : public MirrorScenario {
 protected:
  explicit ColdBackupTest(bool is_hot_backup = false)
      : MirrorScenario({.storage_count = 2}), is_hot_backup_(is_hot_backup) {}

  // Leaves every node stopped, and the servers with images that lack a write.
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MirrorScenario::SetUp());
    DetachDisk();
    if (!is_hot_backup_) StopAllNodes();
    std::vector<MetadataNode::Image> metadata_images;
    for (MetadataNode& node : cluster_.GetMetadataNodes())
      metadata_images.push_back(node.SaveImage());
    const StorageNode::Image left_image = left_->SaveImage();
    const StorageNode::Image right_image = right_->SaveImage();
    StartAllNodes();
    ASSERT_OK(cluster_.CallAdmin("attach_disk", kAttachment));
    ASSERT_OK(RunRequest(kWriteFirstBlock));
    DetachDisk();
    StopAllNodes();
    for (size_t index = 0; index < metadata_images.size(); ++index)
      cluster_.GetMetadataNodes()[index].RestoreImage(metadata_images[index]);
    cluster_.GetAgreementChecker().ForgetChosenValues();
    left_->RestoreImage(left_image);
    right_->RestoreImage(right_image);
  }

  void DetachDisk() {
    ASSERT_OK(cluster_.CallAdmin("detach_disk", kAttachment));
    simulation_.RunFor(5s);
  }

  void StopAllNodes() {
    for (SimulatedNode* node : cluster_.ListNodes()) node->Kill();
  }

  void StartAllNodes() {
    for (SimulatedNode* node : cluster_.ListNodes()) node->Start();
    simulation_.RunFor(10s);
  }

  void RebootMetadataMachines() {
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.PowerOff();
  }

  void RebootAllMachinesExcept(const SimulatedNode& witness) {
    for (SimulatedNode* node : cluster_.ListNodes()) {
      if (node != &witness) node->PowerOff();
    }
  }

  // Only --accept-data-loss then lets the cluster continue from the backup.
  void ExpectRecoveryToBeRefused(bool needs_disk_recovery = false) {
    for (SimulatedNode* node : cluster_.ListNodes()) node->Start();
    auto& members = cluster_.GetMetadataNodes();
    for (MetadataNode& node : members) {
      node.Kill();
      if (&node != &members[0]) node.Wipe();
    }
    const Status status = RunMetadataRecovery(cluster_, members[0], {});
    ASSERT_TRUE(absl::StrContains(status.message(), "may be old images")) << status;
    ASSERT_OK(RunMetadataRecovery(cluster_, members[0], {.accepts_data_loss = true}));
    StartAllNodes();
    if (needs_disk_recovery) {
      ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk' is_gateway_stopped: true"));
    }
    ASSERT_OK(cluster_.CallAdmin("attach_disk", kAttachment));
    ASSERT_OK(RunRequest(kWriteFirstBlock));
  }

  void ExpectRollbackToBeReported() {
    StartAllNodes();
    const Status status = cluster_.CallAdmin("attach_disk", kAttachment).status();
    EXPECT_TRUE(absl::StrContains(status.message(), "metadata recover")) << status;
  }

 private:
  const bool is_hot_backup_;
};

TEST_F(ColdBackupTest, HostsOfAllServersRevealIt) { ExpectRollbackToBeReported(); }

TEST_F(ColdBackupTest, HostsOfTheMetadataServersRevealIt) {
  for (StorageNode* node : {left_, right_}) node->PowerOff();
  ExpectRollbackToBeReported();
}

TEST_F(ColdBackupTest, HostOfOneStorageServerRevealsIt) {
  RebootMetadataMachines();
  left_->PowerOff();
  ExpectRollbackToBeReported();
}

TEST_F(ColdBackupTest, OperatorCanAcceptIt) {
  ExpectRollbackToBeReported();
  for (MetadataNode& node : cluster_.GetMetadataNodes()) {
    node.Kill();
    node.Wipe();
  }
  MetadataNode& member = cluster_.GetMetadataNodes()[0];
  EXPECT_TRUE(absl::IsFailedPrecondition(RunMetadataRecovery(cluster_, member, {})));
  ASSERT_OK(RunMetadataRecovery(cluster_, member, {.accepts_data_loss = true}));
  StartAllNodes();
  ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk' is_gateway_stopped: true"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", kAttachment));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  ASSERT_OK(ReadDisk());
}

TEST_F(ColdBackupTest, HostOfTheRecoveringMemberStopsTheRecovery) {
  RebootAllMachinesExcept(cluster_.GetMetadataNodes()[0]);
  ExpectRecoveryToBeRefused();
}

TEST_F(ColdBackupTest, HostOfOneMetadataServerRevealsItAndInformsTheOthers) {
  RebootAllMachinesExcept(cluster_.GetMetadataNodes()[2]);
  ExpectRollbackToBeReported();
  ExpectRecoveryToBeRefused();
}

TEST_F(ColdBackupTest, HostOfAnEmptyMetadataServerRevealsIt) {
  RebootAllMachinesExcept(cluster_.GetMetadataNodes()[2]);
  cluster_.GetMetadataNodes()[2].Wipe();
  ExpectRollbackToBeReported();
}

TEST_F(ColdBackupTest, LastUpdateOfAGatewayStopsTheRecovery) {
  // gateway-1 has no watermark of the disk.
  RebootAllMachinesExcept(GetGateway(1));
  StartAllNodes();
  ExpectRecoveryToBeRefused();
}

TEST_F(ColdBackupTest, RecoveryAdmitsTheGatewaysOfALostRecovery) {
  RebootAllMachinesExcept(GetGateway(1));
  const std::array images = {left_->SaveImage(), right_->SaveImage()};
  const auto recover_without_metadata = [&] {
    RebootMetadataMachines();
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Wipe();
    for (StorageNode* node : {left_, right_}) node->Start();
    ASSERT_OK(
        RunMetadataRecovery(cluster_, cluster_.GetMetadataNodes()[0], {.accepts_data_loss = true}));
    StartAllNodes();
  };
  ASSERT_NO_FATAL_FAILURE(recover_without_metadata());
  for (StorageNode* node : {left_, right_}) node->PowerOff();
  left_->RestoreImage(images[0]);
  right_->RestoreImage(images[1]);
  ASSERT_NO_FATAL_FAILURE(recover_without_metadata());
  ASSERT_OK(cluster_.CallAdmin("attach_disk", kAttachment));
  ASSERT_OK(RunRequest(kWriteFirstBlock));
}

// The recovery runs on a rebooted machine, while the only host that refutes it has no process.
class StoppedHostTest : public ColdBackupTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ColdBackupTest::SetUp());
    auto& members = cluster_.GetMetadataNodes();
    RebootAllMachinesExcept(members[2]);
    for (MetadataNode& node : members) node.Wipe();
    for (StorageNode* node : {left_, right_}) node->Start();
    for (GatewayNode& node : cluster_.GetGatewayNodes()) node.Start();
    ASSERT_OK(RunMetadataRecovery(cluster_, members[0], {}));
  }
};

TEST_F(StoppedHostTest, HostRefutesTheRecoveryOnceItsMemberStarts) {
  ExpectRollbackToBeReported();
  ExpectRecoveryToBeRefused();
}

TEST_F(StoppedHostTest, HostRefutesARepeatedRecovery) {
  ASSERT_OK(RunMetadataRecovery(cluster_, cluster_.GetMetadataNodes()[0], {}));
  ExpectRollbackToBeReported();
}

// After a power loss in which that machine has failed for good, the same state must serve.
TEST_F(StoppedHostTest, KnownBugRecoveredStateServesUntilTheMemberStarts) {
  cluster_.GetMetadataNodes()[0].Start();
  simulation_.RunFor(10s);
  const bool is_attached = cluster_.CallAdmin("attach_disk", kAttachment).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_attached), "is_attached");
}

// The images are of the same term as the changes that they lack.
class HotBackupTest : public ColdBackupTest {
 protected:
  HotBackupTest() : ColdBackupTest(/*is_hot_backup=*/true) {}

  // The restored servers begin a new term and readmit every replica before `witness` starts.
  void StartWitnessLast(SimulatedNode& witness) {
    RebootAllMachinesExcept(witness);
    for (SimulatedNode* node : cluster_.ListNodes()) {
      if (node != &witness) node->Start();
    }
    simulation_.RunFor(10s);
    StartAllNodes();
  }
};

TEST_F(HotBackupTest, LateMetadataHostStopsTheRecovery) {
  StartWitnessLast(cluster_.GetMetadataNodes()[0]);
  ExpectRecoveryToBeRefused();
}

TEST_F(HotBackupTest, LateGatewayStopsTheRecovery) {
  StartWitnessLast(GetGateway(0));
  // The gateway also has the watermarks of the lost write.
  ExpectRecoveryToBeRefused(/*needs_disk_recovery=*/true);
}

class RefutedStoreTest : public MirrorScenarioWithServers<2> {};

TEST_F(RefutedStoreTest, RolledBackStoreDoesNotProveTheState) {
  const StorageNode::Image image = right_->SaveImage();
  ASSERT_OK(RunRequest(kWriteFirstBlock));
  right_->Kill();
  right_->RestoreImage(image);
  auto& members = cluster_.GetMetadataNodes();
  for (MetadataNode& node : members) node.PowerOff();
  for (SimulatedNode* node : cluster_.ListNodes()) {
    if (node != &members[0]) node->Start();
  }
  simulation_.RunFor(10s);
  EXPECT_FALSE(HasReached("metadata.state_proven_by_stores"));
  members[0].Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
}

}  // namespace
}  // namespace petal
