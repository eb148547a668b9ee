#pragma once

#include "simulation/cluster/metadata_recovery.h"
#include "simulation/scenarios/scenario.h"

namespace petal {

// Follows the runbook for a disk that is attached to gateway-0.
inline void RecoverAttachedDisk(SimulatedCluster& cluster, const std::string& name,
                                bool is_gateway_stopped) {
  const std::string attachment = fmt::format("name: '{}' gateway: 'gateway-0'", name);
  // detach_disk removes the attachment, and then times out if it cannot fence a former owner.
  cluster.CallAdmin("detach_disk", attachment).IgnoreError();
  ASSERT_OK(cluster.CallAdmin(
      "recover_disk", fmt::format("name: '{}' is_gateway_stopped: {}", name, is_gateway_stopped)));
  // The retries of detach_disk must end before the next attachment.
  cluster.GetAdminProcess().GetSimulation().RunFor(5s);
  ASSERT_OK(cluster.CallAdmin("attach_disk", attachment));
}

// A Scenario that loses its metadata servers, and recovers them on metadata-0.
class RecoveryScenario : public Scenario {
 protected:
  explicit RecoveryScenario(const ClusterConfig& config = {}, int slot_count = 4)
      : Scenario(config, slot_count) {}

  MetadataNode& GetMetadata(size_t index) { return cluster_.GetMetadataNodes()[index]; }

  void StopMetadata() {
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Kill();
  }

  // Leaves `image` on metadata-0, and nothing on the others.
  void DestroyMetadata(const MetadataNode::Image& image = {}) {
    StopMetadata();
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Wipe();
    GetMetadata(0).RestoreImage(image);
  }

  // They lose their maps, and the gateways their watermarks.
  void RestartServersAndGateways() {
    for (StorageNode& node : cluster_.GetStorageNodes()) node.PowerOff();
    for (GatewayNode& node : cluster_.GetGatewayNodes()) node.Kill();
    for (StorageNode& node : cluster_.GetStorageNodes()) node.Start();
    for (GatewayNode& node : cluster_.GetGatewayNodes()) node.Start();
  }

  void StartMetadata() {
    for (MetadataNode& node : cluster_.GetMetadataNodes()) node.Start();
    EXPECT_TRUE(simulation_.RunUntil([&] { return !GetGateway(0).ListDisks().empty(); }, 30s));
  }

  Status RecoverAndStart(const RecoveryOptions& options = {}) {
    PETAL_RETURN_IF_ERROR(RunMetadataRecovery(cluster_, GetMetadata(0), options));
    StartMetadata();
    return absl::OkStatus();
  }

  void RecoverDisk(const std::string& name = "disk", bool is_gateway_stopped = false) {
    RecoverAttachedDisk(cluster_, name, is_gateway_stopped);
  }

  // Returns the servers whose replica of segment 0 is in `state`.
  std::vector<StorageNode*> ListReplicas(const std::string& state) {
    std::vector<StorageNode*> nodes;
    const pb::AdminResponse response = cluster_.CallAdmin("show_disk", "name: 'disk'").value();
    for (const pb::ReplicaInfo& replica : response.disks(0).segments(0).replicas()) {
      if (replica.state() != state) continue;
      nodes.push_back(
          &*std::ranges::find(cluster_.GetStorageNodes(), replica.server(), &StorageNode::GetName));
    }
    return nodes;
  }
};

}  // namespace petal
