#include "base/coverage.h"
#include "simulation/seeded_run/episodes.h"

namespace petal {
namespace {

// Corrupts blocks of one drive of `node`, or makes it fail or misbehave from now on. It
// corrupts no block whose content satisfies `is_excluded`.
void DamageDrive(Random& random, StorageNode& node, bool only_corrupts = false,
                 const std::function<bool(ByteSpan)>& is_excluded = nullptr) {
  node.MarkDamaged();
  SimulatedDrive& drive = *random.DrawElement(node.GetDrives());
  DriveOptions& options = drive.GetOptions();
  const auto set_probability = [&](const char* name, double& probability) {
    RecordFault(name, node.GetName());
    probability = random.DrawOneOf({0.02, 0.2, 1.0});
  };
  const uint64_t kind = random.DrawBetween(only_corrupts ? 5 : 0, 7);
  if (kind == 0) return set_probability("lost writes", options.lost_write_probability);
  if (kind == 1)
    return set_probability("misdirected writes", options.misdirected_write_probability);
  if (kind == 2) return set_probability("write errors", options.write_error_probability);
  if (kind == 3) return set_probability("flush errors", options.flush_error_probability);
  if (kind == 4) return set_probability("read errors", options.read_error_probability);
  const bool is_unreadable = kind == 5;
  RecordFault(is_unreadable ? "unreadable blocks" : "bit rot", node.GetName());
  const double block_probability = random.DrawOneOf({0.01, 0.1, 0.5});
  for (const auto& entry : drive.CopyImage()) {
    if (!random.DrawChance(block_probability)) continue;
    const uint64_t offset = entry.first * kBlockSize + random.DrawBelow(kBlockSize);
    const uint64_t bit_index = is_unreadable ? 0 : random.DrawBelow(8);
    if (is_excluded && is_excluded(*entry.second)) {
      MarkCovered("simulator.damage_skips_pending_write");
    } else if (is_unreadable) {
      drive.MakeUnreadable(offset);
    } else {
      drive.FlipBit(offset, bit_index);
    }
  }
}

// Restarts `node` from `image` or from empty storage.
template <typename Node>
void RollBack(Run& run, Node& node, const typename Node::Image& image, const std::string& role) {
  run.faults.Crash(node);
  if (run.random.DrawChance(0.4)) {
    RecordFault("wiped " + role, node.GetName());
    node.Wipe();
  } else {
    RecordFault("old image of " + role, node.GetName());
    node.RestoreImage(image);
  }
  if (run.random.DrawChance(0.5)) run.RunForRandomDuration();
  node.Start();
}

// P6: rolls `node` back to an image from the same boot, or from before other faults.
template <typename Node>
Status RunRollback(Run& run, Node& node, const std::string& role) {
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  run.StartLoad();
  const typename Node::Image image = node.SaveImage();
  if (run.random.DrawChance(0.5)) {
    run.RunRandomFaults(run.random.DrawBelow(8));
    PETAL_RETURN_IF_ERROR(run.Stabilize());
    run.StartLoad();
  }
  run.RunForRandomDuration();
  RollBack(run, node, image, role);
  PETAL_RETURN_IF_ERROR(run.CheckProgress());
  return run.Stabilize();
}

}  // namespace

Status RunStorageRollback(Run& run) {
  return RunRollback(run, run.faults.DrawStorageNode(), "storage server");
}

Status RunMetadataRollback(Run& run) {
  const std::vector<MetadataNode*> nodes = run.faults.ListMetadataNodes();
  if (nodes.size() < 3) return absl::OkStatus();
  return RunRollback(run, *run.random.DrawElement(nodes), "metadata server");
}

// Health does not show damage that no read has found, so the episode ends with new drives.
Status RunDriveDamage(Run& run) {
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  StorageNode& node = run.faults.DrawStorageNode();
  run.StartLoad();
  DamageDrive(run.random, node);
  run.RunForRandomDuration();
  if (run.random.DrawChance(0.4)) {
    run.faults.Crash(node);
    node.Start();
    run.RunForRandomDuration();
  }
  PETAL_RETURN_IF_ERROR(run.CheckProgress());
  PETAL_RETURN_IF_ERROR(run.ReadEverything());
  node.Kill();
  node.Wipe();
  return run.Stabilize();
}

// No block is lost if its only intact copy is away, even while the segment is re-mirrored.
Status RunDamageBesideAbsence(Run& run) {
  const Duration expulsion_timeout = run.config.cluster.cluster.timing.expulsion_timeout;
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  std::vector<StorageNode*> nodes = run.faults.ListStorageNodes();
  StorageNode& damaged_node = *run.random.DrawElement(nodes);
  std::erase(nodes, &damaged_node);
  StorageNode& absent_node = *run.random.DrawElement(nodes);
  // Without a spare, a write in flight may never get a second copy.
  const auto may_be_only_copy = [&](ByteSpan block) {
    return run.faults.ListStorageNodes().size() == 2 &&
           std::ranges::any_of(run.cluster.GetGatewayNodes(), [&](const GatewayNode& gateway) {
             return gateway.MatchesPendingWrite(block);
           });
  };
  DamageDrive(run.random, damaged_node, /*only_corrupts=*/true, may_be_only_copy);
  run.faults.Crash(absent_node);
  run.io_workload.StartBursts();
  run.simulation.RunFor(std::min<Duration>(expulsion_timeout, 30s) + 3s);
  absent_node.Start();
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  PETAL_RETURN_IF_ERROR(run.ReadEverything());
  damaged_node.Kill();
  damaged_node.Wipe();
  return run.Stabilize();
}

// P7: writes that one server missed survive the destruction of any other server.
Status RunSurvivorLoss(Run& run) {
  std::vector<StorageNode*> nodes = run.faults.ListStorageNodes();
  if (nodes.size() < 3 || run.config.has_small_drives ||
      run.config.cluster.cluster.timing.expulsion_timeout < 10min) {
    return absl::OkStatus();
  }
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  StorageNode& absent_node = *run.random.DrawElement(nodes);
  std::erase(nodes, &absent_node);
  StorageNode& survivor = *run.random.DrawElement(nodes);
  run.io_workload.StartBursts();
  run.faults.Crash(absent_node);
  PETAL_RETURN_IF_ERROR(run.CheckRedundantProgress());
  run.RunForRandomDuration();
  RecordFault("loss of the survivor", survivor.GetName());
  run.faults.Crash(survivor);
  survivor.Wipe();
  run.RunForRandomDuration();
  absent_node.Start();
  PETAL_RETURN_IF_ERROR(run.ReadEverything());
  return run.Stabilize();
}

// The images are from earlier boots. One from the same boot, restored while every witness is down,
// cannot be told from a power loss.
Status RunOverlappingRollbacks(Run& run) {
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  std::vector<std::pair<StorageNode*, StorageNode::Image>> images;
  for (StorageNode* node : run.faults.ListStorageNodes()) {
    images.emplace_back(node, node->SaveImage());
    node->Kill();
  }
  run.simulation.RunFor(1s);
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  run.cluster.GetHistory().AllowError(StatusCode::kDataLoss);
  for (uint64_t count = run.random.DrawBetween(2, 4); count > 0; --count) {
    run.RunRandomFaults(run.random.DrawBetween(1, 6));
    const auto& [node, image] = run.random.DrawElement(images);
    RollBack(run, *node, image, "storage server, overlapping");
  }
  return absl::OkStatus();
}

// Processes restart only while no drive loses writes: one that drops its last writes and then
// restarts cannot be told from one that lost power.
Status RunOverlappingDriveDamage(Run& run) {
  PETAL_RETURN_IF_ERROR(run.Stabilize());
  run.cluster.GetHistory().AllowError(StatusCode::kDataLoss);
  bool may_crash = true;
  for (uint64_t count = run.random.DrawBetween(2, 4); count > 0; --count) {
    StorageNode& node = run.faults.DrawStorageNode();
    DamageDrive(run.random, node);
    for (SimulatedDrive* drive : node.GetDrives()) {
      const DriveOptions& options = drive->GetOptions();
      if (options.lost_write_probability > 0 || options.misdirected_write_probability > 0)
        may_crash = false;
    }
    run.RunRandomFaults(run.random.DrawBetween(1, 6), may_crash);
  }
  return absl::OkStatus();
}

}  // namespace petal
