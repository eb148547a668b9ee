#include "storage/replica/conflict_guard.h"

#include <utility>

#include "base/coverage.h"
#include "protocol/conversions.h"
#include "protocol/problem_kinds.h"

namespace petal {

bool ConflictGuard::ContradictsReplica(SegmentId segment, const SegmentConfig& config) const {
  const Version acknowledged = blocks_.GetProgress(segment).acknowledged;
  return acknowledged.sequence != 0 && acknowledged > config.base &&
         acknowledged.generation < config.generation &&
         acknowledged.generation >= config.reset_generation;
}

std::vector<SegmentId> ConflictGuard::CheckUpdate(StoreId store, const pb::MapUpdate& update) {
  const std::map<SegmentId, Version> old_conflicts = conflicts_;
  std::erase_if(conflicts_, [&](const auto& conflict) {
    return update.is_complete() || std::ranges::count(update.deleted_disks(), conflict.first.disk);
  });
  for (const pb::SegmentView& view : update.segments()) {
    const SegmentId segment = Decode(view.id());
    const Version acknowledged = blocks_.GetProgress(segment).acknowledged;
    conflicts_.erase(segment);
    if (acknowledged.sequence == 0 || acknowledged.generation >= view.config().generation() ||
        acknowledged.generation < view.config().reset_generation()) {
      continue;
    }
    const SegmentConfig config = Decode(view.config());
    const ReplicaEntry* entry = config.FindReplica(store);
    const bool may_be_kept = entry == nullptr || !entry->IsCurrent();
    if (may_be_kept && (old_conflicts.contains(segment) || ContradictsReplica(segment, config))) {
      conflicts_[segment] = acknowledged;
    }
  }
  std::vector<SegmentId> given_up_segments;
  for (const pb::AbsentReplica& absent : update.absent_replicas()) {
    const SegmentId segment = Decode(absent.segment());
    const Version end = Decode(absent.generation_end());
    const Version acknowledged = blocks_.GetProgress(segment).acknowledged;
    if (absent.store() != store || acknowledged.generation != end.generation || acknowledged <= end)
      continue;
    if (absent.state() == pb::AbsentReplica::GIVEN_UP) {
      conflicts_.erase(segment);
      given_up_segments.push_back(segment);
    } else {
      conflicts_[segment] = acknowledged;
    }
  }
  if (!conflicts_.empty()) MarkCovered("storage.conflicting_history");
  return given_up_segments;
}

void ConflictGuard::ReportConflicts(pb::ServerHeartbeat::Store& heartbeat) const {
  DiskId last_disk = 0;
  for (const auto& [segment, acknowledged] : conflicts_) {
    pb::SegmentWatermark& conflict = *heartbeat.add_conflicts();
    *conflict.mutable_segment() = Encode(segment);
    *conflict.mutable_version() = Encode(acknowledged);
    if (std::exchange(last_disk, segment.disk) != segment.disk) {
      AddProblemReport(heartbeat, ProblemKind::kWritesMissing, "", segment.disk);
    }
  }
}

}  // namespace petal
