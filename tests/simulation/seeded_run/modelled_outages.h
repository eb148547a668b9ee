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

// A server rejoins after its spare was replaced, and the survivor fails during its sync. It must
// then merge the runs of all spares. Needs four servers.
Status RunModelledSpareReplacement(Simulation& simulation, SimulatedCluster& cluster);

// The target of a move misses writes and rejoins. Both sources then fail in turn, and the first
// must merge from that target. Needs three servers, and change logs that do not overflow.
Status RunModelledInterruptedMove(Simulation& simulation, SimulatedCluster& cluster);

}  // namespace petal
