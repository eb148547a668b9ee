#include "unit/metadata/planner_growth.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"

namespace petal {
namespace {

constexpr double kMeanDiskBytes = 200e9;
constexpr double kMaxDiskBytes = 2e12;
// Of the logarithm of a disk's size.
constexpr double kDiskSizeDeviation = 0.8;

}  // namespace

GrowthSimulation::GrowthSimulation(const GrowthOptions& options)
    : options_(options), random_(options.seed) {
  cluster.default_copy_count = options.copy_count;
  while (cluster.input.server_racks.size() < options.initial_server_count) AddRack();
  CreateDisks();
  PETAL_CHECK(cluster.Rebalance());
}

MonthResult GrowthSimulation::RunMonth() {
  MonthResult result;
  const PlacementMetrics::Usage before = MeasurePlacement(cluster.input).total;
  cluster.moved_bytes = 0;
  AddRack();
  result.has_converged &= cluster.Rebalance();
  result.after_join = MeasurePlacement(cluster.input);
  const double old_share = static_cast<double>(before.capacity_bytes) /
                           static_cast<double>(result.after_join.total.capacity_bytes);
  result.join = {.actual = static_cast<double>(cluster.moved_bytes),
                 .minimum = static_cast<double>(before.bytes) * (1 - old_share)};

  result.total.minimum = result.join.minimum;
  CreateDisks();
  result.has_converged &= cluster.Rebalance();
  for (uint32_t i = 0; i < options_.deaths_per_month; ++i) {
    result.total.minimum += static_cast<double>(KillRandomServer());
    result.has_converged &= cluster.Rebalance();
  }
  result.total.actual = static_cast<double>(cluster.moved_bytes);
  result.at_end = MeasurePlacement(cluster.input);
  return result;
}

void GrowthSimulation::AddRack() {
  const bool is_large = ++rack_count_ % options_.large_rack_period == 0;
  for (uint32_t i = 0; i < options_.servers_per_rack; ++i) {
    cluster.AddServer(rack_count_, options_.devices_per_server,
                      options_.device_bytes * (is_large ? 2 : 1));
  }
}

void GrowthSimulation::CreateDisks() {
  std::lognormal_distribution<double> size(
      std::log(kMeanDiskBytes) - kDiskSizeDeviation * kDiskSizeDeviation / 2, kDiskSizeDeviation);
  const auto disk_count = static_cast<size_t>(
      options_.disks_per_server * static_cast<double>(cluster.input.server_racks.size()));
  while (cluster.input.disks.size() < disk_count) {
    cluster.CreateDisk(static_cast<uint64_t>(std::min(size(random_), kMaxDiskBytes)));
  }
}

uint64_t GrowthSimulation::KillRandomServer() {
  auto& servers = cluster.input.server_racks;
  const ServerId server =
      std::next(servers.begin(), static_cast<ptrdiff_t>(random_() % servers.size()))->first;
  const std::vector<StoreId> devices = cluster.ListDevices(server);
  uint64_t bytes = 0;
  for (const StoreId store : devices) bytes += cluster.input.stores[store].used_bytes;
  cluster.MarkDown(server);
  cluster.MarkLeaving(server);
  cluster.Evacuate();
  cluster.FinishCopies();
  for (const StoreId store : devices) {
    PETAL_CHECK(!cluster.input.store_slot_counts.contains(store));
    cluster.input.stores.erase(store);
  }
  servers.erase(server);
  return bytes;
}

}  // namespace petal
