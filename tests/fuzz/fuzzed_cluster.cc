#include "fuzz/fuzzed_cluster.h"

#include <fmt/format.h>

#include "fuzz/driver.h"

namespace petal::fuzz {

void RequireOk(const Status& status) {
  if (!status.ok()) AbortWithMessage(status.ToString());
}

pb::Role GetFuzzedRole() {
  const std::string& name = GetProgramName();
  if (name.starts_with("gateway")) return pb::ROLE_GATEWAY;
  if (name.starts_with("storage")) return pb::ROLE_STORAGE;
  return name.starts_with("metadata") ? pb::ROLE_METADATA : pb::ROLE_ADMIN;
}

ClusterConfig GetClusterConfig() {
  return {.metadata_count = 1, .storage_count = 3, .drive_size = 16 * kMiB};
}

std::vector<std::string> ListAddresses() {
  return {"metadata-0:7000", "storage-0:7000", "storage-1:7000", "storage-2:7000"};
}

std::vector<std::string> ListWords() {
  std::vector<std::string> words = ListAddresses();
  words.insert(words.end(), {"disk-0", "disk-1", "disk-2", "disk-0@snapshot", "snapshot",
                             "gateway-0", "gateway-1", "storage-0", "storage-1", "{}", ""});
  return words;
}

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

void CheckOtherDisk(SimulatedCluster& cluster) {
  GatewayNode& gateway = cluster.GetGatewayNodes()[1];
  RequireOk(cluster.RunRequest(gateway, "disk-1", {RequestKind::kWrite, kBlockSize}));
  RequireOk(cluster.RunRequest(gateway, "disk-1", {RequestKind::kRead, 0, kDiskSize}));
  RequireOk(cluster.CallAdmin("get_status").status());
}

}  // namespace petal::fuzz
