#include "simulation/cluster/metadata_recovery.h"
#include "simulation/seeded_run/episodes.h"

namespace petal {

// The metadata majority is destroyed among other faults, and one member recovers the cluster.
Status RunMetadataDisaster(Run& run) {
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  const std::vector<MetadataNode*> nodes = run.faults.ListMetadataNodes();
  MetadataNode& survivor = *run.random.DrawElement(nodes);
  const MetadataNode::Image old_image = survivor.SaveImage();
  run.StartLoad();
  run.RunRandomFaults(run.random.DrawBelow(8));
  // An administrative change that has reached no store would be lost with the majority.
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  for (uint64_t count = run.random.DrawBetween(1, 12); count > 0; --count) {
    run.io_workload.StartBursts();
    run.faults.InjectOrEndFault(/*may_crash=*/true);
    run.RunForRandomDuration();
  }

  RecordFault("loss of the metadata majority", survivor.GetName());
  for (MetadataNode* node : nodes) {
    node->Kill();
    if (node != &survivor) node->Wipe();
  }
  const MetadataNode::Image image =
      run.random.DrawOneOf({survivor.SaveImage(), old_image, MetadataNode::Image()});
  run.RunForRandomDuration();
  if (run.random.DrawChance(0.5)) {
    for (StorageNode* node : run.faults.ListStorageNodes()) node->PowerOff();
  }
  run.faults.Heal();
  for (MetadataNode* node : nodes) node->Kill();
  survivor.RestoreImage(image);
  // The stores that are missing from an old image are those of removed servers and wiped drives.
  PETAL_RETURN_IF_ERROR(
      RunMetadataRecovery(run.cluster, survivor, {.timeout = 1min, .accepts_data_loss = true}));
  run.faults.Heal();
  // A gateway without disks may be unknown until it has reconnected.
  run.simulation.RunFor(5s);
  return run.CompareCopies();
}

}  // namespace petal
