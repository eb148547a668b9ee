#include "unit/metadata/planner_checks.h"

namespace petal {
namespace {

// No single move is legal where a run of positions must change between two small racks.
void ExpectSeparationAfterADrain(int first_rack_server_count, int drained_server_count) {
  PlannerCluster cluster;
  for (int index = 0; index < first_rack_server_count; ++index)
    cluster.AddServer(/*rack=*/1, /*device_count=*/1);
  cluster.AddServer(/*rack=*/2, /*device_count=*/1);
  std::vector<ServerId> drained_servers(drained_server_count);
  for (ServerId& server : drained_servers)
    server = cluster.AddServer(/*rack=*/3, /*device_count=*/1);
  cluster.CreateDisks(/*disk_count=*/4, kGiB);
  ASSERT_TRUE(cluster.Rebalance());
  for (const ServerId server : drained_servers) cluster.MarkLeaving(server);
  cluster.Evacuate();
  ASSERT_TRUE(cluster.Rebalance());
  const PlacementMetrics metrics = CheckPlacement(cluster);
  EXPECT_EQ(metrics.leaving_slot_count, 0);
  EXPECT_EQ(metrics.rack_conflict_count, 0);
}

TEST(TwoRackPlannerTest, SeparatesCopiesAfterTheThirdRackHasLeft) {
  ExpectSeparationAfterADrain(/*first_rack_server_count=*/2, /*drained_server_count=*/1);
}

TEST(TwoRackPlannerTest, SeparatesCopiesBetweenALargeRackAndOneServer) {
  ExpectSeparationAfterADrain(/*first_rack_server_count=*/17, /*drained_server_count=*/12);
}

}  // namespace
}  // namespace petal
