#include "metadata/commands/snapshot_group_commands.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "metadata/commands/disk_commands.h"

namespace petal {
namespace {

constexpr int kMaxGroupSize = 64;

pb::SnapshotRecord& GetLastSnapshot(pb::DiskRecord& record) {
  return *record.mutable_snapshots()->rbegin();
}

// Stores the records of a group, after any step that all of them are ready for.
Mutation AdvanceGroup(std::vector<pb::DiskRecord> records) {
  pb::GroupCutPhase lowest_phase = pb::GROUP_CUT_COMMITTED;
  for (pb::DiskRecord& record : records)
    lowest_phase = std::min(lowest_phase, GetLastSnapshot(record).group_cut_phase());
  for (pb::DiskRecord& record : records) {
    pb::SnapshotRecord& snapshot = GetLastSnapshot(record);
    if (lowest_phase == pb::GROUP_CUT_COMMITTED) {
      snapshot.set_is_pending(false);
      snapshot.clear_group_disks();
      snapshot.clear_group_cut_phase();
    } else if (lowest_phase == pb::GROUP_CUT_HELD && snapshot.group_cut_phase() == lowest_phase) {
      snapshot.set_group_cut_phase(pb::GROUP_CUT_ALL_HELD);
    }
  }
  return [records = std::move(records)](GlobalState& target) {
    for (const pb::DiskRecord& record : records) {
      const DiskState& disk = target.disks.at(record.id());
      if (disk.record.head_layer() != record.head_layer() ||
          disk.GetGroupCutPhase() != record.snapshots().rbegin()->group_cut_phase()) {
        target.PutDisk(record);
      }
    }
  };
}

}  // namespace

StatusOr<Mutation> PrepareCreateSnapshotGroup(const GlobalState& state,
                                              const pb::AdminRequest::CreateSnapshotGroup& request,
                                              uint64_t idempotency_key) {
  PETAL_RETURN_IF_ERROR(
      RequireFeatureLevel(state, kFeatureLevelV06, "a snapshot of several disks"));
  if (request.members().empty() || request.members_size() > kMaxGroupSize) {
    return absl::InvalidArgumentError(
        fmt::format("one command takes snapshots of 1 to {} disks", kMaxGroupSize));
  }
  std::set<DiskId> ids;
  std::vector<pb::DiskRecord> records;
  for (const pb::AdminRequest::CreateSnapshot& member : request.members()) {
    PETAL_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(state, member.disk()));
    const pb::SnapshotRecord* existing = disk->FindSnapshot(member.snapshot());
    if (existing != nullptr && existing->idempotency_key() == idempotency_key) return Mutation();
    if (!ids.insert(disk->record.id()).second) {
      return absl::InvalidArgumentError(fmt::format("disk \"{}\" is named twice", member.disk()));
    }
    PETAL_ASSIGN_OR_RETURN(records.emplace_back(),
                           AddSnapshot(state, *disk, member.snapshot(), idempotency_key));
  }
  for (pb::DiskRecord& record : records) {
    pb::SnapshotRecord& snapshot = GetLastSnapshot(record);
    snapshot.set_is_pending(true);
    snapshot.mutable_group_disks()->Assign(ids.begin(), ids.end());
    snapshot.set_group_cut_phase(record.owner().empty() ? pb::GROUP_CUT_COMMITTED
                                                        : pb::GROUP_CUT_REQUESTED);
  }
  return AdvanceGroup(std::move(records));
}

Mutation PrepareCutStep(const GlobalState& state, const DiskState& disk,
                        pb::OwnerRequest::Action action) {
  pb::DiskRecord record = disk.record;
  const pb::GroupCutPhase phase = disk.GetGroupCutPhase();
  const bool commits = action == pb::OwnerRequest::COMMIT_SNAPSHOT;
  if (action == pb::OwnerRequest::ABORT_SNAPSHOT) {
    record.mutable_snapshots()->RemoveLast();
    return ReplaceDisk(std::move(record));
  }
  if (commits && phase == pb::GROUP_CUT_NONE) {
    GetLastSnapshot(record).set_is_pending(false);
    return ReplaceDisk(std::move(record));
  }
  if (phase != (commits ? pb::GROUP_CUT_ALL_HELD : pb::GROUP_CUT_REQUESTED)) return {};
  GetLastSnapshot(record).set_group_cut_phase(commits ? pb::GROUP_CUT_COMMITTED
                                                      : pb::GROUP_CUT_HELD);
  std::vector<pb::DiskRecord> records;
  for (const DiskId id : GetLastSnapshot(record).group_disks())
    records.push_back(id == record.id() ? record : state.disks.at(id).record);
  return AdvanceGroup(std::move(records));
}

}  // namespace petal
