#include <fmt/format.h>

#include <numeric>
#include <random>
#include <set>

#include "metadata/commands/membership_commands.h"
#include "metadata/usable_capacity.h"
#include "paxos/replicated_log.h"
#include "unit/metadata/planner_checks.h"

namespace petal {
namespace {

std::set<ServerId> ListTargetServers(const PlannerCluster& cluster, const PlacementChange& change) {
  std::set<ServerId> servers;
  for (const auto& move : change.slot_moves) {
    servers.insert(cluster.input.stores.at(move.store).server);
  }
  return servers;
}

TEST(PlanEvacuationTest, SpreadsADeadServerWidelyAndMovesNothingElse) {
  PlannerCluster cluster({.server_count = 120, .device_count = 4, .rack_count = 6});
  cluster.CreateDisks(600, 200 * kGiB);
  const uint32_t slot_count = MeasurePlacement(cluster.input).servers[7].slot_count;
  cluster.MarkLeaving(7);
  const PlacementChange change = cluster.Evacuate();
  const PlacementMetrics metrics = CheckPlacement(cluster);
  EXPECT_EQ(change.slot_moves.size(), slot_count);
  EXPECT_GE(ListTargetServers(cluster, change).size(), 13);
  EXPECT_EQ(metrics.leaving_slot_count, 0);
  EXPECT_EQ(metrics.rack_conflict_count, 0);
  EXPECT_LE(metrics.server_byte_deviation, 0.10);
  EXPECT_TRUE(cluster.Evacuate().IsEmpty());
}

TEST(PlanEvacuationTest, DoesNotSendEverythingToAnEmptyServer) {
  PlannerCluster cluster({.server_count = 60});
  cluster.CreateDisks(100, 100 * kGiB);
  cluster.AddServer(0, 1);
  cluster.MarkLeaving(1);
  EXPECT_GE(ListTargetServers(cluster, cluster.Evacuate()).size(), 10);
}

TEST(PlanEvacuationTest, EvacuatesAWholeRack) {
  PlannerCluster cluster({.server_count = 100, .device_count = 2, .rack_count = 5});
  cluster.CreateDisks(400, 100 * kGiB);
  for (ServerId server = 1; server <= 100; server += 5) cluster.MarkLeaving(server);
  cluster.Evacuate();
  const PlacementMetrics metrics = CheckPlacement(cluster);
  EXPECT_EQ(metrics.leaving_slot_count, 0);
  EXPECT_EQ(metrics.rack_conflict_count, 0);
}

TEST(PlanEvacuationTest, SplitsAChangeThatWouldExceedAPaxosCommand) {
  PlannerCluster cluster({.server_count = 4});
  cluster.CreateDisks(640, kMiB, kMaxSlotCount);
  cluster.MarkLeaving(1);
  int call_count = 0;
  for (PlacementChange change; !(change = cluster.Evacuate()).IsEmpty(); ++call_count) {
    EXPECT_LT(EncodePlacementChange(change).ByteSizeLong(), paxos::kMaxCommandBytes / 2);
  }
  EXPECT_GT(call_count, 1);
  EXPECT_EQ(MeasurePlacement(cluster.input).leaving_slot_count, 0);
}

TEST(PlanEvacuationTest, KeepsASmallClusterBalanced) {
  PlannerCluster cluster({.server_count = 6});
  cluster.CreateDisks(8, kGiB);
  cluster.MarkLeaving(1);
  cluster.Evacuate();
  EXPECT_LE(CheckPlacement(cluster).server_slot_deviation, 0.04);
}

TEST(PlanEvacuationTest, MovesAFailedDeviceToItsSiblings) {
  PlannerCluster cluster({.server_count = 6, .device_count = 12});
  cluster.CreateDisks(30, 100 * kGiB);
  const uint32_t slot_count = cluster.input.store_slot_counts[1];
  cluster.input.stores[1].is_leaving = true;
  const PlacementChange change = cluster.Evacuate();
  EXPECT_EQ(change.slot_moves.size(), slot_count);
  EXPECT_EQ(ListTargetServers(cluster, change), std::set<ServerId>{1});
  EXPECT_NEAR(cluster.input.store_slot_counts[2], cluster.input.store_slot_counts[4], 1);
}

// Fails the first device of `server` and then replaces it. Returns the bytes that moved in each of
// the two steps, over the bytes of the failed and of the added device.
std::pair<double, double> ReplaceDevice(PlannerCluster& cluster, ServerId server) {
  const auto get_bytes = [&](StoreId store) {
    return static_cast<double>(MeasurePlacement(cluster.input).stores[store].bytes);
  };
  const auto rebalance = [&] {
    EXPECT_TRUE(cluster.Rebalance());
    return static_cast<double>(std::exchange(cluster.moved_bytes, 0));
  };
  rebalance();
  const StoreId failed = cluster.ListDevices(server).front();
  const double failed_bytes = get_bytes(failed);
  cluster.input.stores[failed].is_leaving = true;
  cluster.Evacuate();
  const double failure_bytes = rebalance();
  EXPECT_EQ(CheckPlacement(cluster).leaving_slot_count, 0);
  const StoreId added = cluster.AddDevice(server);
  cluster.input.stores.erase(failed);
  const double addition_bytes = rebalance();
  return {failure_bytes / failed_bytes, addition_bytes / get_bytes(added)};
}

TEST(PlanEvacuationTest, MovesOnlyTheShareOfAFailedOrAddedDevice) {
  for (const uint32_t server_count : {4, 16, 240}) {
    for (const uint32_t device_count : {2, 4, 8, 12}) {
      SCOPED_TRACE(fmt::format("{} servers with {} devices", server_count, device_count));
      PlannerCluster cluster({server_count, device_count, /*rack_count=*/4});
      cluster.CreateDisks(static_cast<int>(server_count * device_count), 200 * kGiB);
      for (const ServerId server : {1, 2, 3}) {
        EXPECT_EQ(ReplaceDevice(cluster, server), std::pair(1.0, 1.0));
      }
    }
  }
}

TEST(PlanEvacuationTest, ClusterStillGrowsInBalanceAfterManyFailedDevices) {
  PlannerCluster cluster({.server_count = 60, .device_count = 4, .rack_count = 4});
  cluster.CreateDisks(240, 200 * kGiB);
  for (ServerId server = 1; server <= 30; ++server) ReplaceDevice(cluster, server);
  EXPECT_LE(cluster.input.ring_templates.size(), 55);
  cluster.AddServers({.server_count = 20, .device_count = 4, .rack_count = 4});
  ASSERT_TRUE(cluster.Rebalance());
  EXPECT_LE(CheckPlacement(cluster).server_byte_deviation, 0.10);
}

TEST(PlanEvacuationTest, ListsAServerUntilItsFailedDeviceIsReplaced) {
  PlannerCluster cluster({.server_count = 16, .device_count = 8});
  cluster.CreateDisks(128, 200 * kGiB);
  cluster.input.stores[1].is_leaving = true;
  cluster.Evacuate();
  EXPECT_EQ(ListServersWithFailedShares(cluster.input), std::set<ServerId>{1});
  cluster.AddDevice(1);
  EXPECT_TRUE(ListServersWithFailedShares(cluster.input).empty());
}

TEST(PlanEvacuationTest, MovesAFailedDeviceToOtherServersWhenItsSiblingIsFull) {
  PlannerCluster cluster({.server_count = 10, .device_count = 2});
  cluster.CreateDisks(100, 70 * kGiB);
  const uint32_t slot_count = cluster.input.store_slot_counts[1];
  cluster.input.stores[1].is_leaving = true;
  const PlacementChange change = cluster.Evacuate();
  EXPECT_EQ(change.slot_moves.size(), slot_count);
  EXPECT_GT(ListTargetServers(cluster, change).size(), 5);
  EXPECT_EQ(CheckPlacement(cluster).leaving_slot_count, 0);
}

TEST(PlanEvacuationTest, KeepsSlotsOnAServerWhoseDevicesWereReplaced) {
  for (const uint32_t server_count : {2, 6}) {
    PlannerCluster cluster({.server_count = server_count, .device_count = 2});
    cluster.CreateDisks(8, 100 * kGiB);
    cluster.MarkLeaving(1);
    cluster.AddDevice(1);
    cluster.AddDevice(1);
    const PlacementChange change = cluster.Evacuate();
    EXPECT_TRUE(change.ring_templates.empty());
    EXPECT_EQ(ListTargetServers(cluster, change), std::set<ServerId>{1});
    EXPECT_EQ(CheckPlacement(cluster).leaving_slot_count, 0);
  }
}

TEST(PlanEvacuationTest, RecolorsRingsForTheLastTwoServers) {
  PlannerCluster cluster({.server_count = 3, .device_count = 2});
  cluster.CreateDisks(20, 10 * kGiB);
  cluster.CreateDisks(2, 10 * kGiB, 7);
  cluster.MarkLeaving(2);
  cluster.Evacuate();
  // Two servers cannot hold all of an odd ring.
  EXPECT_EQ(CheckPlacement(cluster).leaving_slot_count, 2);
  EXPECT_TRUE(cluster.Evacuate().IsEmpty());
}

TEST(PlanEvacuationTest, RecolorsATemplateWithManyDisksInSeveralChanges) {
  PlannerCluster cluster({.server_count = 3});
  const PlacementDisk disk = cluster.input.disks.at(cluster.CreateDisk(0, 1024));
  for (DiskId id = 2; id <= 500; ++id) {
    AddPlacedDisk(cluster.input, id, {.ring_template = disk.ring_template, .slots = disk.slots});
  }
  cluster.MarkLeaving(2);
  for (size_t move_count = 1; move_count != 0;) {
    move_count = cluster.Evacuate().slot_moves.size();
    ASSERT_LE(move_count, 65536);
  }
  EXPECT_EQ(CheckPlacement(cluster).leaving_slot_count, 0);
}

TEST(PlanEvacuationTest, LeavesSlotsThatHaveNoTarget) {
  PlannerCluster cluster({.server_count = 2});
  cluster.CreateDisks(4, kGiB);
  for (const ServerId server : {1, 2}) {
    cluster.MarkLeaving(server);
    EXPECT_TRUE(cluster.Evacuate().IsEmpty());
    EXPECT_TRUE(cluster.RebalanceOnce().IsEmpty());
  }
}

TEST(PlanEvacuationTest, StopsAtTheFillLimit) {
  PlannerCluster cluster({.server_count = 5});
  cluster.CreateDisks(100, 19 * kGiB);
  cluster.MarkLeaving(1);
  int call_count = 0;
  while (!cluster.Evacuate().IsEmpty()) ASSERT_LT(++call_count, 100);
  const PlacementMetrics metrics = CheckPlacement(cluster, /*max_fill=*/0.90);
  EXPECT_GT(metrics.leaving_slot_count, 0);
  EXPECT_GT(metrics.total.bytes, metrics.total.capacity_bytes / 100 * 89);
}

// The data would fill all servers but one to 90%.
void CheckEvacuationOfFullCluster(const PlannerCluster::Shape& shape, DiskId disk_count,
                                  ServerId failed) {
  SCOPED_TRACE(fmt::format("server {} of {} in {} racks, {} disks", failed, shape.server_count,
                           shape.rack_count, disk_count));
  PlannerCluster cluster(shape);
  cluster.CreateDisks(static_cast<int>(disk_count), 0);
  const uint64_t data_bytes = kTiB / 20 * 9 * shape.device_count * (shape.server_count - 1);
  for (DiskId disk = 1; disk <= disk_count; ++disk)
    cluster.SetDiskBytes(disk, data_bytes / disk_count);
  cluster.MarkLeaving(failed);
  cluster.MarkDown(failed);
  for (int call_count = 0; !cluster.Evacuate().IsEmpty(); cluster.FinishCopies())
    ASSERT_LT(++call_count, 100);
  const PlacementMetrics metrics = MeasurePlacement(cluster.input);
  EXPECT_EQ(metrics.invalid_slot_count, 0);
  EXPECT_EQ(metrics.leaving_slot_count, 0);
  EXPECT_LE(metrics.max_store_fill, 0.97);
}

TEST(PlanEvacuationTest, MovesEverySlotOfAFailedServerOfAFullCluster) {
  for (const uint32_t server_count : {3, 4, 6, 12, 60}) {
    for (const uint32_t rack_count : {0, 2, 3}) {
      for (const uint32_t device_count : {1, 2}) {
        for (const ServerId failed : {1, 2, 3}) {
          CheckEvacuationOfFullCluster({server_count, device_count, rack_count},
                                       server_count * device_count / 2, failed);
        }
      }
    }
  }
}

TEST(PlanEvacuationTest, MovesEverySlotAtTheUsableCapacityOfRandomClustersWithLargeSlots) {
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    std::mt19937_64 random(seed);
    const auto draw = [&](uint32_t limit) { return static_cast<uint32_t>(random() % limit); };
    const PlannerCluster::Shape shape{3 + draw(8), 1 + draw(3), draw(4)};
    PlannerCluster cluster(shape);
    std::vector<DiskSize> disks;
    for (uint32_t count = 1 + draw(8); count > 0; --count) {
      const bool is_large = count == 1 || draw(8) == 0;
      const uint32_t slot_count = is_large ? kDefaultSlotCount : 2 + 2 * draw(16);
      const double bytes = (is_large ? 30 : 0.3 * (1 + draw(8))) * kTiB;
      cluster.CreateDisk(0, slot_count);
      disks.push_back({bytes / slot_count, bytes});
    }
    const double device_count = (shape.server_count - 1) * shape.device_count;
    const UsableCapacity capacity{.usable_bytes = 0.9 * kTiB * device_count,
                                  .device_count = device_count};
    for (double total_bytes = 1e30; total_bytes > capacity.SubtractSlotSlack(disks);) {
      total_bytes = 0;
      for (DiskSize& disk : disks) {
        disk = {0.99 * disk.slot_bytes, 0.99 * disk.total_bytes};
        total_bytes += disk.total_bytes;
      }
    }
    for (DiskId id = 1; id <= disks.size(); ++id)
      cluster.SetDiskBytes(id, static_cast<uint64_t>(disks[id - 1].total_bytes / 2));
    const ServerId failed = 1 + draw(shape.server_count);
    cluster.MarkLeaving(failed);
    cluster.MarkDown(failed);
    for (int call_count = 0; !cluster.Evacuate().IsEmpty(); cluster.FinishCopies())
      ASSERT_LT(++call_count, 100) << seed;
    const PlacementMetrics metrics = MeasurePlacement(cluster.input);
    EXPECT_EQ(metrics.invalid_slot_count + metrics.leaving_slot_count, 0) << "seed " << seed;
  }
}

// Returns the slots that stay on the `failed` devices.
uint64_t CountUnevacuatedSlots(PlannerCluster cluster, const std::vector<StoreId>& failed) {
  for (const StoreId id : failed) {
    cluster.input.stores.at(id).is_up = false;
    cluster.input.stores.at(id).is_leaving = true;
  }
  for (int count = 0; count < 100 && !cluster.Evacuate().IsEmpty(); ++count) cluster.FinishCopies();
  EXPECT_TRUE(cluster.Evacuate().IsEmpty());
  const PlacementMetrics metrics = MeasurePlacement(cluster.input);
  EXPECT_EQ(metrics.invalid_slot_count, 0);
  return metrics.leaving_slot_count;
}

TEST(PlanEvacuationTest, EvacuatesADeviceIfItsWholeServerWouldFit) {
  int checked_count = 0;
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    std::mt19937_64 random(seed);
    const auto draw = [&](uint32_t limit) { return static_cast<uint32_t>(random() % limit); };
    PlannerCluster cluster;
    std::vector<uint64_t> capacities(3 + draw(3));
    for (uint64_t& capacity : capacities) {
      const uint64_t first_bytes = kTiB << draw(3);
      const uint64_t second_bytes = kTiB << draw(3);
      cluster.AddDevice(cluster.AddServer(PlannerCluster::kNoRacks, 1, first_bytes), second_bytes);
      capacity = first_bytes + second_bytes;
    }
    std::ranges::sort(capacities);
    const uint64_t smaller_bytes =
        std::accumulate(capacities.begin(), capacities.end() - 2, uint64_t{0});
    const uint64_t data_bytes =
        std::min(smaller_bytes, (smaller_bytes + capacities.end()[-2]) / 2) / 100 * 88;
    for (int count = 0; count < 8; ++count) cluster.CreateDisk(0, 4 << draw(4));
    for (DiskId id = 1; id <= 8; ++id) cluster.SetDiskBytes(id, data_bytes / 8);
    ASSERT_TRUE(cluster.Rebalance());
    const std::vector<StoreId> devices = cluster.ListDevices(1 + draw(3));
    if (CountUnevacuatedSlots(cluster, devices) != 0) continue;
    ++checked_count;
    EXPECT_EQ(CountUnevacuatedSlots(cluster, {devices.front()}), 0)
        << "seed " << seed << " with " << capacities.size() << " servers";
  }
  EXPECT_GT(checked_count, 900);
}

