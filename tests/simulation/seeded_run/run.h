#pragma once

#include <absl/functional/function_ref.h>

#include "simulation/seeded_run/admin_workload.h"
#include "simulation/seeded_run/fault_injector.h"
#include "simulation/seeded_run/io_workload.h"
#include "simulation/seeded_run/run_config.h"

namespace petal {

// The cluster, workloads and faults of one seed, and the steps that episodes share. Each step runs
// the simulation, and returns an error if the cluster fails to make the progress that it must.
struct Run {
  using ExportFilter = absl::FunctionRef<bool(const GatewayNode&, const Disk&)>;

  explicit Run(uint64_t seed);

  // Starts both workloads, and returns when requests are likely to be in flight.
  void StartLoad();

  // Runs for a random duration between microseconds and seconds.
  void RunForRandomDuration();

  // Injects and ends overlapping faults under load, and leaves some of them active.
  void RunRandomFaults(uint64_t step_count, bool may_crash = true);

  // Ends all faults and administrative changes, and waits until health is "ok" and every attached
  // disk serves. Afterwards each block has two copies, so any one node may fail.
  Status Stabilize();

  // P4: requires that pending requests, and a new read and write of each segment, complete on the
  // selected exports.
  Status CheckProgress(ExportFilter filter);
  Status CheckProgress();

  // Attaches every disk and snapshot that has no attachment.
  Status AttachEverything();

  // Reads all of every attached export.
  Status ReadEverything();

  Simulation simulation;
  Random& random;
  const RunConfig config;
  SimulatedCluster cluster;
  IoWorkload io_workload;
  AdminWorkload admin_workload;
  FaultInjector faults;

 private:
  // Calls `submit` for each selected export, and waits for all its requests up to those submitted.
  Status SubmitAndWait(ExportFilter filter,
                       absl::FunctionRef<void(GatewayNode&, const Disk&)> submit);
};

}  // namespace petal
