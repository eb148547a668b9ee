#include <fmt/format.h>

#include <numeric>
#include <random>

#include "unit/metadata/planner_checks.h"
#include "unit/metadata/planner_growth.h"

namespace petal {
namespace {

PlannerCluster MakeThreeCopyCluster(const PlannerCluster::Shape& shape) {
  PlannerCluster cluster(shape);
  cluster.default_copy_count = 3;
  return cluster;
}

// Evacuates and rebalances until neither has a move left.
void SettleCluster(PlannerCluster& cluster) {
  for (int round = 0; round < 20; ++round) {
    const uint64_t old_count = cluster.moved_slot_count;
    cluster.Evacuate();
    ASSERT_TRUE(cluster.Rebalance());
    if (cluster.moved_slot_count == old_count) return;
  }
  FAIL() << "evacuation and rebalancing do not converge";
}

PlacementMetrics CheckThreeCopies(const PlannerCluster& cluster) {
  PlacementMetrics metrics = CheckPlacement(cluster);
  EXPECT_EQ(metrics.missing_server_count, 0);
  EXPECT_EQ(metrics.missing_rack_count, 0);
  EXPECT_EQ(metrics.leaving_slot_count, 0);
  EXPECT_LE(metrics.max_slot_segment_count, kHomeWindowSize);
  for (const auto& [store, bytes] : cluster.input.store_slot_bytes) {
    EXPECT_EQ(bytes, metrics.stores[store].bytes);
  }
  return metrics;
}

TEST(ThreeCopyPlannerTest, NeedsThreeServers) {
  const PlannerCluster cluster({.server_count = 2});
  EXPECT_TRUE(absl::IsFailedPrecondition(PlaceDisk(cluster.input, 1, 32, 3).status()));
}

TEST(ThreeCopyPlannerTest, PlacesNewDisksOnThreeServersAndRacks) {
  for (const auto& [server_count, rack_count] : {std::pair(3U, 0U),
                                                 {4, 0},
                                                 {5, 0},
                                                 {7, 0},
                                                 {12, 0},
                                                 {6, 3},
                                                 {12, 3},
                                                 {12, 4},
                                                 {48, 3},
                                                 {60, 5}}) {
    for (const uint32_t slot_count : {4, 8, 32}) {
      SCOPED_TRACE(
          fmt::format("{} servers, {} racks, {} slots", server_count, rack_count, slot_count));
      PlannerCluster cluster =
          MakeThreeCopyCluster({.server_count = server_count, .rack_count = rack_count});
      cluster.CreateDisks(static_cast<int>(10 * server_count), 10 * kGiB, slot_count);
      CheckThreeCopies(cluster);
      SettleCluster(cluster);
      EXPECT_LE(CheckThreeCopies(cluster).server_byte_deviation, 0.10);
    }
  }
}

TEST(ThreeCopyPlannerTest, RepairsRingsThatWerePlannedForTwoCopies) {
  for (const auto& [server_count, rack_count] :
       {std::pair(3U, 0U), {4, 0}, {6, 3}, {48, 3}, {240, 3}, {48, 6}}) {
    SCOPED_TRACE(fmt::format("{} servers, {} racks", server_count, rack_count));
    PlannerCluster cluster(
        {.server_count = server_count, .device_count = 2, .rack_count = rack_count});
    cluster.CreateDisks(static_cast<int>(5 * server_count), 60 * kGiB);
    for (const auto& [id, disk] : cluster.input.disks) cluster.SetCopyCount(id, 3);
    EXPECT_EQ(MeasurePlacement(cluster.input).missing_server_count, 0);
    SettleCluster(cluster);
    const PlacementMetrics metrics = CheckThreeCopies(cluster);
    EXPECT_LE(metrics.server_byte_deviation, 0.10);
    EXPECT_LE(cluster.moved_bytes, metrics.total.bytes / 4);
  }
}

TEST(ThreeCopyPlannerTest, AddsAThirdServerToARingInOneStep) {
  PlannerCluster cluster({.server_count = 2, .device_count = 4});
  cluster.SetCopyCount(cluster.CreateDisk(2 * kTiB), 3);
  cluster.AddServer(PlannerCluster::kNoRacks, 4);
  cluster.RebalanceOnce();
  CheckThreeCopies(cluster);
}

TEST(ThreeCopyPlannerTest, StaysBalancedWhileASmallClusterGrowsAndShrinks) {
  PlannerCluster cluster = MakeThreeCopyCluster({.server_count = 3});
  cluster.CreateDisks(20, 30 * kGiB);
  for (int step = 1; step <= 10; ++step) {
    SCOPED_TRACE(step);
    if (step <= 5) {
      cluster.AddServer(PlannerCluster::kNoRacks, 1);
    } else {
      cluster.MarkLeaving(step - 5);
    }
    SettleCluster(cluster);
    EXPECT_LE(CheckThreeCopies(cluster).server_byte_deviation, 0.10);
  }
}

TEST(ThreeCopyPlannerTest, EvacuationCopiesOnlyTheDataOfTheLostServers) {
  PlannerCluster cluster =
      MakeThreeCopyCluster({.server_count = 48, .device_count = 2, .rack_count = 3});
  cluster.CreateDisks(200, 60 * kGiB);
  const PlacementMetrics metrics = MeasurePlacement(cluster.input);
  cluster.MarkLeaving(1);
  cluster.MarkLeaving(2);
  cluster.Evacuate();
  CheckThreeCopies(cluster);
  EXPECT_EQ(cluster.moved_bytes, metrics.servers.at(1).bytes + metrics.servers.at(2).bytes);
}

TEST(ThreeCopyPlannerTest, RestoresThreeCopiesInAFullCluster) {
  for (const auto& [server_count, rack_count] :
       {std::pair(4U, 0U), {5, 0}, {6, 0}, {8, 0}, {12, 0}, {6, 3}, {9, 3}, {12, 3}, {8, 2}}) {
    SCOPED_TRACE(fmt::format("{} servers, {} racks", server_count, rack_count));
    PlannerCluster cluster =
        MakeThreeCopyCluster({.server_count = server_count, .rack_count = rack_count});
    // The usable capacity: 90% of all servers but one.
    for (int index = 0; index < 20; ++index) cluster.CreateDisk(0);
    for (const auto& [id, disk] : cluster.input.disks)
      cluster.SetDiskBytes(id, (server_count - 1) * kTiB / 10 * 9 / 3 / 20);
    SettleCluster(cluster);
    cluster.MarkDown(1);
    cluster.MarkLeaving(1);
    SettleCluster(cluster);
    const PlacementMetrics metrics = MeasurePlacement(cluster.input);
    EXPECT_EQ(
        metrics.leaving_slot_count + metrics.missing_server_count + metrics.invalid_slot_count, 0);
    EXPECT_LE(metrics.max_store_fill, 0.97);
  }
}

TEST(ThreeCopyPlannerTest, TargetNeedsNoSpaceForSegmentsThatItAlreadyHolds) {
  PlannerCluster cluster = MakeThreeCopyCluster({.server_count = 4});
  cluster.CreateDisk(900 * kGiB, /*slot_count=*/4);
  cluster.MarkDown(1);
  cluster.MarkLeaving(1);
  cluster.Evacuate();
  EXPECT_EQ(MeasurePlacement(cluster.input).leaving_slot_count, 0);
}

TEST(ThreeCopyPlannerTest, RestoresOneLargeDiskOfAnySlotCountOnThreeServers) {
  for (const uint32_t server_count : {4, 5}) {
    for (uint32_t slot_count = 4; slot_count <= 32; slot_count += 2) {
      for (const uint32_t initial_copy_count : {2, 3}) {
        SCOPED_TRACE(fmt::format("{} servers, {} slots, created with {} copies", server_count,
                                 slot_count, initial_copy_count));
        PlannerCluster cluster({.server_count = server_count});
        cluster.default_copy_count = initial_copy_count;
        cluster.SetCopyCount(cluster.CreateDisk(900 * kGiB, slot_count), 3);
        for (ServerId server = 4; server <= server_count; ++server) {
          cluster.MarkDown(server);
          cluster.MarkLeaving(server);
        }
        SettleCluster(cluster);
        const PlacementMetrics metrics = MeasurePlacement(cluster.input);
        EXPECT_EQ(metrics.leaving_slot_count + metrics.missing_server_count, 0);
      }
    }
  }
}

TEST(ThreeCopyPlannerTest, RecolorsOnlyTwoCopyDisksOntoTwoServers) {
  PlannerCluster cluster({.server_count = 3});
  cluster.CreateDisks(40, kGiB);
  cluster.SetCopyCount(1, 3);
  SettleCluster(cluster);
  cluster.MarkLeaving(3);
  SettleCluster(cluster);
  for (const auto& [id, disk] : cluster.input.disks)
    EXPECT_EQ(std::ranges::count(disk.slots, 3) != 0, id == 1);
  cluster.AddServer(PlannerCluster::kNoRacks, 1);
  SettleCluster(cluster);
  CheckThreeCopies(cluster);
}

TEST(ThreeCopyPlannerTest, DoesNotOverfillTheFirstServerOfAThirdRack) {
  PlannerCluster cluster = MakeThreeCopyCluster({.server_count = 20, .rack_count = 2});
  cluster.CreateDisks(60, 60 * kGiB);
  const ServerId server = cluster.AddServer(3, 1);
  SettleCluster(cluster);
  EXPECT_GT(CheckPlacement(cluster).servers.at(server).bytes, kTiB / 2);
}

TEST(ThreeCopyPlannerTest, KeepsTheBoundsThroughGrowthAndDeaths) {
  GrowthSimulation simulation({.initial_server_count = 60,
                               .servers_per_rack = 10,
                               .devices_per_server = 4,
                               .deaths_per_month = 2,
                               .disks_per_server = 3,
                               .copy_count = 3});
  for (int month = 0; month < 6; ++month) {
    SCOPED_TRACE(month);
    const MonthResult result = simulation.RunMonth();
    EXPECT_TRUE(result.has_converged);
    EXPECT_LE(result.join.GetRatio(), 1.1);
    EXPECT_LE(CheckThreeCopies(simulation.cluster).server_byte_deviation, 0.10);
  }
}

TEST(ThreeCopyPlannerTest, ConvergesAfterRandomEventsWithMixedCounts) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const auto draw_number = [&](size_t limit) { return static_cast<uint32_t>(random() % limit); };
    const uint32_t rack_count = 1 + draw_number(5);
    PlannerCluster cluster({.server_count = 5 + draw_number(12),
                            .device_count = 1 + draw_number(3),
                            .rack_count = rack_count});
    cluster.CreateDisk(kGiB);
    for (int event = 0; event < 10; ++event) {
      switch (draw_number(5)) {
        case 0:
          cluster.AddServer(1 + draw_number(rack_count + 1), 1 + draw_number(4));
          break;
        case 1:
          cluster.MarkLeaving(1 + draw_number(2));
          break;
        case 2:
          cluster.SetCopyCount(1 + draw_number(cluster.input.disks.size()), 2 + draw_number(2));
          break;
        default:
          cluster.default_copy_count = 2 + draw_number(2);
          cluster.CreateDisks(10, draw_number(12) * kGiB, 4 + 2 * draw_number(20));
      }
      SettleCluster(cluster);
      const PlacementMetrics metrics = CheckPlacement(cluster);
      ASSERT_EQ(metrics.missing_server_count + metrics.leaving_slot_count, 0);
      ASSERT_LE(metrics.max_slot_segment_count, kHomeWindowSize);
    }
  }
}

