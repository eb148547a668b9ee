#include "metadata/recovery/config_rebuilder.h"

#include <algorithm>

#include "base/coverage.h"
#include "protocol/conversions.h"

namespace petal {
namespace {

// Returns whether the stale config shows that only missing or rolled-back stores had every write.
bool HasLostWriteSet(const SegmentConfig& stale_config, const std::vector<StoredReplica>& replicas,
                     const StoreEvidence& stores) {
  const bool is_outdated = std::ranges::any_of(replicas, [&](const StoredReplica& replica) {
    return replica.progress.join_epoch > stale_config.epoch;
  });
  if (is_outdated || !stale_config.has_owner) return false;
  const auto is_trusted = [&](const ReplicaEntry& entry) {
    const auto trusted_since = stores.trusted_since.find(entry.store);
    return trusted_since != stores.trusted_since.end() &&
           entry.incarnation >= trusted_since->second;
  };
  return std::ranges::none_of(stale_config.replicas, [&](const ReplicaEntry& entry) {
    if (!entry.IsInWriteSet() || !is_trusted(entry)) return false;
    const auto has_joined = [&](const StoredReplica& replica) {
      return replica.store == entry.store && replica.progress.join_epoch == entry.join_epoch;
    };
    const auto is_joint_witness = [&](const ReplicaEntry& bypassed) {
      return bypassed.IsReplacedBy(entry) && is_trusted(bypassed);
    };
    return entry.IsCurrent() || std::ranges::any_of(replicas, has_joined) ||
           std::ranges::any_of(stale_config.replicas, is_joint_witness);
  });
}

const SegmentConfig& FindLastConfig(const SegmentConfig& stale_config,
                                    const std::vector<StoredReplica>& replicas) {
  const SegmentConfig* last_config = &stale_config;
  for (const StoredReplica& replica : replicas) {
    if (replica.config && replica.config->epoch > last_config->epoch)
      last_config = &*replica.config;
  }
  return *last_config;
}

// Returns whether `replica` alone has the newest writes, and another one has all that it lacks, as
// after a merge that has lost its spare.
bool NeedsOlderReplica(const StoredReplica& replica, const std::vector<StoredReplica>& replicas) {
  const ReplicaProgress& progress = replica.progress;
  const auto is_older = [&](const StoredReplica& other) {
    return &other == &replica || other.progress.last < progress.last;
  };
  const auto can_sync = [&](const StoredReplica& other) {
    return &other != &replica &&
           other.progress.CanSync(progress.run_start, progress.last.generation);
  };
  return !progress.IsComplete() && progress.GetCompleteVersion() != Version() &&
         std::ranges::all_of(replicas, is_older) && std::ranges::any_of(replicas, can_sync);
}

// A missing store can become current without leaving a trace on the others, but not without the
// owner. Returns whether that still runs, and its whole write set and its last write are present.
bool IsConfirmedByOwner(const pb::DiskRecord& disk, uint32_t index, Version last,
                        const StoreEvidence& stores) {
  const auto report = stores.owner_reports.find({disk.id(), index});
  if (report == stores.owner_reports.end()) return false;
  const Version watermark = Decode(report->second.watermark());
  const auto is_present = [&](StoreId store) { return stores.trusted_since.contains(store); };
  return watermark.generation == std::max(disk.generation(), last.generation) &&
         watermark <= last && std::ranges::all_of(report->second.write_set(), is_present);
}

// Returns whether `replica` was in the write set of every write that any of `replicas` has
// received, so that those it lacks were never acknowledged.
bool IsInLastWriteSet(const StoredReplica& replica, const SegmentConfig& stale_config,
                      const std::vector<StoredReplica>& replicas) {
  if (!replica.config || !replica.progress.IsComplete()) return false;
  for (const StoredReplica& other : replicas) {
    if (other.progress.acknowledged > replica.progress.last) return false;
    if (!other.config && other.progress.last > replica.progress.last) return false;
  }
  const ReplicaEntry* entry = FindLastConfig(stale_config, replicas).FindReplica(replica.store);
  return entry != nullptr && entry->state == ReplicaState::kCurrent &&
         entry->incarnation >= replica.incarnation;
}

}  // namespace

// No acknowledged write is above the highest position on any store. The replicas at that position
// become a write set that has restarted, so an ordinary seal requires it of the next config.
SegmentConfig RebuildConfig(const SegmentConfig& stale_config, const pb::DiskRecord& disk,
                            uint32_t index, const std::vector<StoredReplica>& replicas,
                            bool is_lost, const StoreEvidence& stores) {
  const ReplicaProgress& newest =
      std::ranges::max_element(replicas, {}, [](const StoredReplica& replica) {
        return std::pair(replica.progress.last, replica.progress.acknowledged);
      })->progress;
  const Version highest = std::max(stale_config.GetStartVersion(), newest.last);
  const bool is_generation_known =
      !stale_config.replicas.empty() && highest.generation == stale_config.generation;
  SegmentConfig config{.epoch = stores.fence_epoch + 1,
                       .generation = highest.generation,
                       .reset_generation = stale_config.reset_generation,
                       .has_owner = true};
  // With an unknown base, no replica of an earlier generation may enter this one.
  config.base = is_generation_known ? stale_config.base : config.GetStartVersion();
  const bool may_lack_writes =
      is_lost || (is_generation_known && HasLostWriteSet(stale_config, replicas, stores)) ||
      (!stores.IsComplete() && stores.may_lack_data &&
       !IsConfirmedByOwner(disk, index, newest.last, stores));
  if (may_lack_writes) MarkCovered("recovery.doubtful_segment");
  // No seal trusts an incarnation below the fence, so the segment then needs `disk recover`.
  // MayLackGeneration in witness_rules.cc relies on the difference of 1.
  const Epoch incarnation = stores.fence_epoch - (may_lack_writes ? 1 : 0);
  for (const StoredReplica& replica : replicas) {
    const ReplicaProgress& progress = replica.progress;
    const bool is_latest =
        progress.last == newest.last || (newest.last < highest && progress.last >= config.base) ||
        (stores.IsComplete() && IsInLastWriteSet(replica, stale_config, replicas));
    config.replicas.push_back(
        {replica.store, is_latest ? ReplicaState::kCurrent : ReplicaState::kOffline, incarnation});
    if (!stores.IsComplete() && NeedsOlderReplica(replica, replicas)) {
      config.replicas.back() = {replica.store, ReplicaState::kMerging, incarnation,
                                stores.fence_epoch};
    }
    // An older replica may hold a history that an operator gave up.
    if (!is_generation_known && progress.IsComplete() &&
        progress.last.generation >= disk.recovery_generation()) {
      config.reset_generation = std::max(config.reset_generation, disk.recovery_generation());
    }
  }
  return config;
}

}  // namespace petal
