#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "metadata/recovery/missing_stores.h"
#include "protocol/geometry.h"
#include "simulation/scenarios/mirror_scenario.h"
#include "simulation/scenarios/recovery_scenario.h"

namespace petal {
namespace {

using ::testing::HasSubstr;

// Both segments are on the same two servers.
class RecoveryEvidenceTest : public RecoveryScenario {
 protected:
  static constexpr DiskRequest kReadFirstBlock{RequestKind::kRead};

  explicit RecoveryEvidenceTest(const ClusterConfig& config = {})
      : RecoveryScenario(config, /*slot_count=*/2) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(RecoveryScenario::SetUp());
    left_ = ListReplicas("current").at(0);
    right_ = ListReplicas("current").at(1);
  }

  Status ReadFirstBlock() { return cluster_.RunRequest(GetGateway(0), "disk", kReadFirstBlock); }

  // Only left_ receives the write. The other servers stay connected, and their drives work again.
  void WriteOneCopyBesideHungDrives() {
    const auto set_hung = [this](bool is_hung) {
      for (StorageNode& node : cluster_.GetStorageNodes()) {
        if (&node != left_) node.GetDrives().front()->SetHung(is_hung);
      }
    };
    set_hung(true);
    ASSERT_OK(WriteDisk());
    simulation_.RunFor(2s);
    StopMetadata();
    set_hung(false);
  }

