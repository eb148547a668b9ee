#include <fmt/core.h>

#include "simulation/seeded_run/episodes.h"

namespace petal {
namespace {

// The leader then has a token for an early bypass, and has forgotten earlier slow answers.
constexpr Duration kQuietTime = 35s;

// A seed may draw round trips of 5 ms, so these exceed the bounds of stall_bound_test.cc.
constexpr Duration kKillBound = 75ms;
constexpr Duration kEarlyBypassBound = 120ms;
// Without a spare, a server is bypassed only once its peer has confirmed its silence.
constexpr Duration kConfirmedSilenceBound = 300ms;
constexpr Duration kSilentLeaderBound = 450ms;

Status RemoveLimits(Run& run) {
  PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse listing, run.cluster.CallAdmin("list_disks"));
  for (const pb::DiskInfo& disk : listing.disks()) {
    const std::string fields = fmt::format("name: '{}' iops: 0 bytes_per_second: 0", disk.name());
    PETAL_RETURN_IF_ERROR(run.cluster.CallAdmin("limit_disk", fields).status());
  }
  return absl::OkStatus();
}

void SilenceNode(Run& run, SimulatedNode& node) {
  const uint64_t choice = run.random.DrawBelow(3);
  if (choice == 0) node.Pause();
  if (choice == 1) node.PowerOff();
  if (choice == 2) run.simulation.GetNetwork().Isolate(node.GetName());
}

}  // namespace

Status RunTimedFailure(Run& run) {
  // A full drive can take no spare, and its writes wait for space.
  if (run.config.has_small_drives) return absl::OkStatus();
  run.io_workload.Stop();
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  PETAL_RETURN_IF_ERROR(RemoveLimits(run));
  PETAL_ASSIGN_OR_RETURN(const std::set<std::string> shared_names, run.ListSharedDisks());
  const auto is_exclusive = [&](const GatewayNode&, const Disk& disk) {
    return !disk.IsReadOnly() && !shared_names.contains(disk.GetName());
  };
  run.simulation.RunFor(kQuietTime + run.random.DrawDuration(0s, 1s));

  StorageNode& node = run.faults.DrawStorageNode();
  Duration bound = kKillBound;
  if (run.random.DrawChance(0.3)) {
    RecordFault("timed kill", node.GetName());
    node.Kill();
  } else {
    RecordFault("timed silence", node.GetName());
    SilenceNode(run, node);
    bound = run.faults.ListStorageNodes().size() >= 3 ? kEarlyBypassBound : kConfirmedSilenceBound;
  }
  MetadataNode* leader = run.cluster.FindLeader();
  if (leader != nullptr && run.faults.ListMetadataNodes().size() >= 3 &&
      run.random.DrawChance(0.3)) {
    RecordFault("timed silence of the leader");
    SilenceNode(run, *leader);
    bound = std::max(kSilentLeaderBound, kSilentLeaderBound + bound - kEarlyBypassBound);
  }
  return run.CheckProgress(is_exclusive, bound);
}

}  // namespace petal
