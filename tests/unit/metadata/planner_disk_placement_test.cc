#include <gmock/gmock.h>

#include "unit/metadata/planner_checks.h"

namespace petal {
namespace {

using ::testing::AnyOf;
using ::testing::HasSubstr;

TEST(PlaceDiskTest, SpreadsFewDisksEvenlyWithAllNeighbors) {
  for (const uint64_t used_bytes : {uint64_t{0}, kGiB, 100 * kGiB}) {
    PlannerCluster cluster({.server_count = 6, .device_count = 2});
    cluster.CreateDisks(8, used_bytes);
    const PlacementMetrics metrics = CheckPlacement(cluster);
    for (const auto& [id, usage] : metrics.servers) EXPECT_THAT(usage.slot_count, AnyOf(42, 43));
    for (const auto& [id, usage] : metrics.stores) EXPECT_THAT(usage.slot_count, AnyOf(21, 22));
    EXPECT_EQ(metrics.min_scatter_width, 5);
    EXPECT_TRUE(PlanRebalancing(cluster.input).IsEmpty());
  }
}

TEST(PlaceDiskTest, SpreadsDisksEvenlyAlthoughSomeReportsAreOutdated) {
  PlannerCluster cluster({.server_count = 12});
  for (int index = 0; index < 20; ++index) {
    cluster.CreateDisk(100 * kGiB);
    for (const StoreId store : {1, 2, 3, 4, 5, 6}) cluster.input.stores[store].used_bytes = 0;
  }
  for (const auto& [id, usage] : CheckPlacement(cluster).servers)
    EXPECT_THAT(usage.slot_count, AnyOf(53, 54));
}

TEST(PlaceDiskTest, MirrorsEvenlyOnTheOtherServers) {
  PlannerCluster cluster({.server_count = 6});
  cluster.CreateDisks(8, 32 * kGiB);
  for (const auto& [server, neighbors] : CheckPlacement(cluster).shared_bytes) {
    for (const auto& [neighbor, bytes] : neighbors)
      EXPECT_NEAR(static_cast<double>(bytes) / kGiB, 17, 2);
  }
}

TEST(PlaceDiskTest, UsesEveryServerOnceWhenSlotCountEqualsServerCount) {
  for (const uint32_t rack_count : {0, 2, 4}) {
    PlannerCluster cluster({.server_count = 16, .rack_count = rack_count});
    cluster.CreateDisk(0, 16);
    const PlacementMetrics metrics = CheckPlacement(cluster);
    EXPECT_EQ(metrics.server_slot_deviation, 0) << rack_count;
    EXPECT_EQ(metrics.rack_conflict_count, 0);
  }
}

TEST(PlaceDiskTest, SharesEquallyDenseTemplatesEvenly) {
  for (const uint32_t server_count : {16, 32}) {
    PlannerCluster cluster({.server_count = server_count});
    cluster.CreateDisks(64, 0);
    const auto& templates = cluster.input.template_disks;
    for (const auto& [id, disks] : templates) {
      EXPECT_NEAR(disks.size(), 64.0 / templates.size(), 1) << server_count;
    }
  }
}

TEST(PlaceDiskTest, SeparatesRacksForEveryRingSize) {
  for (const uint32_t server_count : {3, 4, 7, 40, 100}) {
    PlannerCluster cluster({.server_count = server_count, .rack_count = 3});
    for (uint32_t slot_count = 2; slot_count < 70; ++slot_count) cluster.CreateDisk(0, slot_count);
    cluster.CreateDisk(0, kMaxSlotCount);
    EXPECT_EQ(CheckPlacement(cluster).rack_conflict_count, 0) << server_count;
  }
}

TEST(PlaceDiskTest, HasOneRackConflictInAnOddRingOnTwoRacks) {
  PlannerCluster cluster({.server_count = 8, .rack_count = 2});
  cluster.CreateDisks(40, 0);
  cluster.CreateDisk(0, 7);
  EXPECT_EQ(CheckPlacement(cluster).rack_conflict_count, 1);
}

TEST(PlaceDiskTest, BoundsTheWidthOfTheOnlyServerInAThirdRack) {
  PlannerCluster cluster({.server_count = 50, .rack_count = 2});
  cluster.AddServer(3, 1);
  for (uint32_t slot_count = 3; slot_count < 100; slot_count += 2)
    cluster.CreateDisk(0, slot_count);
  EXPECT_EQ(CheckPlacement(cluster).rack_conflict_count, 0);
}

TEST(PlaceDiskTest, SharesTemplatesAndVariesNeighborsInALargeCluster) {
  PlannerCluster cluster({.server_count = 120, .device_count = 4, .rack_count = 6});
  cluster.CreateDisks(600, 0);
  const PlacementMetrics metrics = CheckPlacement(cluster);
  EXPECT_LE(cluster.input.ring_templates.size(), 14 * 120 / 32);
  EXPECT_GE(metrics.min_scatter_width, 24);
  EXPECT_LE(metrics.server_slot_deviation, 0.07);
  EXPECT_EQ(metrics.rack_conflict_count, 0);
}

TEST(PlaceDiskTest, FollowsUnevenCapacities) {
  PlannerCluster cluster({.server_count = 40, .device_count = 2});
  for (int i = 0; i < 20; ++i) cluster.AddDevice(cluster.AddServer(0, 1), 3 * kTiB);
  cluster.CreateDisks(300, 60 * kGiB);
  const PlacementMetrics metrics = CheckPlacement(cluster);
  EXPECT_LE(metrics.server_byte_deviation, 0.10);
  EXPECT_LE(metrics.store_byte_deviation, 0.12);
}

TEST(PlaceDiskTest, SpreadsThinDisksInAFilledCluster) {
  PlannerCluster cluster({.server_count = 60, .device_count = 2});
  cluster.CreateDisks(200, 150 * kGiB);
  cluster.CreateDisks(400, 0);
  EXPECT_LE(CheckPlacement(cluster).server_slot_deviation, 0.10);
}

TEST(PlaceDiskTest, AvoidsDownLeavingAndFullServers) {
  PlannerCluster cluster({.server_count = 6});
  cluster.CreateDisks(20, 0);
  cluster.MarkDown(1);
  cluster.MarkLeaving(2);
  cluster.input.stores[3].used_bytes = kTiB / 10 * 9;
  EXPECT_THAT(cluster.input.disks[cluster.CreateDisk(0)].slots, testing::Each(AnyOf(4, 5, 6)));
}

TEST(PlaceDiskTest, UsesADownServerAsTheLastResort) {
  PlannerCluster cluster({.server_count = 2});
  cluster.MarkDown(1);
  cluster.CreateDisks(40, 0);
  EXPECT_EQ(CheckPlacement(cluster).server_slot_deviation, 0);
  EXPECT_LE(cluster.input.ring_templates.size(), 16);
}

TEST(PlaceDiskTest, NamesTheRemedyForAnImpossibleRing) {
  PlannerCluster cluster;
  for (int i = 0; i < 2; ++i) {
    const Status status = PlaceDisk(cluster.input, 1, 32).status();
    EXPECT_EQ(status.code(), StatusCode::kFailedPrecondition);
    EXPECT_THAT(GetMessage(status), HasSubstr("add a server"));
    cluster.AddServer(0, 2);
  }
  EXPECT_THAT(GetMessage(PlaceDisk(cluster.input, 1, 3).status()), HasSubstr("even slot count"));
  for (const uint32_t slot_count : {0, 1, 1025}) {
    EXPECT_EQ(PlaceDisk(cluster.input, 1, slot_count).status().code(),
              StatusCode::kInvalidArgument);
  }
}

TEST(PlacementInputTest, RebuildsAndRemovesDerivedCounts) {
  PlannerCluster cluster({.server_count = 4});
  cluster.CreateDisks(40, kGiB);
  cluster.AddServer(0, 2);
  ASSERT_TRUE(cluster.Rebalance());

  PlacementInput rebuilt = {.ring_templates = cluster.input.ring_templates};
  for (const auto& [id, disk] : cluster.input.disks) {
    AddPlacedDisk(rebuilt, id, {.ring_template = disk.ring_template, .slots = disk.slots});
  }
  EXPECT_EQ(rebuilt.store_slot_counts, cluster.input.store_slot_counts);
  EXPECT_EQ(rebuilt.template_disks, cluster.input.template_disks);

  for (const auto& [id, disk] : cluster.input.disks) RemovePlacedDisk(rebuilt, id);
  EXPECT_TRUE(rebuilt.ring_templates.empty());
  EXPECT_TRUE(rebuilt.store_slot_counts.empty());
}

TEST(PlacementMetricsTest, DetectsAnInvalidRing) {
  PlannerCluster cluster({.server_count = 2});
  AddPlacedDisk(cluster.input, 1, {1, {1, 1, 2, 2}, {1, 1, 2, 1}});
  const PlacementMetrics metrics = MeasurePlacement(cluster.input);
  EXPECT_EQ(metrics.invalid_slot_count, 3);
  EXPECT_EQ(metrics.rack_conflict_count, 2);
  EXPECT_EQ(metrics.server_slot_deviation, 0.5);
}

}  // namespace
}  // namespace petal
