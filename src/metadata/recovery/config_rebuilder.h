#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "metadata/global_state.h"
#include "protocol/replica_progress.h"

namespace petal {

struct StoredReplica {
  StoreId store = 0;
  ReplicaProgress progress;
  // As in pb::StoreInventory::Replica.
  uint64_t end_block = 0;
  std::optional<SegmentConfig> config;
  ServerId server = 0;
  // Of the store's last registered boot.
  Epoch incarnation = 0;
  // As in pb::StoreInventory::Replica.
  std::vector<Version> generation_ends;
  // The entries for its segment in the store's copy of the disk record.
  std::vector<pb::AbsentReplica> absent_peers;
};

struct StoreEvidence {
  Epoch fence_epoch = 0;
  // See MissingStores::server_count.
  size_t missing_server_count = 0;
  // See MissingStores::may_hold_data.
  bool may_lack_data = true;
  // The servers that have a fenced store, and no missing one.
  size_t intact_server_count = 0;
  // StoreRecord::trusted_since in the stale state, or 0 if it has no record, for the fenced stores
  // that were not rolled back.
  std::map<StoreId, Epoch> trusted_since;
  // The fenced stores that have applied an update that the stale state lacks.
  std::set<StoreId> later_stores;

  // Every store of the cluster is fenced.
  bool IsComplete() const { return missing_server_count == 0; }
};

// Returns a segment's config after a recovery. `replicas` must not be empty. If `is_lost`, or if
// they may lack acknowledged writes, the segment is unavailable until `disk recover`.
SegmentConfig RebuildConfig(const SegmentConfig& stale_config, const pb::DiskRecord& disk,
                            const std::vector<StoredReplica>& replicas, bool is_lost,
                            const StoreEvidence& stores);

// `config` is a result of RebuildConfig.
inline bool NeedsDiskRecovery(const SegmentConfig& config, const StoreEvidence& stores) {
  return config.replicas.front().incarnation < stores.fence_epoch;
}

}  // namespace petal
