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
  leader.Kill();
  left_->Kill();
  ASSERT_OK(WriteDisk());
  ASSERT_OK(CreateSnapshot("first"));
  ASSERT_OK(ForceTakeover());
  ASSERT_OK(ReadDisk(1));
}

}  // namespace
}  // namespace petal
