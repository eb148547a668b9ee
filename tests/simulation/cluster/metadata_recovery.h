#pragma once

#include "metadata/recovery/recovery.h"
#include "simulation/cluster/simulated_cluster.h"

namespace petal {

// Runs `petal metadata recover` on `node`, which must be stopped, and leaves it stopped.
Status RunMetadataRecovery(SimulatedCluster& cluster, MetadataNode& node,
                           const RecoveryOptions& options = {},
                           std::vector<std::string>* warnings = nullptr);

}  // namespace petal
