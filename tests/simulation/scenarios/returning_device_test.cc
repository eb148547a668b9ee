#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

using ReturningDeviceTest = MirrorScenarioWithServers<3>;

TEST_F(ReturningDeviceTest, KeepsALastCopyAfterABlankDeviceHasTakenItsLabel) {
  CorruptFirstBlock(*left_);
  right_->Kill();
  const StorageNode::Image image = right_->SaveImage();
  right_->Wipe();
  right_->Start();
  simulation_.RunFor(60s);
  ASSERT_EQ(CountReplicas("current"), 2);

  right_->Kill();
  right_->RestoreImage(image);
  right_->Start();
  simulation_.RunFor(20s);
  ASSERT_OK(ReadDisk());
  ASSERT_OK(cluster_.WaitUntilHealthy());
  EXPECT_EQ(cluster_.CallAdmin("scrub_disk", "name: 'disk'")->scrub().damaged_block_count(), 0);
}

}  // namespace
}  // namespace petal
