#include "metadata/recovery/conflict_rebuilder.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/coverage.h"
#include "protocol/conversions.h"

namespace petal {

Status RebuildConflicts(GlobalState& state, const pb::DiskRecord& disk, SegmentId id,
                        std::span<const StoredReplica> replicas, const SegmentConfig& stale_config,
                        SegmentConfig& config) {
  std::vector<pb::AbsentReplica> entries;
  for (const StoreId store : state.absent_replicas.ListStores(id)) {
    const pb::AbsentReplica& entry = *state.absent_replicas.FindEntry(store, id);
    // The stale config is empty if the stores contradict the stale state.
    if (!stale_config.replicas.empty() &&
        entry.generation_end().generation() >= config.reset_generation) {
      entries.push_back(entry);
    }
    state.absent_replicas.RemoveEntry(store, id);
  }
  Generation last_generation = 0;
  for (const StoredReplica& replica : replicas) {
    last_generation = std::max(last_generation, replica.progress.last.generation);
  }
  std::vector<Version> ends;
  for (const StoredReplica& replica : replicas) {
    // An older replica may have missed a reset.
    if (replica.progress.last.generation != last_generation) continue;
    entries.insert(entries.end(), replica.absent_peers.begin(), replica.absent_peers.end());
    ends.insert(ends.end(), replica.generation_ends.begin(), replica.generation_ends.end());
  }
  for (const pb::AbsentReplica& entry : entries) ends.push_back(Decode(entry.generation_end()));

  for (const StoredReplica& replica : replicas) {
    const Version acknowledged = replica.progress.acknowledged;
    const auto end = std::ranges::find_if(ends, [&](Version version) {
      return version.generation == acknowledged.generation && version < acknowledged;
    });
    if (end == ends.end() || replica.progress.last.generation == last_generation ||
        acknowledged.generation < stale_config.reset_generation) {
      continue;
    }
    MarkCovered("recovery.conflicting_history");
    if (state.feature_level < kFeatureLevelV05) {
      return absl::FailedPreconditionError(fmt::format(
          "device {} of {} holds acknowledged writes of disk {:?} without which its other devices "
          "have continued; run that server without the device, which keeps its data, and pass "
          "--accept-data-loss",
          state.stores.at(replica.store).record.label(), state.GetServerOf(replica.store).name(),
          disk.name()));
    }
    const bool is_given_up = std::ranges::any_of(entries, [&](const pb::AbsentReplica& entry) {
      return entry.state() == pb::AbsentReplica::GIVEN_UP && entry.store() == replica.store &&
             entry.generation_end().generation() == acknowledged.generation;
    });
    state.absent_replicas.PutEntry(MakeAbsentReplica(
        replica.store, id, *end,
        is_given_up ? pb::AbsentReplica::GIVEN_UP : pb::AbsentReplica::CONFLICTING));
    std::ranges::find(config.replicas, replica.store, &ReplicaEntry::store)->state =
        ReplicaState::kOffline;
    // A reset would have erased `end`, so a later `disk recover` concerned other segments.
    config.reset_generation = std::min(config.reset_generation, acknowledged.generation);
  }
  return absl::OkStatus();
}

}  // namespace petal
