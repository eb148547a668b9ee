#include "simulation/scenarios/scenario.h"

namespace petal {
namespace {

class FeatureLevelTest : public Scenario {
 protected:
  FeatureLevelTest() : Scenario({.cluster = {.max_feature_level = kFeatureLevelV03}}) {}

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
    EXPECT_EQ(GetSettledStatus().feature_level(), kFeatureLevelV03);
    node.Kill();
    EXPECT_EQ(GetSettledStatus().feature_level(), kFeatureLevelV03);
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
  Restart(GetStorage(0), kFeatureLevelV03);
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
  ASSERT_EQ(GetSettledStatus().feature_level(), kFeatureLevelV03);
  Restart(follower, kFeatureLevelV03);
  ASSERT_OK(cluster_.WaitUntilHealthy());
  EXPECT_EQ(GetSettledStatus().feature_level(), kFeatureLevelV03);
}

}  // namespace
}  // namespace petal