TEST(PlanEvacuationTest, DoesNotCountTheBytesOfSpares) {
  PlannerCluster cluster({.server_count = 4});
  cluster.CreateDisks(12, 100 * kGiB);
  cluster.MarkLeaving(1);
  for (auto& [id, store] : cluster.input.stores) {
    store.extra_bytes = 200 * kGiB;
    store.used_bytes += store.extra_bytes;
  }
  cluster.Evacuate();
  EXPECT_EQ(MeasurePlacement(cluster.input).leaving_slot_count, 0);
}

TEST(PlanEvacuationTest, UsesTheReportedSpaceOfUnevenSegmentsOnceNoCopyIsActive) {
  PlannerCluster cluster({.server_count = 5});
  // A mean slot takes 11% of a device, so the plan allows eight on each.
  cluster.SetDiskBytes(cluster.CreateDisk(0), kTiB / 100 * 11 * 16);
  const StoreId failed = cluster.ListDevices(1).front();
  cluster.input.stores.at(failed).is_up = false;
  cluster.input.stores.at(failed).is_leaving = true;
  PlacementStore& uneven = cluster.input.stores.at(cluster.ListDevices(2).front());
  uneven.used_bytes = kTiB / 100 * 90;
  while (!cluster.Evacuate().IsEmpty()) {
    cluster.FinishCopies();
    uneven.used_bytes = kTiB / 100 * 90;
  }
  ASSERT_NE(MeasurePlacement(cluster.input).leaving_slot_count, 0);
  for (auto& [id, store] : cluster.input.stores) store.used_bytes = kTiB / 100 * 85;
  uneven.used_bytes = kTiB / 100 * 90;
  EXPECT_FALSE(PlanEvacuation(cluster.input).IsEmpty());
  cluster.input.active_copy_counts[cluster.ListDevices(3).front()] = 1;
  EXPECT_TRUE(PlanEvacuation(cluster.input).IsEmpty());
}

TEST(PlanEvacuationTest, PrefersServersThatAreUp) {
  PlannerCluster cluster({.server_count = 6});
  cluster.CreateDisks(8, kGiB);
  cluster.MarkLeaving(1);
  cluster.MarkDown(2);
  EXPECT_EQ(ListTargetServers(cluster, cluster.Evacuate()), (std::set<ServerId>{3, 4, 5, 6}));
}

}  // namespace
}  // namespace petal