  StorageNode* left_ = nullptr;
  StorageNode* right_ = nullptr;
};

TEST_F(RecoveryEvidenceTest, SpareThatReceivedNoRequestIsNoWitness) {
  left_->Kill();
  ASSERT_OK(WriteDisk());
  StorageNode* spare = ListReplicas("spare").at(0);
  GetGateway(0).Kill();
  spare->Kill();
  simulation_.RunFor(500ms);
  ASSERT_NE(ListReplicas("spare").at(0), spare);
  DestroyMetadata(GetMetadata(0).SaveImage());
  right_->Kill();
  left_->Start();
  GetGateway(0).Start();
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  EXPECT_EQ(ReadFirstBlock().code(), StatusCode::kDeadlineExceeded);
}

TEST_F(RecoveryEvidenceTest, StateThatIsOlderThanABypassProvesNothing) {
  const MetadataNode::Image image = GetMetadata(0).SaveImage();
  left_->Kill();
  ASSERT_OK(WriteDisk());
  StorageNode* spare = ListReplicas("spare").at(0);
  DestroyMetadata(image);
  RestartServersAndGateways();
  right_->Kill();
  spare->Kill();
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  EXPECT_EQ(ReadFirstBlock().code(), StatusCode::kDeadlineExceeded);
}

TEST_F(RecoveryEvidenceTest, ReplicaThatLacksOnlyAnUnacknowledgedWriteServesAlone) {
  DestroyMetadata(GetMetadata(0).SaveImage());
  network_.BlockLink("gateway-0", right_->GetName());
  ASSERT_TRUE(GetGateway(0).SubmitRequest("disk", {RequestKind::kWrite}));
  simulation_.RunFor(10ms);
  network_.Isolate("gateway-0");
  ASSERT_OK(RunMetadataRecovery(cluster_, GetMetadata(0)));
  ASSERT_GT(left_->GetStores().front()->GetProgress({.disk = 1}).last,
            right_->GetStores().front()->GetProgress({.disk = 1}).last);
  left_->Kill();
  network_.Heal();
  StartMetadata();
  ASSERT_OK(ReadDisk());
}

TEST_F(RecoveryEvidenceTest, SnapshotThatTheStoresSawAsUnfinishedIsKept) {
  network_.SetLinkLatency("gateway-0", cluster_.FindLeader()->GetName(), 100ms);
  ASSERT_FALSE(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'daily'", 50ms).ok());
  cluster_.PartitionFromMetadata(*left_);
  cluster_.PartitionFromMetadata(*right_);
  simulation_.RunFor(1s);
  ASSERT_THAT(cluster_.CallAdmin("show_disk", "name: 'disk'").value().DebugString(),
              HasSubstr("daily"));
  cluster_.GetAdminProcess().Pause();
  DestroyMetadata();
  RestartServersAndGateways();
  network_.Heal();
  ASSERT_OK(RecoverAndStart());
  ASSERT_OK(ReadDisk());
  EXPECT_TRUE(left_->GetStores().front()->GetLayers({.disk = 1}).IsLive(1));
}

Task<> StoreStatus(Task<SimulatedCluster::AdminResult> call, std::optional<Status>& status) {
  const SimulatedCluster::AdminResult result = co_await call;
  status = result.status();
}

using SnapshotCancellationTest = RecoveryEvidenceTest;

TEST_F(SnapshotCancellationTest, DoesNotOvertakeTheCommitOfItsSnapshot) {
  for (const MetadataNode& node : cluster_.GetMetadataNodes()) {
    network_.SetLinkLatency(cluster_.FindLeader()->GetName(), node.GetName(), 100ms);
  }
  const auto send_request = [this](const std::string& action) {
    pb::AdminRequest request = MakeAdminRequest(action, "disk: 'disk' snapshot: 'late'");
    request.set_idempotency_key(1);
    return cluster_.SendAdminRequest(request);
  };
  std::optional<Status> status;
  TaskScope tasks;
  tasks.Spawn(StoreStatus(send_request("create_snapshot"), status));
  simulation_.RunFor(20ms);
  tasks.CancelAll();
  tasks.Spawn(StoreStatus(send_request("cancel_snapshot"), status));
  simulation_.RunFor(5s);
  ASSERT_TRUE(status && (status->ok() || absl::IsCancelled(*status)));
  EXPECT_EQ(cluster_.CallAdmin("show_disk", "name: 'disk'").value().disks(0).snapshots_size(),
            status == absl::OkStatus() ? 1 : 0);
}

TEST_F(RecoveryEvidenceTest, LeaderBehindASlowLinkPreventsTheRecovery) {
  GetMetadata(0).Kill();
  simulation_.RunFor(2s);
  for (const char* name : {"metadata-1", "metadata-2"}) {
    network_.SetLinkLatency(name, "metadata-0", 150ms);
    network_.Partition({name}, {left_->GetName()});
  }
  EXPECT_THAT(
      GetMessage(RunMetadataRecovery(cluster_, GetMetadata(0), {.accepts_data_loss = true})),
      HasSubstr("leads a majority"));
}

TEST_F(RecoveryEvidenceTest, ReplicaWhoseViewShowsALostWriteSetServesNoOldData) {
  const MetadataNode::Image image = GetMetadata(0).SaveImage();
  ASSERT_NO_FATAL_FAILURE(WriteOneCopyBesideHungDrives());
  DestroyMetadata(image);
  left_->Kill();
  GetGateway(0).PowerOff();
  GetGateway(0).Start();
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  EXPECT_EQ(ReadFirstBlock().code(), StatusCode::kDeadlineExceeded);
}

// The devices that are left are identical to those of a cluster that stopped before the write.
TEST_F(RecoveryEvidenceTest, SegmentWaitsIfTheOnlyServerThatRanIsLost) {
  const MetadataNode::Image image = GetMetadata(0).SaveImage();
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    if (&node != left_) node.Kill();
  }
  ASSERT_OK(WriteDisk());
  DestroyMetadata(image);
  GetGateway(0).PowerOff();
  RestartServersAndGateways();
  left_->Kill();
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  EXPECT_EQ(ReadFirstBlock().code(), StatusCode::kDeadlineExceeded);
  EXPECT_THAT(cluster_.CallAdmin("list_events").value().DebugString(),
              HasSubstr("for these unavailable disks: disk"));
}

TEST_F(RecoveryEvidenceTest, SegmentWaitsIfTheLostSurvivorWroteAfterItsSpareStopped) {
  right_->Kill();
  ASSERT_OK(WriteDisk());
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    if (&node != left_) node.Kill();
  }
  ASSERT_OK(WriteDisk());
  DestroyMetadata();
  GetGateway(0).PowerOff();
  RestartServersAndGateways();
  left_->Kill();
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  EXPECT_EQ(ReadFirstBlock().code(), StatusCode::kDeadlineExceeded);
}

