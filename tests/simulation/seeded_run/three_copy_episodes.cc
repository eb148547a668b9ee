#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "protocol/copy_count.h"
#include "simulation/seeded_run/episodes.h"

namespace petal {
namespace {

// The promised stall after a start of the whole cluster.
constexpr Duration kColdStartBound = 15s;

// Returns when every disk has three current copies. Until the next episode, no disk has two.
Status ConvertEveryDisk(Run& run) {
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  run.admin_workload.SetThreeCopyProbability(1);
  PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse listing, run.cluster.CallAdmin("list_disks"));
  for (const pb::DiskInfo& disk : listing.disks()) {
    const std::string fields = fmt::format("name: '{}' copy_count: 3", disk.name());
    PETAL_RETURN_IF_ERROR(run.cluster.CallAdmin("set_disk", fields).status());
  }
  run.RunRandomFaults(run.random.DrawBelow(4));
  return run.Stabilize();
}

// Returns two servers, or with three racks sometimes a rack and one more server.
StatusOr<std::vector<StorageNode*>> DrawLostServers(Run& run) {
  PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse listing, run.cluster.CallAdmin("list_servers"));
  std::vector<StorageNode*> nodes = run.faults.ListStorageNodes();
  std::map<std::string, std::vector<StorageNode*>> racks;
  for (const pb::ServerInfo& server : listing.servers()) {
    const auto node = std::ranges::find(nodes, server.name(), &StorageNode::GetName);
    if (node != nodes.end()) racks[server.rack()].push_back(*node);
  }
  std::vector<StorageNode*> lost = {run.random.DrawElement(nodes)};
  if (racks.size() >= kMaxCopyCount && run.random.DrawChance(0.7)) {
    lost = std::next(racks.begin(), run.random.DrawBelow(racks.size()))->second;
    RecordFault("loss of a rack and a server");
  }
  for (const StorageNode* node : lost) std::erase(nodes, node);
  lost.push_back(run.random.DrawElement(nodes));
  return lost;
}

bool SuitsThreeCopies(const Run& run) {
  return run.config.three_copy_probability > 0 && !run.config.has_small_drives;
}

}  // namespace

Status RunDoubleLoss(Run& run) {
  if (!SuitsThreeCopies(run)) return absl::OkStatus();
  PETAL_RETURN_IF_ERROR(ConvertEveryDisk(run));
  PETAL_ASSIGN_OR_RETURN(const std::vector<StorageNode*> lost, DrawLostServers(run));
  std::map<const StorageNode*, StorageNode::Image> images;
  for (StorageNode* node : lost) {
    if (run.random.DrawChance(0.4)) images[node] = node->SaveImage();
  }
  run.cluster.GetDurabilityChecker().SetRequiredCopyCount(kMaxCopyCount);
  PETAL_RETURN_IF_ERROR(run.CheckProgress());
  run.cluster.GetDurabilityChecker().SetRequiredCopyCount(1);

  const bool has_two_survivors = run.faults.ListStorageNodes().size() >= lost.size() + 2;
  if (run.cluster.GetStorageNodes().size() < Run::kMaxStorageCount && run.random.DrawChance(0.3)) {
    RecordFault("added server", run.cluster.AddStorageNode().GetName());
    run.cluster.WaitForMark("metadata.move_slots", 3s).IgnoreError();
  }
  run.StartLoad();
  if (run.random.DrawChance(0.5)) run.RunForRandomDuration();
  const bool follows_repair = run.random.DrawChance(0.4);
  for (StorageNode* node : lost) {
    if (follows_repair && node == lost.back()) {
      run.faults.Heal();
      run.cluster.WaitForMark("repair.fetch", 3s).IgnoreError();
      run.io_workload.StartDenseWrites();
    }
    RecordFault("overlapping loss of a server", node->GetName());
    run.faults.Crash(*node);
    images.contains(node) ? node->RestoreImage(images.at(node)) : node->Wipe();
  }
  PETAL_RETURN_IF_ERROR(has_two_survivors ? run.CheckRedundantProgress() : run.CheckProgress());
  if (run.random.DrawChance(0.5)) PETAL_RETURN_IF_ERROR(run.ReadEverything());
  run.RunRandomFaults(run.random.DrawBelow(6));
  return run.CompareCopies();
}

Status RunPowerLossWithoutOneServer(Run& run) {
  // A sole metadata server may start from an old image, which only the lost server could show.
  if (!SuitsThreeCopies(run) || run.faults.ListMetadataNodes().size() < 3) return absl::OkStatus();
  PETAL_RETURN_IF_ERROR(ConvertEveryDisk(run));
  run.io_workload.StartDenseWrites();
  run.simulation.RunFor(run.random.DrawDuration(0ms, 10ms));
  run.io_workload.Stop();
  StorageNode& lost = run.faults.DrawStorageNode();
  RecordFault("power loss from which a server does not return", lost.GetName());
  for (SimulatedNode* node : run.faults.ListNodes()) node->PowerOff();
  lost.Wipe();
  for (SimulatedNode* node : run.faults.ListNodes()) {
    if (node != &lost) node->Start();
  }
  const auto are_gateways_ready = [&] {
    return std::ranges::all_of(run.cluster.GetGatewayNodes(), &GatewayNode::IsReady);
  };
  if (!run.simulation.RunUntil(are_gateways_ready, kColdStartBound)) {
    return absl::DeadlineExceededError("a gateway is not ready after the power loss");
  }
  PETAL_RETURN_IF_ERROR(
      run.CheckProgress([](const GatewayNode&, const Disk&) { return true; }, kColdStartBound));
  PETAL_RETURN_IF_ERROR(run.ReadEverything());
  return run.CompareCopies();
}

}  // namespace petal
