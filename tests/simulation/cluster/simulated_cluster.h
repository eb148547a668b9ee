#pragma once

#include <deque>
#include <string>
#include <vector>

#include "simulation/cluster/gateway_node.h"
#include "simulation/cluster/metadata_node.h"
#include "simulation/cluster/reachability_recorder.h"
#include "simulation/cluster/simulation_log.h"
#include "simulation/cluster/storage_node.h"

namespace petal {

// Builds a request from the name of an AdminRequest action and its fields in protobuf text format.
pb::AdminRequest MakeAdminRequest(const std::string& action, const std::string& fields = "");

// A whole cluster of the shipping code in one Simulation. Nodes are named as in a local cluster,
// and are started by the constructor.
//
// The methods that take a timeout run the simulation until they finish, so they must not be called
// from an event. They return DeadlineExceeded after the timeout, and leave the request pending.
class SimulatedCluster {
 public:
  using AdminResult = StatusOr<pb::AdminResponse>;

  static constexpr Duration kRequestTimeout = 30s;
  // Longer than the rejoin delay of a flapping server.
  static constexpr Duration kHealthTimeout = 15min;

  SimulatedCluster(Simulation& simulation, ClusterConfig config);
  ~SimulatedCluster();

  const ClusterConfig& GetConfig() const { return config_; }
  // For the stores that open later.
  BlockStoreOptions& GetBlockStoreOptions() { return config_.block_store; }
  History& GetHistory() { return history_; }
  AgreementChecker& GetAgreementChecker() { return agreement_checker_; }
  DurabilityChecker& GetDurabilityChecker() { return durability_checker_; }
  std::deque<MetadataNode>& GetMetadataNodes() { return metadata_nodes_; }
  std::deque<StorageNode>& GetStorageNodes() { return storage_nodes_; }
  std::deque<GatewayNode>& GetGatewayNodes() { return gateway_nodes_; }
  SimulatedProcess& GetAdminProcess() { return admin_process_; }
  std::vector<SimulatedNode*> ListNodes();

  // Null if no running metadata server considers itself the leader.
  MetadataNode* FindLeader();

  // Adds a storage server, with drives of `size_factor` times the configured size, and starts it.
  StorageNode& AddStorageNode(uint64_t size_factor = 1);
  // Starts an empty metadata server that is not yet a member.
  MetadataNode& AddMetadataNode();
  // Replaces a member, and updates the address list of the nodes that start later.
  Status ReplaceMetadataNode(const MetadataNode& old_node, const MetadataNode& new_node);

  // Runs the simulation up to the event that next reaches the coverage mark `name`.
  Status WaitForMark(const std::string& name, Duration timeout = kRequestTimeout);
  // Blocks the links between `nodes` and all other nodes.
  void SplitNetwork(const std::vector<const SimulatedNode*>& nodes);
  // Blocks the links between `node` and the metadata servers.
  void BlockMetadataLinks(const SimulatedNode& node);
  // As above. With `blocks_tunnels`, `node` gets no tunnel either until Heal, as among peers of an
  // older release.
  void PartitionFromMetadata(const SimulatedNode& node);

  // Sends `request` from the host "admin", which retries until the leader answers.
  Task<AdminResult> SendAdminRequest(pb::AdminRequest request);

  // The blocking form; see MakeAdminRequest.
  AdminResult CallAdmin(const std::string& action, const std::string& fields = "",
                        Duration timeout = kRequestTimeout);

  // Sends `request` and waits for its result. CheckSafety verifies the data that a read returned.
  Status RunRequest(GatewayNode& gateway, const std::string& export_name,
                    const DiskRequest& request, Duration timeout = kRequestTimeout);

  // Waits until health is "ok", exactly the running storage servers and their drives are up, and
  // every running metadata server votes and every running gateway is ready.
  Status WaitUntilHealthy(Duration timeout = kHealthTimeout);

  // Checks everything so far: node starts, Paxos agreement, durability and the History.
  Status CheckSafety();

 private:
  static constexpr Duration kFullClusterTimeout = 2min;

  // Returns whether a device is too full for repair to copy to it.
  bool HasFullDevice();
  bool IsHealthy(const pb::ClusterStatus& status) const;

  Simulation& simulation_;
  SimulationLog log_;
  ClusterConfig config_;
  History history_;
  AgreementChecker agreement_checker_;
  DurabilityChecker durability_checker_;
  std::deque<MetadataNode> metadata_nodes_;
  std::deque<StorageNode> storage_nodes_;
  std::deque<GatewayNode> gateway_nodes_;
  SimulatedProcess admin_process_;
  ReachabilityRecorder reachability_{simulation_, *this, admin_process_};
  TaskScope admin_tasks_;
};

}  // namespace petal
