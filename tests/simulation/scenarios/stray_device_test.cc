#include <gmock/gmock.h>

#include "metadata/recovery/member_selection.h"
#include "simulation/scenarios/recovery_scenario.h"

namespace petal {
namespace {

using ::testing::HasSubstr;

// The drives of an installation with the same cluster ID, which has deleted its disk 1, written its
// disk 2, and then advanced its epoch by a metadata recovery.
class EarlierInstallation {
 protected:
  explicit EarlierInstallation(FeatureLevel level) { RunInstallation(level); }

  std::vector<StorageNode::Image> earlier_images_;

 private:
  void RunInstallation(FeatureLevel level) {
    Simulation simulation(2);
    SimulatedCluster cluster(simulation,
                             {.storage_count = 5, .cluster = {.max_feature_level = level}});
    ASSERT_OK(cluster.WaitUntilHealthy());
    for (const std::string name : {"first", "second"}) {
      ASSERT_OK(cluster.CallAdmin("create_disk",
                                  "slot_count: 10 size_bytes: 4194304 name: '" + name + "'"));
    }
    ASSERT_OK(cluster.CallAdmin("attach_disk", "name: 'second' gateway: 'gateway-0'"));
    ASSERT_OK(cluster.RunRequest(cluster.GetGatewayNodes()[0], "second",
                                 {RequestKind::kWrite, 0, 4 * kMiB}));
    ASSERT_OK(cluster.CallAdmin("delete_disk", "name: 'first'"));
    simulation.RunFor(1s);
    for (MetadataNode& node : cluster.GetMetadataNodes()) {
      node.Kill();
      node.Wipe();
    }
    ASSERT_OK(RunMetadataRecovery(cluster, cluster.GetMetadataNodes()[0]));
    for (const StorageNode& node : cluster.GetStorageNodes()) {
      earlier_images_.push_back(node.SaveImage());
    }
  }
};

// The parameters are the feature levels of the earlier and of the present installation.
class StrayDeviceTest : public ::testing::WithParamInterface<std::pair<FeatureLevel, FeatureLevel>>,
                        protected EarlierInstallation,
                        public RecoveryScenario {
 protected:
  StrayDeviceTest()
      : EarlierInstallation(GetParam().first),
        RecoveryScenario({.cluster = {.max_feature_level = GetParam().second}}) {}

  StorageNode& StartStrayServer() {
    StorageNode& node = cluster_.AddStorageNode();
    node.Kill();
    node.RestoreImage(earlier_images_.at(4));
    node.Start();
    simulation_.RunFor(12s);
    return node;
  }
};

INSTANTIATE_TEST_SUITE_P(Levels, StrayDeviceTest,
                         ::testing::Values(std::pair(kFeatureLevelV04, kFeatureLevelV04),
                                           std::pair(kFeatureLevelV04, kFeatureLevelV05),
                                           std::pair(kFeatureLevelV05, kFeatureLevelV05)));

TEST_P(StrayDeviceTest, IsReportedAndKeptWhileTheLeaderContinues) {
  const StorageNode& stray = StartStrayServer();
  const auto response = cluster_.CallAdmin("get_status");
  ASSERT_OK(response);
  EXPECT_EQ(response->status().device_count(), 4);
  EXPECT_THAT(response->DebugString(), HasSubstr("device_unusable"));
  EXPECT_GT(stray.GetStores().front()->GetUsage().used_bytes, 0);
  GetStorage(0).Kill();
  ASSERT_OK(WriteDisk());
}

TEST_P(StrayDeviceTest, DoesNotAffectTheOtherDeviceOfItsServer) {
  StorageNode& node = GetStorage(3);
  node.Kill();
  const StorageNode::Image image = node.SaveImage();
  node.AddDrive(cluster_.GetConfig().drive_size);
  node.RestoreImage({image.front(), earlier_images_.at(3).front()});
  node.Start();
  simulation_.RunFor(20s);
  const auto response = cluster_.CallAdmin("get_status");
  ASSERT_OK(response);
  EXPECT_EQ(response->status().up_device_count(), 4);
  EXPECT_EQ(response->status().health(), "ok");
}

TEST_P(StrayDeviceTest, ChangesNothingInARecoveryFromASurvivingMember) {
  DestroyMetadata(GetMetadata(0).SaveImage());
  StorageNode& stray = StartStrayServer();
  Status status = RecoverAndStart();
  // Without an installation ID, a device with an unused store ID could have joined after the image.
  if (GetParam().second < kFeatureLevelV05 && !status.ok()) {
    ASSERT_THAT(GetMessage(status), HasSubstr("storage-4 may belong to another"));
    cluster_.PartitionFromMetadata(stray);
    status = RecoverAndStart();
  }
  ASSERT_OK(status);
  ASSERT_OK(ReadDisk());
  EXPECT_EQ(cluster_.CallAdmin("list_disks").value().disks_size(), 1);
  EXPECT_GT(stray.GetStores().front()->GetUsage().used_bytes, 0);
}

TEST_P(StrayDeviceTest, PreventsARecoveryThatCannotTellWhichInstallationIsMeant) {
  DestroyMetadata();
  StorageNode& stray = StartStrayServer();
  ASSERT_THAT(GetMessage(RecoverAndStart({.accepts_data_loss = true})), HasSubstr("installation"));
  ASSERT_OK(WriteDisk());
  stray.Kill();
  ASSERT_OK(RecoverAndStart());
  ASSERT_OK(ReadDisk());
}

TEST_P(StrayDeviceTest, IsNotTakenForTheMissingDeviceWithItsNumber) {
  DestroyMetadata();
  for (size_t index = 0; index < 4; ++index) {
    StorageNode& node = GetStorage(index);
    node.Kill();
    const StorageNode::Image image = node.SaveImage();
    node.RestoreImage(earlier_images_.at(index));
    node.Start();
    ASSERT_THAT(
        GetMessage(RunMetadataRecovery(cluster_, GetMetadata(0), {.accepts_data_loss = true})),
        HasSubstr("installation"));
    node.Kill();
    node.RestoreImage(image);
    node.Start();
  }
  ASSERT_OK(RecoverAndStart());
  ASSERT_OK(ReadDisk());
}

// Such a store has no identifier and no disk records, and looks like one that missed a term.
TEST(MemberSelectionTest, ForeignStoreOfTheFirstFormatIsRefusedWithoutAState) {
  SurveyedStores stores;
  for (const std::string uuid : {"foreign", "local"}) {
    SurveyedStore& store = stores[uuid];
    store.description.set_uuid(uuid);
    store.description.set_was_registered(true);
    store.server.set_name(uuid);
    store.description.mutable_last_update()->set_term_id(stores.size());
    store.description.mutable_last_update()->set_epoch(10 * stores.size());
    store.inventory.add_replicas()->mutable_segment()->set_disk(1);
  }
  GlobalState state;
  EXPECT_THAT(GetMessage(RebuildState(state, stores, kRecoveryEpochGap, {}, {})),
              ::testing::HasSubstr("--trust foreign local"));
  EXPECT_FALSE(CheckCommonHistory(state, stores, {"local"}).ok());
  ASSERT_OK(CheckCommonHistory(state, stores, {"foreign", "local"}));
}

using InstallationTest = RecoveryScenario;

TEST_F(InstallationTest, EmptyGroupStopsNoDiskAndIsReplacedByARecovery) {
  DestroyMetadata();
  cluster_.GetAgreementChecker().ForgetChosenValues();
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  simulation_.RunFor(10s);
  ASSERT_OK(WriteDisk());
  DestroyMetadata(GetMetadata(0).SaveImage());
  ASSERT_OK(RecoverAndStart());
  ASSERT_OK(ReadDisk());
}

TEST_F(InstallationTest, StrayDeviceThatStartsFirstDoesNotHaltANewInstallation) {
  DestroyMetadata();
  for (SimulatedNode* node : cluster_.ListNodes()) node->Kill();
  cluster_.GetAgreementChecker().ForgetChosenValues();
  for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
  GetStorage(0).Start();
  simulation_.RunFor(5s);
  for (const size_t index : {1, 2, 3}) {
    GetStorage(index).Wipe();
    GetStorage(index).Start();
  }
  simulation_.RunFor(5s);
  ASSERT_OK(cluster_.CallAdmin("create_disk", "name: 'new' size_bytes: 4096"));
}

TEST_F(InstallationTest, SecondRecoveryErasesNoDeviceThatTheFirstDidNotSee) {
  DestroyMetadata();
  GetStorage(3).Kill();
  ASSERT_OK(RecoverAndStart({.accepts_data_loss = true}));
  ASSERT_NO_FATAL_FAILURE(RecoverDisk());
  ASSERT_OK(WriteDisk());
  DestroyMetadata(GetMetadata(0).SaveImage());
  GetStorage(3).Start();
  ASSERT_OK(RecoverAndStart());
  ASSERT_OK(ReadDisk());
  EXPECT_EQ(cluster_.CallAdmin("get_status").value().status().device_count(), 3);
  EXPECT_GT(GetStorage(3).GetStores().front()->GetUsage().used_bytes, 0);
}

TEST_F(InstallationTest, BlankDeviceThatIsPresentDuringARecoveryJoinsAfterIt) {
  DestroyMetadata();
  GetStorage(0).AddDrive(cluster_.GetConfig().drive_size);
  RestartServersAndGateways();
  ASSERT_OK(RecoverAndStart());
  ASSERT_OK(cluster_.WaitUntilHealthy());
  ASSERT_OK(ReadDisk());
}

}  // namespace
}  // namespace petal
