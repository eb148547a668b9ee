#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "unit/metadata/planner_checks.h"
#include "unit/metadata/planner_growth.h"

namespace petal {
namespace {

void CheckMonth(const MonthResult& month) {
  EXPECT_TRUE(month.has_converged);
  EXPECT_LE(month.join.GetRatio(), 1.1);
  for (const PlacementMetrics* metrics : {&month.after_join, &month.at_end}) {
    EXPECT_EQ(metrics->invalid_slot_count, 0);
    EXPECT_EQ(metrics->rack_conflict_count, 0);
    EXPECT_LE(metrics->server_byte_deviation, 0.10);
    EXPECT_LE(metrics->max_scatter_width, kMaxScatterWidth);
  }
}

TEST(PlanRebalancingTest, KeepsTheBoundsWhen20ServersJoin240) {
  CheckMonth(GrowthSimulation({.deaths_per_month = 0}).RunMonth());
}

TEST(PlanRebalancingTest, KeepsTheBoundsThroughGrowthAndDeaths) {
  GrowthSimulation simulation({.initial_server_count = 60,
                               .servers_per_rack = 10,
                               .devices_per_server = 4,
                               .deaths_per_month = 2,
                               .disks_per_server = 5});
  for (int month = 0; month < 12; ++month) {
    SCOPED_TRACE(month);
    CheckMonth(simulation.RunMonth());
  }
}

TEST(PlanRebalancingTest, BoundsEachStepAndCopiesToAllNewServersAtOnce) {
  PlannerCluster cluster({.server_count = 60, .device_count = 4});
  cluster.CreateDisks(200, 200 * kGiB);
  cluster.AddServers({.server_count = 5, .device_count = 4});
  cluster.RebalanceOnce();
  for (ServerId server = 61; server <= 65; ++server) {
    EXPECT_TRUE(cluster.input.active_copy_counts.contains(cluster.ListDevices(server)[0]));
  }
  // Without progress of the copies, further steps add nothing.
  EXPECT_TRUE(PlanRebalancing(cluster.input).slot_moves.empty());
  for (const auto& [store, count] : cluster.input.active_copy_counts) EXPECT_LE(count, 20);
}

TEST(PlanRebalancingTest, IgnoresBytesThatAreStillAtTheOldDevice) {
  PlannerCluster cluster({.server_count = 12});
  cluster.CreateDisks(40, 80 * kGiB);
  cluster.AddServer(0, 1);
  const auto stale_stores = cluster.input.stores;
  ASSERT_TRUE(cluster.Rebalance());
  cluster.input.stores = stale_stores;
  EXPECT_TRUE(PlanRebalancing(cluster.input).IsEmpty());
}

TEST(PlanRebalancingTest, BalancesAnEmptyClusterBySlotCount) {
  for (const uint32_t server_count : {2, 3, 6, 16}) {
    PlannerCluster cluster({.server_count = server_count});
    cluster.CreateDisks(8, 0);
    cluster.AddServers({.server_count = 2});
    ASSERT_TRUE(cluster.Rebalance());
    EXPECT_LE(CheckPlacement(cluster).server_slot_deviation, 0.10) << server_count;
    EXPECT_LE(cluster.moved_slot_count, 1.1 * 256 * 2 / (server_count + 2)) << server_count;
  }
}

TEST(PlanRebalancingTest, MovesNothingWhileSmallDisksFillUnevenly) {
  PlannerCluster cluster({.server_count = 6, .device_count = 2, .device_bytes = 4 * kGiB});
  cluster.CreateDisks(8, 0);
  for (DiskId disk = 1; disk <= 8; ++disk) {
    for (const uint64_t used_bytes : {kMiB, 100 * kMiB, kGiB}) {
      cluster.SetDiskBytes(disk, used_bytes);
      EXPECT_TRUE(cluster.RebalanceOnce().IsEmpty()) << disk << " " << used_bytes;
    }
  }
}

// Creates empty disks, and fills them one after another to 40% of the capacity, while rebalancing.
// Returns the fraction of the data that has moved.
double FillNewCluster(const PlannerCluster::Shape& shape, DiskId disk_count,
                      double size_deviation) {
  PlannerCluster cluster(shape);
  cluster.CreateDisks(static_cast<int>(disk_count), 0);
  std::vector<DiskId> disks(disk_count);
  std::iota(disks.begin(), disks.end(), 1);
  std::mt19937_64 random(1);
  std::ranges::shuffle(disks, random);
  const double mean_bytes = 0.2 * kTiB * shape.server_count * shape.device_count / disk_count;
  cluster.input.are_sizes_changing = true;
  for (size_t index = 0; index < disks.size(); ++index) {
    const double exponent =
        size_deviation * (std::normal_distribution<double>()(random) - size_deviation / 2);
    cluster.SetDiskBytes(disks[index],
                         static_cast<uint64_t>(mean_bytes * std::min(std::exp(exponent), 10.0)));
    EXPECT_TRUE(index % (disk_count / 10) != 0 || cluster.Rebalance());
  }
  cluster.input.are_sizes_changing = false;
  EXPECT_TRUE(cluster.Rebalance());
  const PlacementMetrics metrics = CheckPlacement(cluster);
  EXPECT_LE(metrics.server_byte_deviation, 0.10);
  return static_cast<double>(cluster.moved_bytes) / static_cast<double>(metrics.total.bytes);
}

TEST(PlanRebalancingTest, MovesUnderOnePercentWhileANewClusterFills) {
  EXPECT_EQ(FillNewCluster({12, 4}, 20, /*size_deviation=*/0), 0);
  EXPECT_EQ(FillNewCluster({240, 12, 12}, 3000, /*size_deviation=*/0), 0);
  EXPECT_LT(FillNewCluster({240, 12, 12}, 3000, /*size_deviation=*/0.8), 0.01);
}

TEST(PlanRebalancingTest, FillsNewServersAndDevicesWhileSizesChange) {
  PlannerCluster cluster({.server_count = 12, .device_count = 4});
  cluster.CreateDisks(100, 100 * kGiB);
  cluster.input.are_sizes_changing = true;
  cluster.AddServers({.server_count = 2, .device_count = 4});
  cluster.AddDevice(1);
  ASSERT_TRUE(cluster.Rebalance());
  const PlacementMetrics metrics = CheckPlacement(cluster);
  EXPECT_LE(metrics.server_byte_deviation, 0.10);
  EXPECT_LE(metrics.store_byte_deviation, 0.27);
}

TEST(PlanRebalancingTest, SplitsARingThatAllDisksShare) {
  PlannerCluster cluster({.server_count = 4});
  for (DiskId disk = 1; disk <= 400; ++disk) {
    const std::vector<uint32_t> ring = {1, 2, 3, 4};
    AddPlacedDisk(cluster.input, disk, {1, disk == 1 ? ring : std::vector<ServerId>(), ring});
    cluster.SetDiskBytes(disk, 2 * kGiB);
  }
  cluster.AddServers({.server_count = 3});
  ASSERT_TRUE(cluster.Rebalance());
  EXPECT_LE(CheckPlacement(cluster).server_byte_deviation, 0.10);
}

TEST(PlanRebalancingTest, FillsServersOfOtherSizes) {
  for (const uint64_t device_bytes : {kTiB / 4, kTiB / 2, 2 * kTiB, 3 * kTiB}) {
    PlannerCluster cluster({.server_count = 100, .device_count = 2});
    cluster.CreateDisks(600, 80 * kGiB);
    cluster.AddServers({.server_count = 4, .device_count = 2, .device_bytes = device_bytes});
    ASSERT_TRUE(cluster.Rebalance());
    EXPECT_LE(CheckPlacement(cluster).server_byte_deviation, 0.10) << device_bytes / kGiB;
  }
}

TEST(PlanRebalancingTest, GivesAnAddedDeviceOnlyItsShare) {
  for (const uint32_t device_count : {1, 3, 12}) {
    PlannerCluster cluster({.server_count = 20, .device_count = device_count});
    cluster.CreateDisks(static_cast<int>(20 * device_count), 200 * kGiB);
    const StoreId device = cluster.AddDevice(1);
    ASSERT_TRUE(cluster.Rebalance());
    PlacementMetrics metrics = CheckPlacement(cluster);
    const uint64_t share = metrics.total.bytes / metrics.stores.size();
    // The tolerances multiply: 7% for the server, and 20% for the device within it.
    EXPECT_GE(metrics.stores[device].bytes, 0.93 * 0.8 * static_cast<double>(share))
        << device_count;
    EXPECT_LE(cluster.moved_bytes, share / 10 * 11) << device_count;
  }
}

TEST(PlanRebalancingTest, RelievesAFillingDevice) {
  for (const uint32_t device_count : {1, 4}) {
    PlannerCluster cluster({.server_count = 10, .device_count = device_count});
    cluster.CreateDisks(static_cast<int>(20 * device_count), 128 * kGiB);
    // Bytes that the sizes of the disks do not explain, such as those of spares.
    cluster.input.stores[1].used_bytes = kTiB / 100 * 95;
    ASSERT_TRUE(cluster.Rebalance());
    CheckPlacement(cluster);
    EXPECT_LE(cluster.input.stores[1].used_bytes, kTiB / 100 * 85);
    EXPECT_LE(cluster.moved_bytes, kTiB / 100 * 15);
  }
}

TEST(PlanRebalancingTest, RelievesAHotDeviceWithoutEmptyingIt) {
  for (const uint32_t device_count : {1, 4}) {
    PlannerCluster cluster({.server_count = 10, .device_count = device_count});
    cluster.CreateDisks(static_cast<int>(20 * device_count), 128 * kGiB);
    for (auto& [id, store] : cluster.input.stores) store.utilization = 0.9;
    EXPECT_TRUE(cluster.RebalanceOnce().IsEmpty());
    for (auto& [id, store] : cluster.input.stores) store.utilization = id == 1 ? 0.9 : 0.3;
    ASSERT_TRUE(cluster.Rebalance());
    EXPECT_NEAR(CheckPlacement(cluster).stores[1].slot_count / 64.0, 0.75, 0.06);
  }
}

TEST(PlanRebalancingTest, SeparatesTwoBusySlotsAndKeepsThemApart) {
  for (const uint32_t device_count : {1, 4}) {
    PlannerCluster cluster({.server_count = 8, .device_count = device_count});
    cluster.CreateDisks(static_cast<int>(2 * device_count), 512 * kGiB);
    std::vector<SegmentId> slots;
    for (const auto& [id, disk] : cluster.input.disks) {
      for (uint32_t index = 0; index < disk.slots.size(); ++index) {
        if (disk.slots[index] == 1) slots.push_back({id, index});
      }
    }
    const std::array busy_slots = {slots.back(), slots[slots.size() - 2]};
    // Sets the utilizations that the busy slots cause, and returns the highest.
    const auto apply_load = [&] {
      cluster.input.busy_segments.clear();
      for (auto& [id, store] : cluster.input.stores) store.utilization = 0;
      double utilization = 0;
      for (const SegmentId slot : busy_slots) {
        const StoreId store = cluster.input.disks[slot.disk].slots[slot.index];
        cluster.input.busy_segments[store][slot] = 0.45;
        utilization = cluster.input.stores[store].utilization += 0.45;
      }
      return utilization;
    };
    ASSERT_EQ(apply_load(), 0.9);
    for (int round = 0; round < 3; ++round) {
      ASSERT_TRUE(cluster.Rebalance());
      EXPECT_EQ(apply_load(), 0.45) << device_count << " devices, round " << round;
    }
  }
}

TEST(PlanRebalancingTest, RepairsRackConflicts) {
  for (const uint32_t rack_count : {2, 3, 6}) {
    PlannerCluster cluster({.server_count = 48, .device_count = 2});
    cluster.CreateDisks(100, 100 * kGiB);
    for (auto& [server, rack] : cluster.input.server_racks) rack = server % rack_count;
    ASSERT_GT(MeasurePlacement(cluster.input).rack_conflict_count, 0);
    ASSERT_TRUE(cluster.Rebalance());
    const PlacementMetrics metrics = CheckPlacement(cluster);
    EXPECT_EQ(metrics.rack_conflict_count, 0) << rack_count;
    EXPECT_LE(metrics.server_byte_deviation, 0.10) << rack_count;
  }
}

TEST(PlanRebalancingTest, LeavesDownServersAlone) {
  PlannerCluster cluster({.server_count = 6});
  cluster.CreateDisks(8, kGiB);
  const uint32_t slot_count = cluster.input.store_slot_counts[1];
  cluster.AddServers({.server_count = 2});
  cluster.MarkDown(1);
  cluster.MarkDown(8);
  ASSERT_TRUE(cluster.Rebalance());
  EXPECT_EQ(cluster.input.store_slot_counts[1], slot_count);
  EXPECT_TRUE(cluster.input.store_slot_counts.contains(7));
  EXPECT_FALSE(cluster.input.store_slot_counts.contains(8));
}

TEST(PlanRebalancingTest, ConvergesAfterRandomEvents) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const auto draw = [&](size_t limit) { return static_cast<uint32_t>(random() % limit); };
    const uint32_t rack_count = 1 + draw(5);
    PlannerCluster cluster({.server_count = 3 + draw(50), .rack_count = rack_count});
    for (int event = 0; event < 12; ++event) {
      const ServerId server = 1 + draw(cluster.input.server_racks.size());
      PlacementStore& store = cluster.input.stores[1 + draw(cluster.input.stores.size())];
      switch (draw(7)) {
        case 0:
          cluster.AddServer(1 + draw(rack_count + 1), 1 + draw(4), (1 + draw(3)) * kTiB);
          break;
        case 1:
          cluster.AddDevice(server);
          break;
        case 2:
          store.is_leaving = true;
          break;
        case 3:
          store.is_up = !store.is_up;
          break;
        case 4:
          store.utilization = draw(100) / 100.0;
          break;
        default:
          for (uint32_t i = draw(40); i > 0; --i) {
            const uint32_t slot_count = draw(2) == 0 ? kDefaultSlotCount : 2 + draw(40);
            if (!PlaceDisk(cluster.input, 0, slot_count).ok()) continue;
            cluster.CreateDisk(draw(20) * kGiB, slot_count);
          }
      }
      cluster.Evacuate();
      ASSERT_TRUE(cluster.Rebalance());
      const PlacementMetrics metrics = MeasurePlacement(cluster.input);
      ASSERT_EQ(metrics.invalid_slot_count, 0);
      ASSERT_LE(metrics.max_scatter_width, kMaxScatterWidth);
    }
  }
}

