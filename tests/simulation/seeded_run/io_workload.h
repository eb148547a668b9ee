#pragma once

#include <vector>

#include "simulation/cluster/simulated_cluster.h"

namespace petal {

// Bursts of random requests from every gateway to its attached disks, with idle periods between.
class IoWorkload {
 public:
  IoWorkload(Simulation& simulation, SimulatedCluster& cluster);
  IoWorkload(const IoWorkload&) = delete;
  IoWorkload& operator=(const IoWorkload&) = delete;
  ~IoWorkload() { Stop(); }

  // Starts a burst now, and a few more later.
  void StartBursts();

  // Starts many block writes without think time, on every gateway.
  void StartDenseWrites();

  // Sends no more requests until the next StartBursts.
  void Stop();

 private:
  enum class Shape { kBlock, kSubBlock, kUnaligned, kBlocks, kStripes };

  void StartBurst(int remaining_burst_count);
  void ScheduleRequest(GatewayNode& gateway, uint64_t remaining_count, Duration max_think_time,
                       bool is_dense = false);
  DiskRequest DrawDenseWrite(const Disk& disk);
  DiskRequest DrawRequest(const Disk& disk);

  Simulation& simulation_;
  Random& random_;
  SimulatedCluster& cluster_;
  std::vector<RequestKind> kinds_;
  std::vector<Shape> shapes_;
  std::vector<uint64_t> hot_blocks_;
  const double hot_probability_;
  Simulation::EventId next_burst_id_ = 0;
  bool is_stopped_ = true;
};

}  // namespace petal
