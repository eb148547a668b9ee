#include "simulation/cluster/metadata_recovery.h"

#include <gmock/gmock.h>

#include "protocol/geometry.h"
#include "simulation/scenarios/recovery_scenario.h"

namespace petal {
namespace {

using ::testing::HasSubstr;

class MetadataRecoveryTest : public RecoveryScenario {
 protected:
  explicit MetadataRecoveryTest(size_t storage_count = 4)
      : RecoveryScenario({.storage_count = storage_count}) {}
};

TEST_F(MetadataRecoveryTest, RunningGatewayContinuesAndEmptyMembersRejoin) {
  DestroyMetadata(GetMetadata(0).SaveImage());
  ASSERT_OK(WriteDisk());
  ASSERT_OK(RecoverAndStart());
  ASSERT_OK(ReadDisk());
  ASSERT_OK(cluster_.WaitUntilHealthy());
  GetMetadata(0).Kill();
  GetStorage(0).Kill();
  ASSERT_OK(WriteDisk());
}

TEST_F(MetadataRecoveryTest, StorageServersHoldABackup) {
  ASSERT_OK(cluster_.WaitForMark("metadata.backup_written"));
  DestroyMetadata();
  RestartServersAndGateways();
  ASSERT_OK(RecoverAndStart());
  EXPECT_TRUE(HasReached("recovery.stored_backup"));
  EXPECT_FALSE(HasReached("recovery.unknown_disk"));
  ASSERT_OK(ReadDisk());
}

TEST_F(MetadataRecoveryTest, ReplicaThatTheStaleStateCallsCurrentServesNoOldData) {
  const MetadataNode::Image image = GetMetadata(0).SaveImage();
  GetStorage(0).Kill();
  ASSERT_OK(WriteDisk());
  GetStorage(1).Kill();
  GetStorage(0).Start();
  ASSERT_OK(WriteDisk());
  DestroyMetadata(image);
  RestartServersAndGateways();
  ASSERT_OK(RunMetadataRecovery(cluster_, GetMetadata(0)));
  for (const size_t index : {0, 2, 3}) GetStorage(index).Kill();
  StartMetadata();
  for (uint64_t offset = 0; offset < kDiskSize; offset += kStripeSize) {
    ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", {RequestKind::kRead, offset}));
  }
  EXPECT_EQ(ReadDisk().code(), StatusCode::kDeadlineExceeded);
  for (StorageNode& node : cluster_.GetStorageNodes()) node.Start();
  ASSERT_OK(ReadDisk());
  ASSERT_OK(cluster_.WaitUntilHealthy());
}

TEST_F(MetadataRecoveryTest, KeepsTheDirectoryChangesThatTheStaleStateLacks) {
  ASSERT_OK(cluster_.CallAdmin("create_disk", "name: 'other' size_bytes: 4096"));
  simulation_.RunFor(200ms);
  const MetadataNode::Image image = GetMetadata(0).SaveImage();
  ASSERT_OK(cluster_.CallAdmin("delete_disk", "name: 'other'"));
  ASSERT_OK(cluster_.CallAdmin("create_disk", "name: 'other' size_bytes: 2097152 slot_count: 6"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'other' gateway: 'gateway-0'"));
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "other", {RequestKind::kWrite, 0, kDiskSize}));
  ASSERT_OK(CreateSnapshot("before"));
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(WriteDisk(1));
  DestroyMetadata(image);
  RestartServersAndGateways();
  ASSERT_OK(RecoverAndStart());
  EXPECT_TRUE(HasReached("recovery.unknown_disk"));
  ASSERT_OK(cluster_.WaitUntilHealthy());
  ASSERT_OK(ReadDisk(1));
  ASSERT_OK(ReadDisk(0, "disk@before"));
  ASSERT_OK(ReadDisk(0, "other"));
  EXPECT_FALSE(WriteDisk(0).ok());
  EXPECT_EQ(cluster_.CallAdmin("list_disks").value().disks_size(), 2);
}

TEST_F(MetadataRecoveryTest, WaitsForAServerThatTheStaleStateLacks) {
  const MetadataNode::Image image = GetMetadata(0).SaveImage();
  StorageNode& added = cluster_.AddStorageNode();
  ASSERT_OK(cluster_.CallAdmin("drain_server", "name: 'storage-0'"));
  ASSERT_OK(cluster_.WaitUntilHealthy());
  DestroyMetadata(image);
  added.Kill();
  EXPECT_THAT(GetMessage(RecoverAndStart()), HasSubstr("1 devices newer than the backup"));
  added.Start();
  ASSERT_OK(RecoverAndStart());
  ASSERT_OK(ReadDisk());
}

TEST_F(MetadataRecoveryTest, FormerMajorityThatReturnsIsFenced) {
  StopMetadata();
  ASSERT_OK(RunMetadataRecovery(cluster_, GetMetadata(0)));
  RestartServersAndGateways();
  GetMetadata(1).Start();
  GetMetadata(2).Start();
  ASSERT_OK(cluster_.WaitForMark("metadata.group_superseded"));
  // Each group numbers its own slots.
  simulation_.RunFor(1s);
  cluster_.GetAgreementChecker().ForgetChosenValues();
  StartMetadata();
  ASSERT_OK(ReadDisk());
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(WriteDisk(1));
}

TEST_F(MetadataRecoveryTest, IsRefusedWhileAMajorityRuns) {
  GetMetadata(0).Kill();
  simulation_.RunFor(2s);
  EXPECT_THAT(GetMessage(RecoverAndStart({.accepts_data_loss = true})),
              HasSubstr("leads a majority"));
  ASSERT_OK(WriteDisk());
}

TEST_F(MetadataRecoveryTest, MissingServerNeedsConsentAndCannotReturn) {
  GetStorage(2).Kill();
  ASSERT_OK(WriteDisk());
  DestroyMetadata(GetMetadata(0).SaveImage());
  EXPECT_THAT(GetMessage(RecoverAndStart()), HasSubstr("of storage-2"));
  ASSERT_OK(WriteDisk());
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  GetStorage(2).Start();
  ASSERT_OK(ReadDisk());
  EXPECT_EQ(cluster_.CallAdmin("get_status").value().status().up_device_count(), 3);
}

class TwoServerRecoveryTest : public MetadataRecoveryTest {
 protected:
  TwoServerRecoveryTest() : MetadataRecoveryTest(2) {}
};

TEST_F(TwoServerRecoveryTest, CopyThatIsKnownToBeStaleStaysUnavailable) {
  GetStorage(0).Kill();
  ASSERT_OK(WriteDisk());
  simulation_.RunFor(1s);
  DestroyMetadata(GetMetadata(0).SaveImage());
  RestartServersAndGateways();
  GetStorage(1).Kill();
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  EXPECT_EQ(ReadDisk().code(), StatusCode::kDeadlineExceeded);
}

TEST_F(TwoServerRecoveryTest, SurvivorWithAnOldImageServesNoOldData) {
  const StorageNode::Image image = GetStorage(1).SaveImage();
  GetStorage(0).Kill();
  ASSERT_OK(WriteDisk());
  simulation_.RunFor(10s);
  DestroyMetadata(GetMetadata(0).SaveImage());
  GetStorage(1).Kill();
  GetStorage(1).RestoreImage(image);
  RestartServersAndGateways();
  EXPECT_THAT(GetMessage(RecoverAndStart()), HasSubstr("storage-1 has older data"));
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  EXPECT_EQ(ReadDisk().code(), StatusCode::kDeadlineExceeded);
}

TEST_F(TwoServerRecoveryTest, KeepsAnUnknownDiskAlthoughTheStaleStateHasOneUsableServer) {
  GetStorage(0).Kill();
  ASSERT_OK(cluster_.WaitForMark("metadata.expel", 15min));
  simulation_.RunFor(2s);
  const MetadataNode::Image image = GetMetadata(0).SaveImage();
  GetStorage(0).Start();
  ASSERT_OK(cluster_.WaitUntilHealthy());
  ASSERT_OK(cluster_.CallAdmin("create_disk", "name: 'new' size_bytes: 4096"));
  simulation_.RunFor(50ms);
  DestroyMetadata(image);
  ASSERT_OK(RecoverAndStart());
  EXPECT_TRUE(HasReached("recovery.place_on_leaving_stores"));
  ASSERT_OK(cluster_.CallAdmin("show_disk", "name: 'new'"));
}

TEST_F(TwoServerRecoveryTest, SecondRecoveryWithoutABackupMissesNoDevice) {
  for (int round = 0; round < 2; ++round) {
    DestroyMetadata();
    ASSERT_OK(RecoverAndStart());
    ASSERT_OK(ReadDisk());
    ASSERT_OK(WriteDisk());
  }
  EXPECT_FALSE(HasReached("recovery.stored_backup"));
}

}  // namespace
}  // namespace petal
