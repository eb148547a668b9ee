#include <fmt/format.h>

#include "simulation/cluster/metadata_recovery.h"
#include "simulation/seeded_run/episodes.h"

namespace petal {
namespace {

bool IsNamedAsUnavailable(const std::vector<std::string>& warnings, const std::string& disk_name) {
  return std::ranges::any_of(warnings, [&](const std::string& warning) {
    return warning.find(disk_name, warning.find("these unavailable disks")) != std::string::npos;
  });
}

// Follows the procedure that `metadata recover` prints. The checkers allow it to lose no write.
Status RecoverUnavailableDisks(Run& run, const std::vector<std::string>& warnings) {
  run.io_workload.Stop();
  run.simulation.RunFor(20s);
  PETAL_ASSIGN_OR_RETURN(const pb::AdminResponse listing, run.cluster.CallAdmin("list_disks"));
  std::vector<std::string> names;
  bool has_timed_out = false;
  for (const pb::DiskInfo& disk : listing.disks()) {
    // The clones of an unavailable disk must be detached too.
    const bool is_named = IsNamedAsUnavailable(warnings, disk.name());
    if (disk.health() != "unavailable" || (!is_named && disk.parent().empty())) continue;
    if (is_named) names.push_back(disk.name());
    for (const pb::SnapshotInfo& snapshot : disk.snapshots()) {
      PETAL_RETURN_IF_ERROR(
          run.DetachExport(disk.name() + "@" + snapshot.name(), snapshot.attachments()));
    }
    // detach_disk times out if it cannot fence a former owner. recover_disk fails unless it has
    // removed the attachment.
    for (const std::string& gateway : disk.attachments()) {
      Status status =
          run.cluster.CallAdmin("detach_disk", FormatAttachmentFields(disk.name(), gateway))
              .status();
      if (!status.ok() && !absl::IsDeadlineExceeded(status)) return status;
      has_timed_out |= !status.ok();
    }
  }
  for (const std::string& name : names) {
    // The network has healed, so every gateway process that runs is connected.
    PETAL_RETURN_IF_ERROR(
        run.cluster
            .CallAdmin(
                "recover_disk",
                fmt::format("name: '{}' includes_clones: true is_gateway_stopped: true", name))
            .status());
  }
  // Its retries must end before the next attachment.
  if (has_timed_out) run.simulation.RunFor(5s);
  return run.AttachEverything();
}

}  // namespace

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
  std::vector<std::string> warnings;
  // The stores that are missing from an old image are those of removed servers and wiped drives.
  PETAL_RETURN_IF_ERROR(RunMetadataRecovery(
      run.cluster, survivor, {.timeout = 1min, .accepts_data_loss = true}, &warnings));
  run.faults.Heal();
  // A gateway without disks may be unknown until it has reconnected.
  run.simulation.RunFor(5s);
  // Nothing shows that a missing server, even an expelled one, has not returned and written alone.
  const bool has_missing_server =
      run.faults.ListStorageNodes().size() < run.cluster.GetStorageNodes().size();
  if (has_missing_server && IsNamedAsUnavailable(warnings, /*disk_name=*/"")) {
    PETAL_RETURN_IF_ERROR(RecoverUnavailableDisks(run, warnings));
  }
  return run.CompareCopies();
}

}  // namespace petal
