#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

using MetadataReplacementTest = MirrorScenarioWithServers<3>;

TEST_F(MetadataReplacementTest, RunningNodesFindAMajorityThatTheirConfigurationDoesNotList) {
  MetadataNode& leader = *cluster_.FindLeader();
  for (size_t index = 0; index < 3; ++index) {
    MetadataNode& follower = cluster_.GetMetadataNodes()[index];
    if (&follower == &leader) continue;
    follower.Kill();
    ASSERT_OK(cluster_.ReplaceMetadataNode(follower, cluster_.AddMetadataNode()));
    ASSERT_OK(cluster_.WaitUntilHealthy());
  }
  // A tunnel would also lead a node to the new members.
  for (const SimulatedNode* node : cluster_.ListNodes()) network_.BlockTunnels(node->GetName());
  leader.Kill();
  left_->Kill();
  ASSERT_OK(WriteDisk());
  ASSERT_OK(CreateSnapshot("first"));
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(ReadDisk(1));
}

TEST_F(MetadataReplacementTest, ServerBelowTheFeatureLevelBecomesNoMember) {
  MetadataNode& old_node = *cluster_.FindLeader();
  old_node.Kill();
  MetadataNode& new_node = cluster_.AddMetadataNode();
  const auto replace_at_level = [&](FeatureLevel level) {
    new_node.Kill();
    new_node.SetMaxFeatureLevel(level);
    new_node.Start();
    return cluster_.ReplaceMetadataNode(old_node, new_node);
  };
  const Status status = replace_at_level(kMinFeatureLevel);
  EXPECT_TRUE(GetMessage(status).ends_with("supports only level 2; upgrade it")) << status;
  ASSERT_OK(replace_at_level(kMaxFeatureLevel));
  ASSERT_OK(cluster_.WaitUntilHealthy());
}

}  // namespace
}  // namespace petal