TEST_F(RecoveryEvidenceTest, SegmentWaitsIfTheOnlyReachableServerIsLost) {
  const MetadataNode::Image image = GetMetadata(0).SaveImage();
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    if (&node != left_) network_.Isolate(node.GetName());
  }
  ASSERT_OK(WriteDisk());
  DestroyMetadata(image);
  left_->Kill();
  // Otherwise the connections would still deliver the views of the bypass.
  for (StorageNode& node : cluster_.GetStorageNodes()) network_.ResetConnections(node.GetName());
  network_.Heal();
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  EXPECT_EQ(ReadFirstBlock().code(), StatusCode::kDeadlineExceeded);
}

TEST_F(RecoveryEvidenceTest, DiskThatServesWithoutTheLostServerContinuesWithoutABackup) {
  left_->Kill();
  // The other segment stays idle.
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kWrite}));
  simulation_.RunFor(2s);
  DestroyMetadata();
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  EXPECT_FALSE(HasReached("recovery.stored_backup"));
  ASSERT_OK(ReadDisk());
}

TEST_F(RecoveryEvidenceTest, WatermarkOfADeposedOwnerDoesNotConfirmADoubtfulReplica) {
  simulation_.RunFor(1s);
  const MetadataNode::Image image = GetMetadata(0).SaveImage();
  left_->Kill();
  GetGateway(0).Pause();
  network_.ResetConnections("gateway-0");
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(WriteDisk(1));
  DestroyMetadata(image);
  GetGateway(1).PowerOff();
  for (StorageNode& node : cluster_.GetStorageNodes()) node.Kill();
  left_->Start();
  GetGateway(0).Start();
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  simulation_.RunFor(10s);
  GetGateway(0).Kill();
  GetGateway(0).Start();
  simulation_.RunFor(5s);
  EXPECT_EQ(ReadFirstBlock().code(), StatusCode::kDeadlineExceeded);
}

TEST_F(RecoveryEvidenceTest, WatermarkOfADeposedOwnerDoesNotConfirmAStoppedSpare) {
  right_->Kill();
  ASSERT_OK(WriteDisk());
  simulation_.RunFor(1s);
  const MetadataNode::Image image = GetMetadata(0).SaveImage();
  GetGateway(0).Pause();
  network_.ResetConnections("gateway-0");
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    if (&node != left_) node.Kill();
  }
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(WriteDisk(1));
  DestroyMetadata(image);
  GetGateway(1).PowerOff();
  left_->Kill();
  for (StorageNode& node : cluster_.GetStorageNodes()) {
    if (&node != left_) node.Start();
  }
  GetGateway(0).Start();
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  simulation_.RunFor(10s);
  GetGateway(0).Kill();
  GetGateway(0).Start();
  simulation_.RunFor(5s);
  EXPECT_EQ(ReadFirstBlock().code(), StatusCode::kDeadlineExceeded);
}

TEST_F(RecoveryEvidenceTest, DiskIsNamedIfOnlyAnEmptySpareConfirmsItsReplica) {
  right_->Kill();
  simulation_.RunFor(3s);
  DestroyMetadata();
  RestartServersAndGateways();
  left_->Kill();
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  EXPECT_THAT(cluster_.CallAdmin("list_events").value().DebugString(),
              HasSubstr("for these unavailable disks: disk"));
}

