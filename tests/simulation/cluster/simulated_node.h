#pragma once

#include <string>

#include "simulation/cluster/cluster_config.h"
#include "simulation/environment/simulated_process.h"

namespace petal {

// A host that runs one petal role. It is stopped after construction, and must be stopped before
// destruction.
class SimulatedNode {
 public:
  // `config` must outlive the node.
  SimulatedNode(Simulation& simulation, const ClusterConfig& config, std::string name);
  virtual ~SimulatedNode() = default;

  // Starts the process if it is stopped, and resumes it if it is paused.
  void Start();
  void Kill();
  void PowerOff();
  void Pause();
  // Selects the release that the node runs from its next start.
  void SetMaxFeatureLevel(FeatureLevel level) { max_feature_level_ = level; }
  FeatureLevel GetMaxFeatureLevel() const { return max_feature_level_; }
  // From the next start, replaces the value in the configuration of the cluster.
  void SetReadLease(Duration read_lease) { read_lease_ = read_lease; }
  // From its next start, the node registers under `name` instead of its host's name.
  void SetRegisteredName(std::string name) { registered_name_ = std::move(name); }
  // From its next start, the node announces `address`.
  void SetAddress(std::string address) { address_ = std::move(address); }

  const std::string& GetName() const { return process_.GetHost(); }
  std::string GetAddress() const { return address_; }
  SimulatedProcess& GetProcess() { return process_; }
  bool IsRunning() const { return process_.IsRunning(); }
  // How often it has been started or resumed.
  uint64_t GetStartCount() const { return start_count_; }

  // The first failure to start that no injected fault explains.
  const Status& GetStartError() const { return start_error_; }

 protected:
  // Creates the role's objects in the new process.
  virtual void Launch() = 0;
  // Drops what survives the process, but not a power loss.
  virtual void ClearHostMemory() {}
  void ReportStartError(const Status& status);

  const ClusterConfig& GetConfig() const { return config_; }
  ClusterOptions GetClusterOptions() const;
  const std::string& GetRegisteredName() const { return registered_name_; }

 private:
  const ClusterConfig& config_;
  FeatureLevel max_feature_level_ = config_.cluster.max_feature_level;
  Duration read_lease_ = config_.cluster.timing.read_lease;
  SimulatedProcess process_;
  std::string registered_name_ = GetName();
  std::string address_ = GetName() + ":7000";
  uint64_t start_count_ = 0;
  Status start_error_;
};

}  // namespace petal
