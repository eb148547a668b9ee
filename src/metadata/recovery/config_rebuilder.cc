#include "metadata/recovery/config_rebuilder.h"

#include <algorithm>
#include <set>

#include "base/coverage.h"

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
      return !bypassed.IsInWriteSet() && bypassed.join_epoch == entry.join_epoch &&
             is_trusted(bypassed);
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

// Returns whether a running server's view shows a later write set without any of `replicas`.
bool HasLostLaterWriteSet(const SegmentConfig& stale_config,
                          const std::vector<StoredReplica>& replicas, const StoreEvidence& stores) {
  const SegmentConfig& config = FindLastConfig(stale_config, replicas);
  const auto is_member = [&](const StoredReplica& replica) {
    const ReplicaEntry* entry = config.FindReplica(replica.store);
    return entry != nullptr && entry->IsInWriteSet();
  };
  return !stores.IsComplete() && config.epoch > stale_config.epoch &&
         std::ranges::none_of(replicas, is_member) && HasLostWriteSet(config, replicas, stores);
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

// Returns whether the whole write set of the last config is present, and still runs under it. No
// missing store can then have copied from it.
bool IsLastWriteSetRunning(const SegmentConfig& stale_config,
                           const std::vector<StoredReplica>& replicas,
                           const StoreEvidence& stores) {
  const SegmentConfig& config = FindLastConfig(stale_config, replicas);
  const auto is_running = [&](const ReplicaEntry& entry) {
    if (!entry.IsInWriteSet()) return true;
    if (!stores.trusted_since.contains(entry.store)) return false;
    const auto replica = std::ranges::find(replicas, entry.store, &StoredReplica::store);
    if (replica == replicas.end()) return !entry.IsCurrent();
    return replica->config && entry.incarnation >= replica->incarnation;
  };
  return !config.replicas.empty() && std::ranges::all_of(config.replicas, is_running);
}

// Returns whether the server of `newest` may have been bypassed by a write set of missing stores,
// under a config that is later than any known one.
bool MayHaveUnseenWriteSet(const SegmentConfig& stale_config,
                           const std::vector<StoredReplica>& replicas,
                           const ReplicaProgress& newest, const StoreEvidence& stores) {
  if (stores.IsComplete()) return false;
  if (stores.missing_server_count == 1 && stores.intact_server_count > 1 &&
      (!stores.may_lack_data || IsLastWriteSetRunning(stale_config, replicas, stores))) {
    return false;
  }
  std::set<ServerId> servers;
  for (const StoredReplica& replica : replicas) {
    // A spare that left before the next write has the version of the replica that it covered.
    if (stores.trusted_since.contains(replica.store) && replica.progress.IsComplete() &&
        replica.progress.last >= newest.acknowledged) {
      servers.insert(replica.server);
    }
  }
  if (servers.size() > 1) return false;
  // A missing store can have become current only by joining the write set of this config.
  const auto is_present = [&](const ReplicaEntry& entry) {
    return !entry.IsInWriteSet() || (stores.trusted_since.contains(entry.store) &&
                                     !stores.later_stores.contains(entry.store));
  };
  return stale_config.replicas.empty() || !std::ranges::all_of(stale_config.replicas, is_present);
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
                            const std::vector<StoredReplica>& replicas, bool is_lost,
                            const StoreEvidence& stores) {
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
      HasLostLaterWriteSet(stale_config, replicas, stores) ||
      MayHaveUnseenWriteSet(stale_config, replicas, newest, stores);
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