// A first recovery has left the stale replicas of left_ to `disk recover`.
class SecondRecoveryTest : public RecoveryEvidenceTest {
 protected:
  SecondRecoveryTest() : RecoveryEvidenceTest({.storage_count = 5}) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(RecoveryEvidenceTest::SetUp());
    left_->Kill();
    ASSERT_OK(WriteDisk());
    StorageNode* spare = ListReplicas("spare").at(0);
    DestroyMetadata();
    right_->Kill();
    spare->Kill();
    left_->Start();
    ASSERT_OK(RunMetadataRecovery(cluster_, GetMetadata(0), {.accepts_data_loss = true}));
  }

  void RecoverWithoutBackup() {
    DestroyMetadata();
    ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
    ASSERT_FALSE(HasReached("recovery.stored_backup"));
  }
};

TEST_F(SecondRecoveryTest, SegmentStillAwaitsTheDiskRecovery) {
  StartMetadata();
  for (int round = 0; round < 2; ++round) {
    simulation_.RunFor(6s);
    ASSERT_NO_FATAL_FAILURE(RecoverWithoutBackup());
  }
  ASSERT_EQ(ReadFirstBlock().code(), StatusCode::kDeadlineExceeded);
  ASSERT_NO_FATAL_FAILURE(RecoverDisk());
  ASSERT_OK(WriteDisk());
  ASSERT_OK(ReadDisk());
}

TEST_F(SecondRecoveryTest, SegmentWaitsIfItsServerNeverReachedTheRecoveredLeader) {
  left_->Kill();
  StartMetadata();
  simulation_.RunFor(8s);
  StopMetadata();
  left_->Start();
  ASSERT_NO_FATAL_FAILURE(RecoverWithoutBackup());
  EXPECT_EQ(ReadFirstBlock().code(), StatusCode::kDeadlineExceeded);
}

TEST_F(SecondRecoveryTest, RecoveredDiskNeedsNoFurtherDiskRecovery) {
  StartMetadata();
  simulation_.RunFor(6s);
  ASSERT_NO_FATAL_FAILURE(RecoverDisk());
  simulation_.RunFor(20s);
  DestroyMetadata();
  ASSERT_OK(RecoverAndStart());
  ASSERT_OK(WriteDisk());
  ASSERT_OK(ReadDisk());
}

TEST(MissingStoresTest, RemovedStoreMayHoldDataIfAMemberHasMissedTheRecoveryThatRemovedIt) {
  SurveyedStores members;
  for (const StoreId id : {1, 2}) {
    SurveyedStore& store = members[std::to_string(id)];
    store.hints.set_store_id(id);
    store.hints.set_last_store_id(3);
    store.hints.set_feature_level(kFeatureLevelV05);
    store.description.mutable_last_update()->set_epoch(kRecoveryEpochGap);
  }
  pb::StoreDirectory& directory = *members["1"].inventory.mutable_store_directory();
  directory.set_epoch(kRecoveryEpochGap);
  for (const ServerId server : {1, 2, 0}) directory.add_servers(server);
  EXPECT_FALSE(FindMissingStores(GlobalState(), members, /*device_count=*/0).may_hold_data);
  members["2"].description.mutable_last_update()->set_epoch(1);
  EXPECT_TRUE(FindMissingStores(GlobalState(), members, /*device_count=*/0).may_hold_data);
}

class FiveServerEvidenceTest : public RecoveryEvidenceTest {
 protected:
  FiveServerEvidenceTest() : RecoveryEvidenceTest({.storage_count = 5}) {}
};

TEST_F(FiveServerEvidenceTest, SpareThatLeftBeforeItsFirstWriteConfirmsNoReplica) {
  const MetadataNode::Image image = GetMetadata(0).SaveImage();
  left_->Kill();
  simulation_.RunFor(3s);
  ListReplicas("spare").at(0)->Kill();
  simulation_.RunFor(3s);
  ASSERT_OK(WriteDisk());
  StorageNode* second_spare = ListReplicas("spare").at(0);
  DestroyMetadata(image);
  GetGateway(0).PowerOff();
  RestartServersAndGateways();
  right_->Kill();
  second_spare->Kill();
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  EXPECT_EQ(ReadFirstBlock().code(), StatusCode::kDeadlineExceeded);
}

