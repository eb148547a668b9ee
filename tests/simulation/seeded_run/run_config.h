#pragma once

#include <string>

#include "simulation/cluster/cluster_config.h"
#include "simulation/environment/simulated_network.h"

namespace petal {

// What a seed determines before its run starts.
struct RunConfig {
  ClusterConfig cluster;
  NetworkOptions network;  // Without faults.
  // The drives are smaller than the disks, so writes may fail with ResourceExhausted.
  bool has_small_drives = false;
  // The ring of each log has the same share of its drive as on a 4 TB device.
  bool has_large_device_log_share = false;
  // The first disk's ring then has four servers, of which a misplaced return can leave two.
  bool has_four_equal_servers = false;
  size_t episode_count = 0;
  // The chance that a new or converted disk gets three copies.
  double three_copy_probability = 0;

  static RunConfig Draw(Random& random, FeatureLevel feature_level);
  // Returns the number of storage servers that the run must keep.
  size_t GetMaxCopyCount() const { return three_copy_probability > 0 ? 3 : 2; }
  std::string Describe() const;
};

}  // namespace petal
