#include <gmock/gmock.h>

#include "metadata/recovery/member_selection.h"
#include "protocol/conversions.h"
#include "simulation/scenarios/recovery_scenario.h"

namespace petal {
namespace {

using ::testing::HasSubstr;

// All metadata servers are restored from old images, and so start a second history.
class MetadataForkTest : public RecoveryScenario {
 protected:
  MetadataForkTest() : RecoveryScenario({}, /*slot_count=*/2) {}

  void SaveImages() {
    simulation_.RunFor(200ms);
    for (MetadataNode& node : cluster_.GetMetadataNodes()) images_.push_back(node.SaveImage());
  }

  void StartFromImages() {
    cluster_.GetAgreementChecker().ForgetChosenValues();
    for (size_t index = 0; index < images_.size(); ++index) {
      GetMetadata(index).RestoreImage(images_[index]);
      GetMetadata(index).Start();
    }
  }

  // The machine of stale_ stays up, so that it needs no witness.
  void PowerOffCluster() {
    for (SimulatedNode* node : cluster_.ListNodes())
      node == stale_ ? node->Kill() : node->PowerOff();
  }

  // The restored state hands the disk over to a replica that lacks the last write.
  void PromoteStaleReplica(int later_term_count = 0) {
    stale_ = ListReplicas("current").front();
    SaveImages();
    stale_->Kill();
    ASSERT_OK(WriteDisk());
    for (int term = 0; term < later_term_count; ++term) {
      cluster_.FindLeader()->GetServer()->HandOver();
      simulation_.RunFor(1s);
      ASSERT_OK(cluster_.CallAdmin("limit_disk", "name: 'disk' iops: 100000"));
    }
    PowerOffCluster();
    StartFromImages();
    stale_->Start();
    GetGateway(0).Start();
    simulation_.RunFor(8s);
    ASSERT_THAT(ListReplicas("current"), ::testing::ElementsAre(stale_));
  }

  void StartAllAndExpectHalt() {
    for (SimulatedNode* node : cluster_.ListNodes()) node->Start();
    simulation_.RunFor(5s);
    ASSERT_THAT(GetMessage(cluster_.CallAdmin("get_status").status()),
                HasSubstr("metadata recover"));
    DestroyMetadata(GetMetadata(0).SaveImage());
  }

  void ReadFromEachReplica() {
    for (StorageNode& node : cluster_.GetStorageNodes()) {
      ASSERT_OK(cluster_.WaitUntilHealthy());
      node.Kill();
      ASSERT_OK(ReadDisk());
      node.Start();
    }
  }

  StorageNode* stale_ = nullptr;

 private:
  std::vector<MetadataNode::Image> images_;
};

TEST_F(MetadataForkTest, RollbackPastARecentSnapshotIsDetected) {
  SaveImages();
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'daily'"));
  ASSERT_OK(WriteDisk());
  PowerOffCluster();
  StartFromImages();
  ASSERT_NO_FATAL_FAILURE(StartAllAndExpectHalt());
  ASSERT_OK(RecoverAndStart());
  ASSERT_OK(WriteDisk());
  ASSERT_OK(ReadDisk());
}

TEST_F(MetadataForkTest, RecoveryKeepsTheWritesOfTheOriginalHistory) {
  ASSERT_NO_FATAL_FAILURE(PromoteStaleReplica());
  ASSERT_NO_FATAL_FAILURE(StartAllAndExpectHalt());
  ASSERT_OK(RecoverAndStart());
  ReadFromEachReplica();
}

TEST_F(MetadataForkTest, SupersededReplicaDoesNotReturnAfterAPowerLoss) {
  ASSERT_NO_FATAL_FAILURE(PromoteStaleReplica());
  ASSERT_NO_FATAL_FAILURE(StartAllAndExpectHalt());
  ASSERT_OK(RunMetadataRecovery(cluster_, GetMetadata(0)));
  stale_->Pause();
  StartMetadata();
  ASSERT_OK(ReadDisk());
  stale_->GetDrives().front()->SetHung(true);
  stale_->Start();
  for (int count = 0; std::ranges::count(ListReplicas("syncing"), stale_) == 0; ++count) {
    ASSERT_LT(count, 1000);
    simulation_.RunFor(10ms);
  }
  stale_->PowerOff();
  stale_->GetDrives().front()->SetHung(false);
  stale_->Start();
  ReadFromEachReplica();
}

TEST_F(MetadataForkTest, RecoveryFindsAForkWhoseRecordedTermsDoNotOverlap) {
  ASSERT_NO_FATAL_FAILURE(PromoteStaleReplica(/*later_term_count=*/40));
  ASSERT_NO_FATAL_FAILURE(StartAllAndExpectHalt());
  ASSERT_OK(RecoverAndStart());
  ReadFromEachReplica();
}

TEST_F(MetadataForkTest, RecoveryFindsAnOldForkThatNoDiskRecordReveals) {
  stale_ = ListReplicas("current").front();
  SaveImages();
  stale_->Kill();
  for (int term = 0; term < 60; ++term) {
    cluster_.FindLeader()->GetServer()->HandOver();
    simulation_.RunFor(1s);
  }
  for (int count = 0; count < 3; ++count) {
    ASSERT_OK(cluster_.CallAdmin("detach_disk", "name: 'disk' gateway: 'gateway-0'"));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "name: 'disk' gateway: 'gateway-0'"));
  }
  ASSERT_OK(WriteDisk());
  PowerOffCluster();
  StartFromImages();
  stale_->Start();
  GetGateway(0).Start();
  simulation_.RunFor(8s);
  ASSERT_OK(WriteDisk());
  ASSERT_NO_FATAL_FAILURE(StartAllAndExpectHalt());
  EXPECT_THAT(GetMessage(RecoverAndStart()), HasSubstr("two histories"));
}