class ExpulsionEvidenceTest : public RecoveryEvidenceTest {
 protected:
  ExpulsionEvidenceTest()
      : RecoveryEvidenceTest({.cluster = {.timing = {.expulsion_timeout = 1min}}}) {}
};

// The devices that are left are identical to those of a cluster that stopped before the bypasses.
TEST_F(ExpulsionEvidenceTest, SegmentWaitsAfterBothReplicasWereReplaced) {
  const MetadataNode::Image image = GetMetadata(0).SaveImage();
  left_->Kill();
  simulation_.RunFor(2min);
  ASSERT_EQ(ListReplicas("current").size(), 2);
  right_->Kill();
  ASSERT_OK(WriteDisk());
  const std::array lost_servers = {ListReplicas("current").at(0), ListReplicas("spare").at(0)};
  DestroyMetadata(image);
  GetGateway(0).PowerOff();
  RestartServersAndGateways();
  for (StorageNode* node : lost_servers) node->Kill();
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  simulation_.RunFor(10s);
  EXPECT_EQ(cluster_.CallAdmin("get_status").value().status().health(), "unavailable");
  EXPECT_EQ(ReadFirstBlock().code(), StatusCode::kDeadlineExceeded);
}

class SlowMergeEvidenceTest : public RecoveryEvidenceTest {
 protected:
  SlowMergeEvidenceTest() : RecoveryEvidenceTest({.storage = {.repair_batch_records = 1}}) {}
};

TEST_F(SlowMergeEvidenceTest, DiskRecoveryCombinesAMergingReplicaAndTheSurvivor) {
  GetGateway(0).SetProvesExits(true);
  left_->Kill();
  ASSERT_OK(WriteDisk());
  ASSERT_OK(WriteDisk());
  StorageNode* spare = ListReplicas("spare").at(0);
  right_->Kill();
  network_.SetLinkLatency(spare->GetName(), left_->GetName(), 50ms);
  left_->Start();
  // The survivor could replay a single write.
  for (int count = 0; count < 3; ++count) {
    ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kWrite}));
  }
  ASSERT_EQ(ListReplicas("merging").size(), 1);
  DestroyMetadata();
  RestartServersAndGateways();
  spare->Kill();
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  // The replicas do not show that the missing store is a spare, which cannot have continued alone.
  ASSERT_NO_FATAL_FAILURE(RecoverDisk());
  EXPECT_TRUE(HasReached("repair.salvage"));
  ASSERT_OK(ReadDisk());
}

class TwoServerEvidenceTest : public RecoveryEvidenceTest {
 protected:
  TwoServerEvidenceTest() : RecoveryEvidenceTest({.storage_count = 2}) {}
};

TEST_F(TwoServerEvidenceTest, ReplicaFromBeforeADiskRecoveryRestoresADamagedBlock) {
  ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
  left_->Kill();
  right_->Kill();
  simulation_.RunFor(6s);
  ASSERT_FALSE(cluster_.CallAdmin("recover_disk", "name: 'disk'", 1s).ok());
  left_->Start();
  simulation_.RunFor(5s);
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kWrite, kBlockSize}));
  MirrorScenario::CorruptBlock(*left_, /*write=*/1, /*offset=*/0);
  DestroyMetadata();
  right_->Start();
  ASSERT_OK(RecoverAndStart());
  simulation_.RunFor(10s);
  EXPECT_TRUE(HasReached("storage.reset_after_data_loss"));
  ASSERT_OK(ReadDisk());
  left_->Kill();
  ASSERT_OK(ReadDisk());
}

