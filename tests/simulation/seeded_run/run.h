#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <set>

#include "simulation/seeded_run/admin_workload.h"
#include "simulation/seeded_run/fault_injector.h"
#include "simulation/seeded_run/io_workload.h"
#include "simulation/seeded_run/run_config.h"

namespace petal {

// The cluster, workloads and faults of one seed, and the steps that episodes share. Each step runs
// the simulation, and returns an error if the cluster fails to make the progress that it must.
struct Run {
  using ExportFilter = absl::FunctionRef<bool(const GatewayNode&, const Disk&)>;

  // The longest wait that any promise allows is 5 s, for the silent owner of a shared disk.
  static constexpr Duration kStallBound = 6s;
  static constexpr size_t kMaxStorageCount = 10;

  Run(uint64_t seed, FeatureLevel feature_level);

  // Starts both workloads, and returns when requests are likely to be in flight.
  void StartLoad();

  // Runs for a random duration between microseconds and seconds.
  void RunForRandomDuration();

  // Starts writes, and returns while those to `skipped` are held in the network.
  void StartPartialWrites(const StorageNode& skipped);

  // Lets a server miss writes, and returns when it starts to copy them while new ones arrive.
  void StartRepair();

  // Injects a fault into any node, shortly after the coverage mark `name` if that is reached soon.
  void InjectFaultAtMark(const std::string& name);

  // Injects and ends overlapping faults under load, and leaves some of them active.
  void RunRandomFaults(uint64_t step_count, bool may_crash = true);

  // Ends all faults and administrative changes, and waits until health is "ok" and every attached
  // disk serves. Afterwards each block has two copies, so any one node may fail.
  Status Stabilize();

  // P4: requires that pending requests, and a new read and write of each segment, complete on the
  // selected exports.
  Status CheckProgress(ExportFilter filter, Duration timeout = kStallBound);
  Status CheckProgress();

  // P1, P7: as CheckProgress, and each write must be durable on two servers when acknowledged.
  // Only while at least two servers are healthy and at most one node has failed.
  Status CheckRedundantProgress(ExportFilter filter);
  Status CheckRedundantProgress();

  // P8: crashes every metadata server and requires progress. `shared_names` are exempt, because
  // moving their ownership needs the metadata servers.
  Status CheckMetadataOutage(const std::set<std::string>& shared_names);

  // The disks with several attachments.
  StatusOr<std::set<std::string>> ListSharedDisks();

  // Detaches the disk or snapshot `name` from each of `gateways`.
  Status DetachExport(const std::string& name,
                      const google::protobuf::RepeatedPtrField<std::string>& gateways);

  // Attaches every disk and snapshot that has no attachment.
  Status AttachEverything();

  // Reads all of every attached export.
  Status ReadEverything();

  // Stabilizes and reads everything, and again without one server, before later writes hide a
  // difference between copies.
  Status CompareCopies();

  Simulation simulation;
  Random& random;
  const RunConfig config;
  // For MeasureHeadroom, which the destructor of `cluster` can still call.
  std::map<const StorageNode*, uint64_t> last_headrooms;
  SimulatedCluster cluster;
  IoWorkload io_workload;
  AdminWorkload admin_workload;
  // False while the cluster must heal without `server trust`.
  bool allows_trust = true;
  FaultInjector faults;
  // The present episode affects only one node of a healthy cluster.
  bool has_single_fault = false;

 private:
  // Returns the bytes that the fullest drive can take until a third of it is used. Large slots can
  // lower the usable capacity to about 45% of each drive. A stopped server keeps its last value.
  uint64_t MeasureHeadroom();

  // Calls `submit` for each selected export, and waits for all its requests up to those submitted.
  Status SubmitAndWait(ExportFilter filter, Duration timeout,
                       absl::FunctionRef<void(GatewayNode&, const Disk&)> submit);
};

}  // namespace petal
