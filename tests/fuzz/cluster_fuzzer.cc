// Replaces one node of a simulated cluster, or an administrator, by a FuzzedPeer. The program's
// name selects the role. No real node may crash, and a gateway must not affect another's disk.

#include <spdlog/spdlog.h>

#include "fuzz/driver.h"
#include "fuzz/fuzzed_peer.h"
#include "simulation/cluster/simulated_cluster.h"

namespace petal::fuzz {
namespace {

constexpr uint64_t kDiskSize = kMiB;
constexpr size_t kMaxStepCount = 400;

void RequireOk(const Status& status) {
  if (!status.ok()) fmt::print(stderr, "{}\n", status.ToString());
  PETAL_CHECK(status.ok());
}

pb::Role GetFuzzedRole() {
  const std::string& name = GetProgramName();
  if (name.starts_with("gateway")) return pb::ROLE_GATEWAY;
  if (name.starts_with("storage")) return pb::ROLE_STORAGE;
  return name.starts_with("metadata") ? pb::ROLE_METADATA : pb::ROLE_ADMIN;
}

// Attaches disk-N, with one written block and a snapshot, to gateway-N.
void CreateDisks(Simulation& simulation, SimulatedCluster& cluster) {
  simulation.RunFor(1500ms);
  for (size_t index = 0; index < 2; ++index) {
    const std::string name = fmt::format("disk-{}", index);
    const auto call = [&](const char* action, const std::string& fields) {
      RequireOk(cluster.CallAdmin(action, fields).status());
    };
    call("create_disk", fmt::format("name: '{}' slot_count: 2 size_bytes: {}", name, kDiskSize));
    call("attach_disk", fmt::format("name: '{}' gateway: 'gateway-{}'", name, index));
    RequireOk(cluster.RunRequest(cluster.GetGatewayNodes()[index], name, {RequestKind::kWrite}));
    call("create_snapshot", fmt::format("disk: '{}' snapshot: 'snapshot'", name));
  }
}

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
  SimulatedCluster cluster(simulation,
                           {.metadata_count = 1, .storage_count = 3, .drive_size = 16 * kMiB});
  CreateDisks(simulation, cluster);

  const std::vector<std::string> addresses = {"metadata-0:7000", "storage-0:7000", "storage-1:7000",
                                              "storage-2:7000"};
  std::vector<std::string> words = {"disk-0",    "disk-1",    "disk-2",    "disk-0@snapshot",
                                    "snapshot",  "gateway-0", "gateway-1", "storage-0",
                                    "storage-1", "{}",        ""};
  words.insert(words.end(), addresses.begin(), addresses.end());
  MessageGenerator generator(input, std::move(words));
  SimulatedProcess& process = ReplaceNode(cluster, role);
  GatewayNode& gateway = cluster.GetGatewayNodes()[1];
  {
    FuzzedPeer peer(process, cluster.GetConfig().cluster, role, process.GetHost() + ":7000",
                    addresses, generator);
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
  RequireOk(cluster.RunRequest(gateway, "disk-1", {RequestKind::kWrite}));
  RequireOk(cluster.RunRequest(gateway, "disk-1", {RequestKind::kRead, 0, kDiskSize}));
  RequireOk(cluster.CallAdmin("get_status").status());
  RequireOk(cluster.CheckSafety());
}

}  // namespace petal::fuzz
