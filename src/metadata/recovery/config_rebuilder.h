#pragma once

#include <map>
#include <optional>
#include <vector>

#include "metadata/global_state.h"
#include "metadata/recovery/surveyed_store.h"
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
  // See SurveyedStore::IsAdmitted.
  bool is_admitted = false;
  // As in pb::StoreInventory::Replica.
  std::vector<Version> generation_ends;
  // The entries for its segment in the store's copy of the disk record.
  std::vector<pb::AbsentReplica> absent_peers;
};

struct StoreEvidence {
  Epoch fence_epoch = 0;
  bool has_missing_store = false;
  // See MissingStores::may_hold_data.
  bool may_lack_data = true;
  // StoreRecord::trusted_since in the stale state, or 0 if it has no record, for the fenced stores
  // that were not rolled back.
  std::map<StoreId, Epoch> trusted_since;
  OwnerReports owner_reports;

  // Every store of the cluster is fenced.
  bool IsComplete() const { return !has_missing_store; }
};

// Returns a segment's config after a recovery. `replicas` must not be empty. If `is_lost`, or if
// they may lack acknowledged writes, the segment is unavailable until `disk recover`.
SegmentConfig RebuildConfig(const SegmentConfig& stale_config, const pb::DiskRecord& disk,
                            uint32_t index, const std::vector<StoredReplica>& replicas,
                            bool is_lost, const StoreEvidence& stores);

// `config` is a result of RebuildConfig.
inline bool NeedsDiskRecovery(const SegmentConfig& config, const StoreEvidence& stores) {
  return config.replicas.front().incarnation < stores.fence_epoch;
}

}  // namespace petal
