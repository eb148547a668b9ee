#include "metadata/commands/conflict_commands.h"

#include <fmt/format.h>

#include "protocol/conversions.h"

namespace petal {

bool IsNewConflict(const GlobalState& state, StoreId store, const pb::SegmentWatermark& conflict) {
  const SegmentId id = Decode(conflict.segment());
  const SegmentRecord* segment = state.FindSegment(id);
  if (segment == nullptr || conflict.version().generation() < segment->config.reset_generation) {
    return false;
  }
  const ReplicaEntry* replica = segment->config.FindReplica(store);
  const pb::AbsentReplica* entry = state.absent_replicas.FindEntry(store, id);
  return (replica == nullptr || !replica->IsCurrent()) &&
         (entry == nullptr || entry->state() == pb::AbsentReplica::UNCHECKED ||
          entry->generation_end().generation() != conflict.version().generation());
}

Mutation PrepareReplicaCheck(const GlobalState& state, const pb::Command::ReplicaCheck& command) {
  const StoreId store = command.store();
  if (!state.stores.contains(store)) return {};
  std::vector<SegmentId> deleted_segments = state.absent_replicas.ListSegments(store);
  std::erase_if(deleted_segments, [&](SegmentId id) {
    return command.applied_epoch() < state.stores.at(store).removal_epoch ||
           state.stores.at(store).segments.contains(id) || state.HasConflict(store, id);
  });
  std::vector<pb::AbsentReplica> conflicts;
  for (const pb::SegmentWatermark& conflict : command.conflicts()) {
    if (!IsNewConflict(state, store, conflict)) continue;
    const Version acknowledged = Decode(conflict.version());
    conflicts.push_back(MakeAbsentReplica(store, Decode(conflict.segment()),
                                          {acknowledged.generation, acknowledged.sequence - 1},
                                          pb::AbsentReplica::CONFLICTING));
  }
  if (deleted_segments.empty() && conflicts.empty()) return {};
  return [=](GlobalState& target) {
    for (const SegmentId id : deleted_segments) target.absent_replicas.RemoveEntry(store, id);
    for (const pb::AbsentReplica& entry : conflicts) target.absent_replicas.PutEntry(entry);
  };
}

StatusOr<Mutation> PrepareGiveUpConflicts(const GlobalState& state, const std::string& disk_name) {
  PETAL_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(state, disk_name));
  return Mutation([id = disk->record.id(), disk_name](GlobalState& target) {
    target.absent_replicas.GiveUpConflicts(id);
    // The stores keep the entries with their copies of the record.
    target.PutDisk(target.disks.at(id).record);
    target.AddEvent(fmt::format("an operator gave up the writes that disk {} lacks", disk_name));
  });
}

}  // namespace petal
