#include "simulation/scenarios/mirror_scenario.h"

namespace petal {
namespace {

using DiskUsageTest = MirrorScenarioWithServers<3>;

TEST_F(DiskUsageTest, DiskKeepsItsUsedBytesWhileNoReplicaReports) {
  simulation_.RunFor(15s);
  left_->Kill();
  right_->Kill();
  simulation_.RunFor(1s);
  EXPECT_EQ(cluster_.CallAdmin("list_disks").value().disks(0).used_bytes(), kDiskSize);
}

}  // namespace
}  // namespace petal