TEST(ThreeCopyPlannerTest, ConvergesInOverfullClusters) {
  std::vector<uint64_t> seeds(500);
  std::iota(seeds.begin(), seeds.end(), 0);
  // In these, an overfull device holds a third home outside its segment's window.
  seeds.insert(seeds.end(), {13460, 17326, 26089});
  for (const uint64_t seed : seeds) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    PlannerCluster cluster;
    const uint64_t rack_count = 1 + random() % 4;
    for (uint64_t count = 4 + random() % 4; count > 0; --count) {
      cluster.AddServer(1 + random() % rack_count, 1 + random() % 2);
    }
    for (uint64_t count = 1 + random() % 4; count > 0; --count) {
      cluster.default_copy_count = 2 + random() % 2;
      cluster.CreateDisk(0, 4 + 2 * (random() % 15));
    }
    const uint64_t total_bytes = cluster.input.stores.size() * kTiB / 100 * (40 + random() % 50);
    for (const auto& [id, disk] : cluster.input.disks) {
      if (random() % 2 == 0) cluster.SetCopyCount(id, 3);
      cluster.SetDiskBytes(id, total_bytes / cluster.input.disks.size() / disk.copy_count);
    }
    ASSERT_NO_FATAL_FAILURE(SettleCluster(cluster));
    cluster.input.stores[1].is_up = false;
    cluster.input.stores[1].is_leaving = true;
    ASSERT_NO_FATAL_FAILURE(SettleCluster(cluster));
    ASSERT_EQ(MeasurePlacement(cluster.input).invalid_slot_count, 0);
  }
}

}  // namespace
}  // namespace petal
