#include "metadata/commands/commands.h"
#include "metadata/commands/device_commands.h"
#include "metadata/commands/membership_commands.h"
#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

class FeatureLevelTest : public Scenario {
 protected:
  FeatureLevelTest() : Scenario({.cluster = {.max_feature_level = kMinFeatureLevel}}) {}

  static void Restart(SimulatedNode& node, FeatureLevel level) {
    node.Kill();
    node.SetMaxFeatureLevel(level);
    node.Start();
  }

  void UpgradeAllExcept(const SimulatedNode* excluded_node) {
    for (SimulatedNode* node : cluster_.ListNodes()) {
      if (node == excluded_node) continue;
      Restart(*node, kMaxFeatureLevel);
      ASSERT_OK(cluster_.WaitUntilHealthy());
      ASSERT_OK(WriteDisk());
    }
  }

  pb::ClusterStatus GetSettledStatus() {
    simulation_.RunFor(5s);
    return cluster_.CallAdmin("get_status").value().status();
  }

  void ExpectLevelWaitsFor(SimulatedNode& node) {
    UpgradeAllExcept(&node);
    EXPECT_EQ(GetSettledStatus().feature_level(), kMinFeatureLevel);
    node.Kill();
    EXPECT_EQ(GetSettledStatus().feature_level(), kMinFeatureLevel);
    Restart(node, kMaxFeatureLevel);
    EXPECT_EQ(GetSettledStatus().feature_level(), kMaxFeatureLevel);
    ASSERT_OK(ReadDisk());
  }
};

TEST_F(FeatureLevelTest, WaitsForEveryStorageServer) { ExpectLevelWaitsFor(GetStorage(1)); }

TEST_F(FeatureLevelTest, WaitsForEveryGatewayWithADisk) { ExpectLevelWaitsFor(GetGateway(0)); }

TEST_F(FeatureLevelTest, WaitsForEveryMetadataServer) {
  ExpectLevelWaitsFor(cluster_.GetMetadataNodes()[2]);
}

TEST_F(FeatureLevelTest, RefusesAnOlderServerAfterTheUpgrade) {
  UpgradeAllExcept(nullptr);
  ASSERT_EQ(GetSettledStatus().feature_level(), kMaxFeatureLevel);
  Restart(GetStorage(0), kMinFeatureLevel);
  ASSERT_OK(WriteDisk());
  EXPECT_EQ(GetSettledStatus().up_server_count(), 3);
}

TEST_F(FeatureLevelTest, WaitsForAnUpgradedMetadataServerThatHasStopped) {
  UpgradeAllExcept(&GetStorage(0));
  MetadataNode& follower =
      cluster_.GetMetadataNodes()[cluster_.FindLeader() == &cluster_.GetMetadataNodes()[0] ? 1 : 0];
  follower.Kill();
  simulation_.RunFor(5s);
  Restart(GetStorage(0), kMaxFeatureLevel);
  ASSERT_EQ(GetSettledStatus().feature_level(), kMinFeatureLevel);
  Restart(follower, kMinFeatureLevel);
  ASSERT_OK(cluster_.WaitUntilHealthy());
  EXPECT_EQ(GetSettledStatus().feature_level(), kMinFeatureLevel);
}

// A leader of an earlier release copies the fields that it does not know into its command.
TEST(RegistrationReplayTest, FieldsThatTheLeaderDidNotKnowHaveNoEffect) {
  GlobalState state;
  for (const std::string uuid : {"moved", "blank"}) {
    pb::Command command;
    pb::RegisterServer& request = *command.mutable_register_stores()->mutable_request();
    request.set_name("storage-0");
    request.set_address("storage-0:7000");
    request.set_first_thread_address(request.address());
    request.add_process_store_uuids("moved");
    pb::RegisterServer::Store& store = *request.add_stores();
    store.set_uuid(uuid);
    store.set_label("drive-0");
    store.set_capacity_bytes(kGiB);
    ApplyCommand(state, command);
  }
  ASSERT_EQ(state.stores.size(), 2);
  EXPECT_TRUE(FindStoreRecord(state, "moved")->is_replaced());
  EXPECT_EQ(FindStoreRecord(state, "moved")->first_thread_address(), "");
}

TEST(RegistrationReplayTest, RenumberedStoreDoesNotReplaceOneWithAConflict) {
  GlobalState state;
  const auto register_store = [&](const std::string& uuid, const std::string& label) {
    pb::Command command;
    command.mutable_register_stores()->set_applies_process_fields(true);
    pb::RegisterServer& request = *command.mutable_register_stores()->mutable_request();
    request.set_name("storage-0");
    request.add_process_store_uuids(uuid);
    pb::RegisterServer::Store& store = *request.add_stores();
    store.set_uuid(uuid);
    store.set_label(label);
    store.set_capacity_bytes(kGiB);
    store.set_boot_id(state.epoch + 1);
    ApplyCommand(state, command);
  };
  register_store("absent", "drive-0");
  register_store("sibling", "drive-1");
  state.absent_replicas.PutEntry(
      MakeAbsentReplica(1, {1, 0}, {1, 5}, pb::AbsentReplica::CONFLICTING));
  for (int boot = 0; boot < 2; ++boot) {
    register_store("sibling", "drive-0");
    EXPECT_FALSE(FindStoreRecord(state, "absent")->is_replaced());
  }
  EXPECT_EQ(FindDevice(state, "storage-0", "drive-0"), FindStoreRecord(state, "absent"));
  register_store("blank", "drive-0");
  EXPECT_TRUE(FindStoreRecord(state, "absent")->is_replaced());
}

}  // namespace
}  // namespace petal