// Version 0.4.0 records only the last term. The history of the second store lacks term 2.
TEST(ForkResolverTest, PossibleForkAmongStoresOfAnEarlierReleaseIsNamedWithoutAState) {
  SurveyedStores stores;
  const auto add_store = [&](const std::string& uuid, uint64_t term_id, Epoch epoch,
                             Generation generation) {
    SurveyedStore& store = stores[uuid];
    store.description.set_uuid(uuid);
    store.description.mutable_last_update()->set_term_id(term_id);
    store.description.mutable_last_update()->set_epoch(epoch);
    pb::DiskRecord record;
    record.set_id(1);
    record.set_epoch(epoch);
    record.set_generation(generation);
    store.inventory.mutable_disks()->add_records(record.SerializeAsString());
    pb::StoreInventory::Replica& replica = *store.inventory.add_replicas();
    replica.mutable_segment()->set_disk(1);
    *replica.mutable_progress()->mutable_last() = Encode(Version{generation, 1});
    *replica.mutable_progress()->mutable_acknowledged() = Encode(Version{generation, 0});
    store.description.set_label("drive");
    store.server.set_name(uuid);
  };
  add_store("restored", /*term_id=*/2, /*epoch=*/20, /*generation=*/2);
  add_store("original", /*term_id=*/3, /*epoch=*/30, /*generation=*/5);
  EXPECT_THAT(GetMessage(CheckCommonHistory(GlobalState(), stores, {})),
              HasSubstr("one history with device drive of original; pass a recent --backup, or "
                        "--trust original restored"));
  GlobalState state;
  while (state.epoch < 30) state.BeginEpoch(/*term_id=*/state.epoch < 25 ? 2 : 3);
  ASSERT_OK(CheckCommonHistory(state, stores, {}));
}

// Each history has given generation 2 another first write.
TEST(ForkResolverTest, ForkAmongStoresOfAnEarlierReleaseIsRefusedAtEqualVersions) {
  SurveyedStores stores;
  for (const std::string uuid : {"restored", "original"}) {
    SurveyedStore& store = stores[uuid];
    store.description.set_uuid(uuid);
    store.description.mutable_last_update()->set_term_id(stores.size());
    store.description.mutable_last_update()->set_epoch(10 * stores.size());
    pb::StoreInventory::Replica& replica = *store.inventory.add_replicas();
    replica.mutable_segment()->set_disk(1);
    *replica.mutable_progress()->mutable_last() = Encode(Version{2, 1});
    *replica.mutable_progress()->mutable_acknowledged() = Encode(Version{2, 0});
  }
  EXPECT_THAT(GetMessage(CheckCommonHistory(GlobalState(), stores, {})), HasSubstr("one history"));
  GlobalState restored_state;
  while (restored_state.epoch < 10) restored_state.BeginEpoch(/*term_id=*/1);
  EXPECT_THAT(GetMessage(RebuildState(restored_state, stores, kRecoveryEpochGap, {}, {})),
              HasSubstr("one history"));
}

