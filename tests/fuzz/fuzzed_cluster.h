#pragma once

#include <string>
#include <vector>

#include "protocol/messages.pb.h"
#include "simulation/cluster/simulated_cluster.h"

// What the fuzzers of a whole cluster share. gateway-0 may be faulty, and gateway-1 never is.
namespace petal::fuzz {

inline constexpr uint64_t kDiskSize = kMiB;

// Aborts unless `status` is OK.
void RequireOk(const Status& status);

// The role with which the program's name starts.
pb::Role GetFuzzedRole();

ClusterConfig GetClusterConfig();
// The leader's comes first.
std::vector<std::string> ListAddresses();
// The names and addresses in the cluster.
std::vector<std::string> ListWords();

// Attaches disk-N, with one written block and a snapshot, to gateway-N.
void CreateDisks(Simulation& simulation, SimulatedCluster& cluster);

// Aborts unless the leader answers, and disk-1 serves a write and a read.
void CheckOtherDisk(SimulatedCluster& cluster);

}  // namespace petal::fuzz
