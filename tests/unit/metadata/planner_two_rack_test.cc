#include "unit/metadata/planner_checks.h"

namespace petal {
namespace {

// No single move is legal where a run of positions must change between two small racks.
TEST(TwoRackPlannerTest, SeparatesCopiesAfterTheThirdRackHasLeft) {
  PlannerCluster cluster;
  ServerId last_server = 0;
  for (const uint32_t rack : {1, 1, 2, 3})
    last_server = cluster.AddServer(rack, /*device_count=*/1);
  cluster.CreateDisks(/*disk_count=*/4, kGiB);
  ASSERT_TRUE(cluster.Rebalance());
  cluster.MarkLeaving(last_server);
  cluster.Evacuate();
  ASSERT_TRUE(cluster.Rebalance());
  const PlacementMetrics metrics = CheckPlacement(cluster);
  EXPECT_EQ(metrics.leaving_slot_count, 0);
  EXPECT_EQ(metrics.rack_conflict_count, 0);
}

}  // namespace
}  // namespace petal