TEST_F(MetadataForkTest, GatewayDoesNotServeADiskWithTheSlotCountOfADiscardedOne) {
  const auto create_disk = [this](const std::string& name, int slot_count) {
    ASSERT_OK(cluster_.CallAdmin(
        "create_disk",
        fmt::format("name: '{}' slot_count: {} size_bytes: {}", name, slot_count, kDiskSize)));
    ASSERT_OK(cluster_.CallAdmin("attach_disk", "gateway: 'gateway-0' name: '" + name + "'"));
  };
  SaveImages();
  GetStorage(0).Kill();
  simulation_.RunFor(1s);
  ASSERT_NO_FATAL_FAILURE(create_disk("kept", 8));
  ASSERT_OK(cluster_.RunRequest(GetGateway(0), "kept", {RequestKind::kWrite, 0, kDiskSize}));
  PowerOffCluster();
  StartFromImages();
  GetStorage(0).Start();
  GetGateway(0).Start();
  simulation_.RunFor(4s);
  ASSERT_NO_FATAL_FAILURE(create_disk("discarded", 4));
  ASSERT_NO_FATAL_FAILURE(StartAllAndExpectHalt());
  GetStorage(0).Kill();
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  simulation_.RunFor(5s);
  EXPECT_EQ(ReadDisk(0, "kept").code(), StatusCode::kNotFound);
  GetGateway(0).Kill();
  GetGateway(0).Start();
  simulation_.RunFor(5s);
  ASSERT_NO_FATAL_FAILURE(RecoverDisk("kept", /*is_gateway_stopped=*/true));
  ASSERT_OK(ReadDisk(0, "kept"));
}

TEST_F(MetadataForkTest, RepeatedRecoveryWithoutAStateKeepsTheWritesOfTheOriginalHistory) {
  ASSERT_NO_FATAL_FAILURE(PromoteStaleReplica());
  ASSERT_NO_FATAL_FAILURE(StartAllAndExpectHalt());
  DestroyMetadata();
  ASSERT_OK(RunMetadataRecovery(cluster_, GetMetadata(0)));
  ASSERT_OK(RecoverAndStart());
  ReadFromEachReplica();
}

TEST_F(MetadataForkTest, RecoveryRefusesToChooseBetweenTwoChangedCopiesOfADisk) {
  stale_ = ListReplicas("current").front();
  SaveImages();
  stale_->Kill();
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'original'"));
  ASSERT_OK(WriteDisk());
  PowerOffCluster();
  StartFromImages();
  stale_->Start();
  GetGateway(0).Start();
  simulation_.RunFor(8s);
  ASSERT_OK(cluster_.CallAdmin("create_snapshot", "disk: 'disk' snapshot: 'restored'"));
  ASSERT_NO_FATAL_FAILURE(StartAllAndExpectHalt());
  ASSERT_THAT(GetMessage(RecoverAndStart({.accepts_data_loss = true})), HasSubstr("two histories"));
  stale_->Kill();
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  ASSERT_NO_FATAL_FAILURE(RecoverDisk("disk", /*is_gateway_stopped=*/true));
  ASSERT_OK(ReadDisk());
  EXPECT_THAT(cluster_.CallAdmin("show_disk", "name: 'disk'").value().DebugString(),
              HasSubstr("original"));
}

TEST_F(MetadataForkTest, RunningGatewayDoesNotFollowTheRestoredHistory) {
  stale_ = ListReplicas("current").front();
  SaveImages();
  stale_->Kill();
  ASSERT_OK(WriteDisk());
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.PowerOff();
  for (StorageNode& node : cluster_.GetStorageNodes()) node.Kill();
  StartFromImages();
  const Epoch restored_epoch = cluster_.CallAdmin("get_status").value().status().epoch();
  for (int count = 0; count < 50; ++count) {
    // Each advances the epoch, although no store confirms it.
    cluster_.CallAdmin("resize_disk", fmt::format("name: 'disk' size_bytes: {}", kDiskSize), 50ms)
        .IgnoreError();
  }
  ASSERT_GE(cluster_.CallAdmin("get_status").value().status().epoch(), restored_epoch + 50);
  stale_->Start();
  simulation_.RunFor(10s);
  EXPECT_FALSE(cluster_.CallAdmin("get_status").value().status().gateways(0).connected());
  EXPECT_EQ(ReadDisk().code(), StatusCode::kDeadlineExceeded);
}

using CommandDurabilityTest = RecoveryScenario;

TEST_F(CommandDurabilityTest, FormerMajorityAcknowledgesNoCommand) {
  StopMetadata();
  ASSERT_OK(RunMetadataRecovery(cluster_, GetMetadata(0)));
  for (const StorageNode& node : cluster_.GetStorageNodes()) cluster_.PartitionFromMetadata(node);
  GetMetadata(1).Start();
  GetMetadata(2).Start();
  EXPECT_FALSE(cluster_.CallAdmin("resize_disk", "name: 'disk' size_bytes: 4194304").ok());
}

