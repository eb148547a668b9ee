#include "metadata/leader/sessions/blocked_cut_detector.h"

#include "base/coverage.h"
#include "protocol/stuck_segment_limit.h"

namespace petal {
namespace {

// Exceeds an ordinary failover. Two periodic heartbeats span it at the default interval.
constexpr Duration kMinStuckTime = 400ms;
// A report expires after this many heartbeat intervals, as when the disk has another owner.
constexpr int kReportIntervalCount = 4;

}  // namespace

bool BlockedCutDetector::RecordHeartbeat(const GatewaySession& session,
                                         const pb::GatewayHeartbeat& heartbeat) {
  const Time now = context_.GetTime();
  std::map<DiskId, std::set<uint32_t>> stuck_indexes;
  for (const pb::SegmentId& segment : heartbeat.stuck_segments())
    stuck_indexes[segment.disk()].insert(segment.index());
  const bool may_omit_segments =
      static_cast<size_t>(heartbeat.stuck_segments_size()) >= kMaxBusyStuckSegmentCount;

  bool has_blocked_cut = false;
  for (auto entry = cuts_.begin(); entry != cuts_.end();) {
    auto& [id, cut] = *entry;
    const DiskState* disk = context_.state.FindDisk(id);
    bool is_current = disk != nullptr && !HasExpired(cut) &&
                      (cut.is_blocked ||
                       (disk->HasPendingSnapshot() && disk->record.head_layer() == cut.head_layer));
    if (is_current && IsOwner(session, *disk)) {
      const std::set<uint32_t>& reported = stuck_indexes[id];
      if (!may_omit_segments)
        std::erase_if(cut.stuck_indexes, [&](uint32_t index) { return !reported.contains(index); });
      cut.last_report_time = now;
      is_current = !cut.stuck_indexes.empty();
      if (is_current && !cut.is_blocked && now - cut.first_report_time >= kMinStuckTime) {
        MarkCovered("metadata.blocked_cut");
        cut.is_blocked = has_blocked_cut = true;
      }
    }
    entry = is_current ? std::next(entry) : cuts_.erase(entry);
  }

  for (const auto& [id, indexes] : stuck_indexes) {
    const DiskState* disk = context_.state.FindDisk(id);
    if (!indexes.empty() && disk != nullptr && disk->HasPendingSnapshot() &&
        IsOwner(session, *disk)) {
      cuts_.try_emplace(id, Cut{disk->record.head_layer(), indexes, now, now});
    }
  }
  return has_blocked_cut;
}

bool BlockedCutDetector::IsBlocked(DiskId disk) const {
  const auto entry = cuts_.find(disk);
  return entry != cuts_.end() && entry->second.is_blocked && !HasExpired(entry->second);
}

bool BlockedCutDetector::IsOwner(const GatewaySession& session, const DiskState& disk) const {
  return gateways_.FindSession(disk.record.owner(), disk.record.id()) == &session;
}

bool BlockedCutDetector::HasExpired(const Cut& cut) const {
  return context_.GetTime() - cut.last_report_time >
         kReportIntervalCount * context_.node.GetTiming().heartbeat_interval;
}

}  // namespace petal
