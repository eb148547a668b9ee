#pragma once

#include <cstdint>
#include <random>

#include "unit/metadata/planner_cluster.h"
#include "unit/metadata/planner_metrics.h"

namespace petal {

struct GrowthOptions {
  uint64_t seed = 1;
  uint32_t initial_server_count = 240;
  // The servers of one rack join together, once a month.
  uint32_t servers_per_rack = 20;
  uint32_t devices_per_server = 12;
  uint64_t device_bytes = 960'000'000'000;
  // Every such rack has devices of twice the capacity.
  uint32_t large_rack_period = 4;
  uint32_t deaths_per_month = 8;
  double disks_per_server = 12.5;
  uint32_t copy_count = kMinCopyCount;
};

// Bytes that the planner moved, and the least that the events require: the share of the joining
// servers by capacity, and the contents of the dead ones.
struct MovedBytes {
  double actual = 0;
  double minimum = 0;

  double GetRatio() const { return actual / minimum; }
};

struct MonthResult {
  MovedBytes join;
  // Also includes the deaths, and the rebalancing after deaths and new disks.
  MovedBytes total;
  bool has_converged = true;
  PlacementMetrics after_join;
  PlacementMetrics at_end;
};

// A growing cluster with racks, two sizes of server, and log-normal disk sizes with a mean of
// 200 GB. The constructor creates and balances the initial cluster.
class GrowthSimulation {
 public:
  explicit GrowthSimulation(const GrowthOptions& options);

  // A rack joins, disks are created, and servers die one after another.
  MonthResult RunMonth();

  PlannerCluster cluster;

 private:
  void AddRack();
  void CreateDisks();
  // Returns the bytes that the server held.
  uint64_t KillRandomServer();

  const GrowthOptions options_;
  std::mt19937_64 random_;
  uint32_t rack_count_ = 0;
};

}  // namespace petal
