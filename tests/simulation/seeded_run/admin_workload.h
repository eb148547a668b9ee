#pragma once

#include <string>
#include <vector>

#include "simulation/cluster/simulated_cluster.h"

namespace petal {

// Random changes to disks, attachments and snapshots, one at a time. Each is valid when it is sent.
class AdminWorkload {
 public:
  AdminWorkload(Simulation& simulation, SimulatedCluster& cluster);

  // With 0, it converts no disk either.
  void SetThreeCopyProbability(double probability) { three_copy_probability_ = probability; }
  uint32_t DrawCopyCount();

  // Returns the fields of a request for a new small disk.
  std::string DrawCreateDiskFields();

  // Starts a few changes at random times. After Stop, only a change in progress continues.
  void Start();
  void Stop() { remaining_count_ = 0; }
  bool IsIdle() const { return !is_change_pending_; }

  // The first error that no fault explains.
  const Status& GetError() const { return error_; }

 private:
  enum class Change {
    kCreateDisk,
    kDeleteDisk,
    kResizeDisk,
    kLimitDisk,
    kDetach,
    kAttachShared,
    kAttachForce,
    kCreateSnapshot,
    kDeleteSnapshot,
    kCloneDisk,
    kFlattenDisk,
    kRenameDisk,
  };

  Task<> RunChanges();
  Task<Status> RunChange();
  std::optional<pb::AdminRequest> DrawChange(const pb::AdminResponse& listing);
  std::optional<pb::AdminRequest> DrawCloneChange(const pb::AdminResponse& listing,
                                                  const pb::DiskInfo& disk, Change change);
  std::optional<pb::AdminRequest> DrawSnapshotChange(const pb::DiskInfo& disk, Change change);

  Random& random_;
  SimulatedCluster& cluster_;
  SimulatedProcess timer_process_;
  std::vector<Change> changes_;
  double three_copy_probability_ = 0;
  uint64_t next_name_index_ = 0;
  uint64_t remaining_count_ = 0;
  bool is_change_pending_ = false;
  Status error_;
  TaskScope tasks_;
};

// Returns the fields of an AttachDisk or DetachDisk request.
std::string FormatAttachmentFields(const std::string& export_name, const std::string& gateway);

}  // namespace petal
