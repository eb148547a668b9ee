// Replaces one node of a simulated cluster, or an administrator, by a FuzzedPeer. The program's
// name selects the role. No real node may crash, and a gateway must not affect another's disk.

#include "fuzz/driver.h"
#include "fuzz/fuzzed_cluster.h"
#include "fuzz/fuzzed_peer.h"

namespace petal::fuzz {
namespace {

constexpr size_t kMaxStepCount = 400;

// Returns an empty process on the host of the node that the fuzzer replaces.
SimulatedProcess& ReplaceNode(SimulatedCluster& cluster, pb::Role role) {
  if (role == pb::ROLE_ADMIN) return cluster.GetAdminProcess();
  SimulatedNode* node = &cluster.GetGatewayNodes()[0];
  if (role == pb::ROLE_STORAGE) node = &cluster.GetStorageNodes()[0];
  if (role == pb::ROLE_METADATA) node = &cluster.GetMetadataNodes()[0];
  node->Kill();
  node->GetProcess().Restart();
  return node->GetProcess();
}

}  // namespace

std::vector<std::string> GenerateSeeds() { return GenerateRandomSeeds(16, 4 * kKiB); }

void RunInput(ByteSpan input) {
  const pb::Role role = GetFuzzedRole();
  Simulation simulation(1);
  SimulatedCluster cluster(simulation, GetClusterConfig());
  CreateDisks(simulation, cluster);

  MessageGenerator generator(input, ListWords());
  SimulatedProcess& process = ReplaceNode(cluster, role);
  GatewayNode& gateway = cluster.GetGatewayNodes()[1];
  {
    FuzzedPeer peer(process, cluster.GetConfig().cluster, role, process.GetHost() + ":7000",
                    ListAddresses(), generator);
    for (size_t step = 0; step < kMaxStepCount && !generator.IsExhausted(); ++step) {
      peer.RunStep();
      if (generator.DrawOneIn(8)) {
        const auto kind = static_cast<RequestKind>(generator.DrawBelow(4));
        const uint64_t offset = generator.DrawBelow(4) * kDiskSize / 4;
        // An administrator or a leader may have replaced the disk by a smaller or read-only one.
        const auto disks = gateway.ListDisks();
        if (!disks.empty() && disks[0]->GetSize() >= kDiskSize && !disks[0]->IsReadOnly()) {
          gateway.SubmitRequest(disks[0]->GetName(), {kind, offset, kBlockSize});
        }
      }
      simulation.RunFor(generator.DrawOneIn(64) ? 1s : generator.DrawOneIn(2) ? 10ms : 0ms);
    }
    simulation.RunFor(1s);
  }
  if (role != pb::ROLE_GATEWAY) return;
  CheckOtherDisk(cluster);
  RequireOk(cluster.CheckSafety());
}

}  // namespace petal::fuzz