TEST_F(TwoServerEvidenceTest, DeviceThatWasReplacedAfterTheBackupHoldsNoWrites) {
  const MetadataNode::Image image = GetMetadata(0).SaveImage();
  left_->Kill();
  left_->Wipe();
  left_->Start();
  // No leader stays for long enough to write a backup.
  for (int term = 0; term < 3; ++term) {
    cluster_.FindLeader()->GetServer()->HandOver();
    simulation_.RunFor(8s);
  }
  left_->Kill();
  ASSERT_OK(WriteDisk());
  ASSERT_OK(WriteDisk());
  DestroyMetadata(image);
  RestartServersAndGateways();
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  EXPECT_TRUE(HasReached("recovery.abandon_store"));
  ASSERT_OK(TrustServer(*right_));
  ASSERT_OK(ReadDisk());
}

TEST_F(TwoServerEvidenceTest, DeviceThatWasJustEmptiedHoldsNoWrites) {
  const MetadataNode::Image image = GetMetadata(0).SaveImage();
  left_->Kill();
  left_->Wipe();
  left_->Start();
  simulation_.RunFor(2s);
  left_->Kill();
  ASSERT_OK(WriteDisk());
  ASSERT_OK(WriteDisk());
  DestroyMetadata(image);
  RestartServersAndGateways();
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  ASSERT_OK(TrustServer(*right_));
  ASSERT_OK(ReadDisk());
}

class MultipleDeviceRecoveryTest : public RecoveryScenario {
 protected:
  MultipleDeviceRecoveryTest()
      : RecoveryScenario({.min_drive_count = 2, .max_drive_count = 2}, /*slot_count=*/8) {}
};

TEST_F(MultipleDeviceRecoveryTest, DiskRecoveryAfterOneLostServerKeepsEveryWriteAndSnapshot) {
  GetGateway(0).SetProvesExits(true);
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'first'"));
  ASSERT_OK(WriteDisk());
  DestroyMetadata();
  RestartServersAndGateways();
  GetStorage(1).Kill();
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  EXPECT_FALSE(HasReached("recovery.stored_backup"));
  ASSERT_EQ(ReadDisk().code(), StatusCode::kDeadlineExceeded);
  ASSERT_NO_FATAL_FAILURE(RecoverDisk());
  ASSERT_OK(ReadDisk());
  ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk@first' gateway: 'gateway-0'"));
  ASSERT_OK(ReadDisk(0, "disk@first"));
}

TEST_F(MultipleDeviceRecoveryTest, KnownBugIntactSegmentsWaitForTheDiskRecovery) {
  DestroyMetadata();
  RestartServersAndGateways();
  GetStorage(1).Kill();
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  const StatusCode code = ReadDisk().code();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, StatusCode::kOk), "DEADLINE_EXCEEDED");
}

TEST_F(MultipleDeviceRecoveryTest, BypassedLostServerStopsNoSegmentWithoutABackup) {
  GetStorage(1).Kill();
  ASSERT_OK(WriteDisk());
  DestroyMetadata();
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  EXPECT_FALSE(HasReached("recovery.stored_backup"));
  ASSERT_OK(ReadDisk());
}

TEST_F(MultipleDeviceRecoveryTest, TwoLostServersMayHaveContinuedAlone) {
  StorageNode* stale = ListReplicas("current").front();
  stale->Kill();
  ASSERT_OK(WriteDisk());
  const std::array lost_servers = {ListReplicas("current").at(0), ListReplicas("spare").at(0)};
  DestroyMetadata();
  GetGateway(0).PowerOff();
  RestartServersAndGateways();
  for (StorageNode* node : lost_servers) node->Kill();
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  EXPECT_EQ(cluster_.RunRequest(GetGateway(0), "disk", {RequestKind::kRead}).code(),
            StatusCode::kDeadlineExceeded);
}

}  // namespace
}  // namespace petal
