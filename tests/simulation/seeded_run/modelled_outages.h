#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace petal {

// Takes a new ModelledDisk through `outage_count` outages of its servers. Each ends in a delta
// sync, a full copy, a move or a merge, which crashes interrupt at random points. After each step,
// every complete replica must equal the model. The cluster must be healthy.
Status RunModelledOutages(Simulation& simulation, SimulatedCluster& cluster, int outage_count);

// As one such outage, whose current replicas are then lost; see ModelledDisk::Recover. Each server
// must have one drive.
Status RunModelledLoss(Simulation& simulation, SimulatedCluster& cluster);

}  // namespace petal
