#pragma once

#include <map>
#include <vector>

#include "metadata/global_state.h"
#include "protocol/replica_progress.h"

namespace petal {

struct StoredReplica {
  StoreId store = 0;
  ReplicaProgress progress;
};

// What the fenced stores hold of one disk.
struct DiskEvidence {
  // The newest copy. Its epoch is 0 if there is none.
  pb::DiskRecord record;
  bool is_deleted = false;
  // The layers that every replica still has.
  LayerSet layers;
  // By segment index.
  std::map<uint32_t, std::vector<StoredReplica>> segments;
};

using DiskEvidenceMap = std::map<DiskId, DiskEvidence>;

struct StoreEvidence {
  Epoch fence_epoch = 0;
  // Every store of the cluster is fenced.
  bool is_complete = false;
  // StoreRecord::trusted_since in the stale state, for the fenced stores.
  std::map<StoreId, Epoch> trusted_since;
};

// The part of RebuildState that replaces the disks. The stores of `state` must be up to date.
Status RebuildDisks(GlobalState& state, const StoreEvidence& stores, DiskEvidenceMap disks);

}  // namespace petal
