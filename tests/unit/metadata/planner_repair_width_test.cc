// The repair of a lost server is spread evenly over devices and servers.

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "metadata/commands/disk_commands.h"
#include "unit/metadata/planner_cluster.h"

namespace petal {
namespace {

// Each of the 21 templates has 24 disks, so a position has two slots for each device.
class RepairWidthTest : public ::testing::Test {
 protected:
  RepairWidthTest() { cluster_.CreateDisks(504, 200 * kGiB); }

  // Returns the number of slots that each device receives.
  std::map<StoreId, int> PlanRepair() {
    cluster_.MarkDown(1);
    cluster_.MarkLeaving(1);
    std::map<StoreId, int> slot_counts;
    for (const auto& move : PlanEvacuation(cluster_.input).slot_moves) ++slot_counts[move.store];
    return slot_counts;
  }

  PlannerCluster cluster_{{.server_count = 48, .device_count = 12}};
};

TEST_F(RepairWidthTest, EveryDeviceOfANeighborIsASource) {
  std::map<std::pair<TemplateId, size_t>, std::set<StoreId>> position_stores;
  for (const auto& [id, disk] : cluster_.input.disks) {
    for (size_t slot = 0; slot < disk.slots.size(); ++slot)
      position_stores[{disk.ring_template, slot}].insert(disk.slots[slot]);
  }
  for (const auto& [position, stores] : position_stores) ASSERT_GE(stores.size(), 11U);
}

TEST_F(RepairWidthTest, EmptyServerGetsNoMoreThanAnotherTarget) {
  cluster_.AddServers({.server_count = 1, .device_count = 12});
  const std::map<StoreId, int> slot_counts = PlanRepair();
  EXPECT_GE(slot_counts.size(), 14U * 12);
  for (const auto& [store, count] : slot_counts) ASSERT_LE(count, 3);
}

TEST_F(RepairWidthTest, EmptierDeviceGetsLittleMoreThanItsSiblings) {
  for (ServerId server = 2; server <= 48; ++server) {
    uint64_t& capacity_bytes =
        cluster_.input.stores[cluster_.ListDevices(server)[0]].capacity_bytes;
    capacity_bytes += capacity_bytes / 3;
  }
  const std::map<StoreId, int> slot_counts = PlanRepair();
  EXPECT_GE(slot_counts.size(), 14U * 12);
  for (const auto& [store, count] : slot_counts) ASSERT_LE(count, 3);
}

TEST(SlotCountTest, SegmentHasAtMost64GiBByDefault) {
  pb::AdminRequest::CreateDisk request;
  request.set_size_bytes(2 * kTiB);
  EXPECT_EQ(ChooseSlotCount(request), 32U);
  request.set_size_bytes(8 * kTiB);
  EXPECT_EQ(ChooseSlotCount(request), 128U);
}

}  // namespace
}  // namespace petal
