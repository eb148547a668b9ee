#include "metadata/recovery/clone_rebuilder.h"

#include <fmt/format.h>

#include <set>
#include <vector>

#include "base/coverage.h"
#include "metadata/commands/clone_commands.h"

namespace petal {

void PinParentSnapshots(DiskEvidenceMap& disks) {
  std::set<std::pair<DiskId, Layer>> snapshots;
  for (const auto& [id, clone] : disks) {
    const pb::ParentLink& link = clone.record.parent();
    if (!clone.is_deleted && disks.contains(link.disk()))
      snapshots.emplace(link.disk(), link.layer());
  }
  for (const auto& [id, layer] : snapshots) {
    DiskEvidence& parent = disks.at(id);
    for (pb::SnapshotRecord& snapshot : *parent.record.mutable_snapshots()) {
      if (snapshot.layer() == layer) snapshot.set_is_pending(false);
    }
    if (layer < parent.layers.head) continue;
    parent.layers.snapshots.push_back(layer);
    parent.layers.head = layer + 1;
  }
}

void RebuildParentLinks(GlobalState& state) {
  std::set<DiskId, std::greater<>> ids;
  for (const auto& [id, disk] : state.disks) ids.insert(id);
  // A clone has a higher identifier than its parent.
  for (const DiskId id : ids) {
    for (int index = 0; index < state.disks.at(id).record.snapshots_size(); ++index) {
      state.UpdateCloneGateways(id, state.disks.at(id).record.snapshots(index).layer());
    }
    const DiskState& disk = state.disks.at(id);
    if (!disk.record.has_parent()) continue;
    pb::DiskRecord record = disk.record;
    if (record.flatten().next_block() == record.parent().block_count()) {
      // The former group may have unlinked it.
      MarkCovered("recovery.parent_unlinked");
      record.clear_parent();
      record.clear_flatten();
    } else if (HasLostParent(state, disk)) {
      record.mutable_parent()->clear_disk();
      state.AddEvent(
          fmt::format("the parent of disk {0} is lost; `petal disk recover {0} --accept-data-loss` "
                      "replaces its data by zeros",
                      record.name()));
    }
    // The remaining replicas may lack what it has copied.
    if (record.has_flatten()) record.mutable_flatten()->clear_next_block();
    state.PutDisk(std::move(record));
  }
}

}  // namespace petal