TEST_F(CommandDurabilityTest, AcknowledgedCommandSurvivesTheLossOfEveryMetadataServer) {
  for (const StorageNode& node : cluster_.GetStorageNodes()) {
    network_.SetLinkLatency(cluster_.FindLeader()->GetName(), node.GetName(), 10ms);
  }
  ASSERT_OK(cluster_.CallAdmin("create_disk", "name: 'new' size_bytes: 4096"));
  DestroyMetadata();
  RestartServersAndGateways();
  ASSERT_OK(RecoverAndStart());
  ASSERT_OK(cluster_.CallAdmin("show_disk", "name: 'new'"));
}

TEST_F(CommandDurabilityTest, ChangeSurvivesAlthoughNoServerOfItsDiskRan) {
  ASSERT_OK(cluster_.CallAdmin("create_disk", "name: 'new' size_bytes: 4096 slot_count: 2"));
  simulation_.RunFor(200ms);
  const pb::DiskInfo disk = cluster_.CallAdmin("show_disk", "name: 'new'").value().disks(0);
  for (const pb::ReplicaInfo& replica : disk.segments(0).replicas()) {
    std::ranges::find(cluster_.GetStorageNodes(), replica.server(), &StorageNode::GetName)->Kill();
  }
  simulation_.RunFor(200ms);
  ASSERT_OK(cluster_.CallAdmin("resize_disk", "name: 'new' size_bytes: 8192", 2s));
  DestroyMetadata();
  RestartServersAndGateways();
  ASSERT_OK(RecoverAndStart());
  EXPECT_EQ(cluster_.CallAdmin("show_disk", "name: 'new'").value().disks(0).size_bytes(), 8192);
}

TEST_F(CommandDurabilityTest, ChangeIsNotAcknowledgedWithoutAnyStorageServer) {
  for (StorageNode& node : cluster_.GetStorageNodes()) node.Kill();
  simulation_.RunFor(200ms);
  EXPECT_FALSE(cluster_.CallAdmin("resize_disk", "name: 'disk' size_bytes: 4194304").ok());
}

TEST_F(CommandDurabilityTest, RecoveryReportsADrainThatHadJustStarted) {
  ASSERT_OK(cluster_.CallAdmin("drain_server", "name: 'storage-0'"));
  DestroyMetadata();
  ASSERT_OK(RecoverAndStart());
  EXPECT_THAT(cluster_.CallAdmin("list_events").value().DebugString(),
              HasSubstr("stopped draining storage-0"));
}

TEST_F(CommandDurabilityTest, RevocationSurvivesTheLossOfEveryMetadataServer) {
  ASSERT_OK(cluster_.CallAdmin("revoke_credentials", "serials: 123456"));
  DestroyMetadata();
  RestartServersAndGateways();
  ASSERT_OK(RecoverAndStart());
  EXPECT_THAT(cluster_.CallAdmin("list_revocations").value().revoked_serials(),
              ::testing::ElementsAre(123456));
}

TEST_F(CommandDurabilityTest, RevokedStorageServerTakesNoPartInARecovery) {
  const uint64_t serial = network_.GetIdentity("storage-0").serial;
  ASSERT_OK(cluster_.CallAdmin("revoke_credentials", fmt::format("serials: {}", serial)));
  DestroyMetadata();
  EXPECT_THAT(GetMessage(RecoverAndStart()), HasSubstr("not answer"));
}

TEST_F(CommandDurabilityTest, ManyDeletionsSurviveAlthoughOneServerMissedThem) {
  constexpr int kDiskCount = 40;
  for (int index = 0; index < kDiskCount; ++index) {
    ASSERT_OK(cluster_.CallAdmin(
        "create_disk", fmt::format("name: 'disk-{}' size_bytes: 4096 slot_count: 4", index)));
  }
  ASSERT_OK(cluster_.WaitForMark("metadata.backup_written"));
  GetStorage(3).Kill();
  for (int index = 0; index < kDiskCount; ++index) {
    ASSERT_OK(cluster_.CallAdmin("delete_disk", fmt::format("name: 'disk-{}'", index)));
  }
  simulation_.RunFor(1s);
  DestroyMetadata();
  RestartServersAndGateways();
  ASSERT_OK(RecoverAndStart());
  EXPECT_EQ(cluster_.CallAdmin("list_disks").value().disks_size(), 1);
}

}  // namespace
}  // namespace petal
