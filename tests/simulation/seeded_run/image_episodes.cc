#include "simulation/seeded_run/episodes.h"

namespace petal {
namespace {

using StorageImages = std::vector<std::pair<StorageNode*, StorageNode::Image>>;

// Writes after the images are saved. The metadata servers stop first, so they record no counter
// that would reveal an image, and every write set stays as it is in the healthy cluster.
StatusOr<StorageImages> SaveUnrecordedImages(Run& run, const std::vector<StorageNode*>& nodes) {
  run.io_workload.Stop();
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  for (MetadataNode* node : run.faults.ListMetadataNodes()) node->Kill();
  run.io_workload.StartDenseWrites();
  run.simulation.RunFor(run.random.DrawDuration(0ms, 3ms));
  StorageImages images;
  for (StorageNode* node : nodes) images.emplace_back(node, node->SaveImage());
  run.simulation.RunFor(run.random.DrawDuration(0ms, run.random.DrawOneOf({2ms, 50ms})));
  return images;
}

// The servers with `images` start before the other storage servers.
void RestartFromImages(Run& run, const StorageImages& images) {
  for (const auto& [node, image] : images) {
    node->RestoreImage(image);
    node->Start();
  }
  for (MetadataNode* node : run.faults.ListMetadataNodes()) node->Start();
  for (GatewayNode& node : run.cluster.GetGatewayNodes()) node.Start();
  run.simulation.RunFor(8s);
  run.io_workload.StartBursts();
  run.RunForRandomDuration();
}

// A sole metadata server awaits even an expelled server after a power loss; see
// ExpelledWitnessTest.
Status RemoveLostServers(Run& run) {
  if (run.faults.ListMetadataNodes().size() != 1 ||
      run.faults.ListStorageNodes().size() == run.cluster.GetStorageNodes().size()) {
    return absl::OkStatus();
  }
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse listing, run.cluster.CallAdmin("list_servers"));
  for (const pb::ServerInfo& server : listing.servers()) {
    if (std::ranges::count(run.faults.ListStorageNodes(), server.name(), &StorageNode::GetName) !=
        0)
      continue;
    RecordFault("removal of a lost server", server.name());
    PETAL_RETURN_IF_ERROR(
        run.cluster.CallAdmin("remove_server", "name: '" + server.name() + "'").status());
  }
  return absl::OkStatus();
}

}  // namespace

// P6 without any witness: one old image beside intact members.
Status RunImageAfterPowerLoss(Run& run) {
  PETAL_RETURN_IF_ERROR(RemoveLostServers(run));
  StorageNode& node = run.faults.DrawStorageNode();
  PETAL_ASSIGN_OR_RETURN(const StorageImages images, SaveUnrecordedImages(run, {&node}));
  RecordFault("old image after a power loss of all nodes", node.GetName());
  for (SimulatedNode* each : run.faults.ListNodes()) each->PowerOff();
  run.allows_trust = false;
  RestartFromImages(run, images);
  PETAL_RETURN_IF_ERROR(run.CompareCopies());
  run.allows_trust = true;
  return absl::OkStatus();
}

// Every server returns from an image. The only witness is the memory of the servers' machines, or
// that of the gateways' machines.
Status RunImagesOfAllServers(Run& run) {
  PETAL_ASSIGN_OR_RETURN(const StorageImages images,
                         SaveUnrecordedImages(run, run.faults.ListStorageNodes()));
  const bool reboots_gateways = run.random.DrawChance(0.5);
  RecordFault("old images of all storage servers");
  for (StorageNode* node : run.faults.ListStorageNodes())
    reboots_gateways ? node->Kill() : node->PowerOff();
  for (GatewayNode& node : run.cluster.GetGatewayNodes())
    reboots_gateways ? node.PowerOff() : node.Kill();
  RestartFromImages(run, images);
  return absl::OkStatus();
}

}  // namespace petal
