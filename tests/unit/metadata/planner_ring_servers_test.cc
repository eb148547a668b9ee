// No move takes the third server from the ring of a three-copy disk.

#include <algorithm>

#include "unit/metadata/planner_checks.h"

namespace petal {
namespace {

class RingServersTest : public testing::Test {
 protected:
  RingServersTest() {
    cluster_.default_copy_count = 3;
    disk_ = cluster_.CreateDisk(kGiB, /*slot_count=*/4);
  }

  const PlacementDisk& GetDisk() const { return cluster_.input.disks.at(disk_); }
  ServerId GetServer(uint32_t slot) const {
    return cluster_.input.stores.at(GetDisk().slots[slot]).server;
  }

  PlannerCluster cluster_{{.server_count = 4}};
  DiskId disk_ = 0;
};

TEST_F(RingServersTest, EvacuationWaitsForADownServerOnlyWithThreeCopies) {
  const DiskId two_copy_disk = disk_ + 1;
  AddPlacedDisk(cluster_.input, two_copy_disk,
                {.ring_template = GetDisk().ring_template, .slots = GetDisk().slots});
  const ServerId down_server = cluster_.AddServer(PlannerCluster::kNoRacks, /*device_count=*/1);
  cluster_.MarkDown(down_server);
  cluster_.MarkLeaving(GetServer(0));
  cluster_.MarkLeaving(GetServer(1));
  for (int round = 0; round < 3; ++round) {
    cluster_.Evacuate();
    ASSERT_EQ(GetDisk().GetHomes(0).size(), 3);
  }
  EXPECT_EQ(CheckPlacement(cluster_).leaving_slot_count, 0);
  for (const StoreId store : cluster_.input.disks.at(two_copy_disk).slots)
    EXPECT_NE(cluster_.input.stores.at(store).server, down_server);
}

TEST_F(RingServersTest, ReturnKeepsThreeServers) {
  const FormerHomes former_homes = {{{disk_, 0}, GetDisk().slots[2]},
                                    {{disk_, 1}, GetDisk().slots[3]}};
  ApplyPlacementChange(cluster_.input, PlanReturn(cluster_.input, former_homes));
  EXPECT_EQ(GetDisk().GetHomes(0).size(), 3);
}

TEST_F(RingServersTest, RebalancingRepairsARingOfTwoServers) {
  const PlacementChange change = {
      .ring_templates = {{GetDisk().ring_template,
                          {GetServer(2), GetServer(3), GetServer(2), GetServer(3)}}},
      .slot_moves = {{disk_, 0, GetDisk().slots[2]}, {disk_, 1, GetDisk().slots[3]}}};
  ApplyPlacementChange(cluster_.input, change);
  ASSERT_EQ(GetDisk().GetHomes(0).size(), 2);
  ApplyPlacementChange(cluster_.input, PlanRebalancing(cluster_.input));
  EXPECT_EQ(GetDisk().GetHomes(0).size(), 3);
}

}  // namespace
}  // namespace petal
