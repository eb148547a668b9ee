#pragma once

#include <map>
#include <string>
#include <vector>

#include "simulation/cluster/simulated_cluster.h"

namespace petal {

// A sparse disk with snapshots, and a model of a few blocks of its first segment. Its gateway must
// not crash, so that every change eventually succeeds and the model is exact.
class ModelledDisk {
 public:
  // kWrites are concurrent writes and zeroings.
  enum class Change { kWrites, kCreateSnapshot, kDeleteSnapshot, kDeleteNewestSnapshot, kDetach };

  ModelledDisk(Simulation& simulation, SimulatedCluster& cluster);

  // Needs a healthy cluster.
  Status Create();

  // Only while IsIdle. A detached disk is attached instead, and a change that the number of
  // snapshots does not permit becomes kWrites.
  void StartChange(Change change);
  void StartRandomChange();
  bool IsIdle() const { return progress_->pending_count == 0; }
  // A server's last writes may be acknowledged after it has stopped.
  void PrepareForCrash();

  // Compares the disk and each snapshot with the model on every replica that claims to have all
  // acknowledged writes, and returns their number. It also compares the data of each replica that a
  // merge could use as its source. Only while IsIdle.
  StatusOr<size_t> CompareReplicas();

  // Detaches the disk, recovers it from the running servers, and checks that each block has the
  // newest version that one of them had. Only while IsIdle. The model is outdated afterwards.
  Status Recover(bool is_interrupted);

  // Returns the running servers whose replica is in one of `states`.
  std::vector<StorageNode*> ListServers(const std::vector<std::string>& states);

 private:
  struct Block {
    RequestId last_write = 0;
    RequestId last_zeroing = 0;
    // Progress::versions has the versions before and after that zeroing here and at the next index.
    size_t zeroing_index = 0;
  };
  using Content = std::vector<Block>;

  // Requests may outlive this object.
  struct Progress {
    int pending_count = 0;
    Status error;
    // The version of the segment after each group of concurrent writes.
    std::vector<Version> versions = {Version()};
    Version stopped_version;
  };

  void StartWrites();
  void StartAdminRequest(const std::string& action, const std::string& fields);
  Task<> RunAdminRequest(pb::AdminRequest request);
  // The global state supplies the layer numbers, because each aborted attempt takes one too.
  Task<> CreateSnapshot();
  // Starts a recovery, and restarts every running storage server during its salvage.
  void InterruptRecovery();
  // Returns false if the replica stops claiming every write.
  StatusOr<bool> CompareReplica(const StorageNode& node, const BlockStore& store);
  // Returns the newest write that a running server has for each block in `layer`, or 0 if one of
  // them has applied a later zeroing.
  StatusOr<std::vector<RequestId>> ReadNewestWrites(Layer layer);

  Simulation& simulation_;
  Random& random_;
  SimulatedCluster& cluster_;
  GatewayNode& gateway_;
  SegmentId segment_;
  bool is_attached_ = true;
  // The snapshots, and last the disk.
  std::map<Layer, Content> layers_;
  std::map<Layer, std::string> snapshot_names_;
  std::shared_ptr<Progress> progress_ = std::make_shared<Progress>();
  TaskScope tasks_;
};

}  // namespace petal
