#pragma once

#include <map>
#include <vector>

#include "blockstore/block_store.h"
#include "protocol/messages.pb.h"
#include "protocol/segment_config.h"

namespace petal {

// Finds the replicas of one store that hold acknowledged writes which their segment lacks, because
// a peer was rolled back without a witness. They serve nothing, and are neither synced nor deleted.
class ConflictGuard {
 public:
  explicit ConflictGuard(const BlockStore& blocks) : blocks_(blocks) {}

  // Call it before the views of `update` are applied. Returns the replicas that an operator has
  // given up, which the caller must delete.
  std::vector<SegmentId> CheckUpdate(StoreId store, const pb::MapUpdate& update);
  bool HasConflict(SegmentId segment) const { return conflicts_.contains(segment); }
  // Returns whether `config` continues from a version below the replica's watermark.
  bool ContradictsReplica(SegmentId segment, const SegmentConfig& config) const;
  void ReportConflicts(pb::ServerHeartbeat::Store& heartbeat) const;

 private:
  const BlockStore& blocks_;
  // The watermark of each conflicting replica.
  std::map<SegmentId, Version> conflicts_;
};

}  // namespace petal
