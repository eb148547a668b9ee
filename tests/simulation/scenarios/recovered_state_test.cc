#include <gmock/gmock.h>

#include "simulation/scenarios/recovery_scenario.h"

namespace petal {
namespace {

class RecoveredStateTest : public RecoveryScenario {
 protected:
  RecoveredStateTest() : RecoveryScenario({.storage_count = 8}, /*slot_count=*/8) {}
};

TEST_F(RecoveredStateTest, DisksWithoutABackupStayOnTheirDevices) {
  ASSERT_OK(cluster_.CallAdmin("create_disk", "name: 'other' size_bytes: 2097152 ring_of: 'disk'"));
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'other' gateway: 'gateway-0'"));
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "other", {RequestKind::kWrite, 0, kDiskSize}));
  DestroyMetadata();
  ASSERT_OK(RecoverAndStart());
  ASSERT_TRUE(HasReached("recovery.unknown_disk"));
  ASSERT_OK(cluster_.WaitUntilHealthy());
  simulation_.RunFor(20s);
  EXPECT_EQ(cluster_.CallAdmin("get_status").value().status().repair_bytes_total(), 0);
}

TEST_F(RecoveredStateTest, SnapshotWaitsForAFormerOwnerThatMayHaveUnfinishedWrites) {
  DestroyMetadata();
  GetGateway(0).Pause();
  ASSERT_OK(RecoverAndStart());
  EXPECT_EQ(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'first'").status().code(),
            StatusCode::kDeadlineExceeded);
}

TEST_F(RecoveredStateTest, BackupWithTooFewCopiesIsRepeatedWhenAServerReturns) {
  for (size_t index = 1; index < 8; ++index) GetStorage(index).Kill();
  ASSERT_OK(cluster_.WaitForMark("metadata.backup_written"));
  GetStorage(1).Start();
  ASSERT_OK(cluster_.WaitForMark("metadata.backup_written"));
}

class RecoveredStateOfTwoServersTest : public RecoveryScenario {
 protected:
  RecoveredStateOfTwoServersTest() : RecoveryScenario({.storage_count = 2}) {}
};

TEST_F(RecoveredStateOfTwoServersTest, DeviceThatReturnedAfterItsRemovalStaysInUse) {
  GetStorage(0).Kill();
  simulation_.RunFor(1s);
  ASSERT_OK(cluster_.CallAdmin("remove_server", "name: 'storage-0' device: 'drive-0'"));
  simulation_.RunFor(200ms);
  const MetadataNode::Image image = GetMetadata(0).SaveImage();
  GetStorage(0).Start();
  simulation_.RunFor(2s);
  DestroyMetadata(image);
  ASSERT_OK(RecoverAndStart());
  simulation_.RunFor(5s);
  ASSERT_OK(cluster_.CallAdmin("create_disk", "name: 'new' size_bytes: 4096"));
}

TEST_F(RecoveredStateOfTwoServersTest, OneServerSufficesWithoutABackup) {
  DestroyMetadata();
  GetStorage(0).Kill();
  GetStorage(0).Wipe();
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  ASSERT_FALSE(HasReached("recovery.stored_backup"));
  GetStorage(0).Start();
  simulation_.RunFor(10s);
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  simulation_.RunFor(10s);
  // The owner's watermark may have proved the replicas complete.
  if (cluster_.CallAdmin("get_status").value().status().health() == "unavailable") {
    ASSERT_OK(cluster_.CallAdmin("recover_disk", "name: 'disk'"));
  }
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(cluster_.WaitUntilHealthy());
  GetStorage(1).Kill();
  ASSERT_OK(ReadDisk());
}

TEST_F(RecoveredStateTest, RecoveryWithoutAServerNamesTheDisksThatMayLackWrites) {
  StorageNode& lost = *ListReplicas("current").at(0);
  DestroyMetadata();
  lost.Kill();
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  EXPECT_THAT(cluster_.CallAdmin("list_events").value().DebugString(),
              ::testing::HasSubstr("for these unavailable disks: disk"));
}

TEST_F(RecoveredStateTest, ServerWhoseLastDeviceWasRemovedIsNotCounted) {
  GetStorage(0).Kill();
  simulation_.RunFor(2s);
  ASSERT_OK(cluster_.CallAdmin("remove_server", "name: 'storage-0' device: 'drive-0'"));
  const pb::ClusterStatus status = cluster_.CallAdmin("get_status").value().status();
  EXPECT_EQ(status.server_count(), 7);
  EXPECT_EQ(status.up_server_count(), 7);
}

TEST_F(RecoveredStateTest, ReplacedDeviceThatReturnsAfterARecoveryIsReported) {
  StorageNode& server = GetStorage(0);
  server.Kill();
  const StorageNode::Image old_drive = server.SaveImage();
  server.Wipe();
  server.Start();
  simulation_.RunFor(1min);
  DestroyMetadata();
  ASSERT_OK(RecoverAndStart());
  server.Kill();
  StorageNode::Image drives = server.SaveImage();
  drives.push_back(old_drive.front());
  server.AddDrive(cluster_.GetConfig().drive_size);
  server.RestoreImage(drives);
  server.Start();
  simulation_.RunFor(1min);
  ASSERT_EQ(server.GetStores().size(), 2);
  ASSERT_FALSE(server.GetStores().back()->ListReplicas().empty());
  const pb::ClusterStatus status = cluster_.CallAdmin("get_status").value().status();
  ASSERT_EQ(status.problems_size(), 1);
  EXPECT_THAT(status.problems(0), ::testing::HasSubstr("drive-1: it was removed"));
}

TEST_F(RecoveredStateTest, RemovedServerThatRestartsIsNotReported) {
  ASSERT_OK(cluster_.CallAdmin("drain_server", "name: 'storage-0'"));
  ASSERT_OK(cluster_.CallAdmin("remove_server", "name: 'storage-0'"));
  GetStorage(0).Kill();
  GetStorage(0).Start();
  simulation_.RunFor(1min);
  EXPECT_EQ(cluster_.CallAdmin("get_status").value().status().severity(), "none");
}

}  // namespace
}  // namespace petal