TEST(PlanRebalancingTest, OverfullDeviceShedsAlthoughEachPositionAdjoinsBothOtherServers) {
  PlannerCluster cluster({.server_count = 3, .rack_count = 3});
  std::vector<uint32_t> ring;
  while (ring.size() < kDefaultSlotCount) ring.insert(ring.end(), {1, 2, 1, 3});
  AddPlacedDisk(cluster.input, 1, {1, ring, ring});
  cluster.SetDiskBytes(1, kTiB / 10 * 11);
  ASSERT_TRUE(cluster.Rebalance());
  const PlacementMetrics metrics = MeasurePlacement(cluster.input);
  EXPECT_EQ(metrics.invalid_slot_count, 0);
  EXPECT_LE(metrics.max_store_fill, 0.97);
}

TEST(PlanRebalancingTest, OverfullDeviceShedsToOneBeyondTheUsualLimit) {
  PlannerCluster cluster({.server_count = 4});
  cluster.CreateDisks(18, 0);
  for (DiskId disk = 1; disk <= 18; ++disk) cluster.SetDiskBytes(disk, kTiB / 10);
  cluster.input.stores[1].capacity_bytes = cluster.input.stores[1].used_bytes;
  ASSERT_TRUE(cluster.Rebalance());
  EXPECT_LE(MeasurePlacement(cluster.input).max_store_fill, 0.97);
  EXPECT_LE(cluster.moved_bytes, kTiB / 25);
}

}  // namespace
}  // namespace petal
