#pragma once

#include <map>
#include <vector>

#include "metadata/recovery/config_rebuilder.h"

namespace petal {

// What the fenced stores hold of one disk.
struct DiskEvidence {
  // The newest copy. Its epoch is 0 if there is none.
  pb::DiskRecord record;
  bool is_deleted = false;
  // One of its stores has followed another history than the stale state.
  bool contradicts_state = false;
  // From the operator, for a disk without a record; otherwise 0.
  uint32_t stated_slot_count = 0;
  // The layers that every replica still has.
  LayerSet layers;
  // By segment index.
  std::map<uint32_t, std::vector<StoredReplica>> segments;
};

using DiskEvidenceMap = std::map<DiskId, DiskEvidence>;

// The part of RebuildState that replaces the disks. The stores of `state` must be up to date.
Status RebuildDisks(GlobalState& state, const StoreEvidence& stores, DiskEvidenceMap disks);

}  // namespace petal
