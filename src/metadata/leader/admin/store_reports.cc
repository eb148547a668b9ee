#include "metadata/leader/admin/store_reports.h"

#include <fmt/format.h>

#include "protocol/conversions.h"

namespace petal {
namespace {

constexpr Duration kRepairInterval = 1s;
constexpr Duration kRepairRateWindow = 10s;

}  // namespace

void StoreReports::RecordHeartbeat(const pb::ServerHeartbeat::Store& heartbeat) {
  const StoreCounters::Counters counters = context_.counters.Get(heartbeat.id());
  if (counters.incarnation == context_.state.stores.at(heartbeat.id()).record.incarnation() &&
      heartbeat.repair_bytes() > counters.repair_bytes) {
    RecordRepair(heartbeat.repair_bytes() - counters.repair_bytes);
  }
  if (reports_.size() > context_.state.stores.size()) {
    absl::erase_if(reports_,
                   [&](const auto& entry) { return !context_.state.stores.contains(entry.first); });
  }
  Report& report = reports_[heartbeat.id()];
  report.syncing_bytes = heartbeat.syncing_bytes();
  report.scrub_progress = heartbeat.scrub_progress();
  RecordMismatches(heartbeat, report);
  if (!heartbeat.includes_disk_usages()) return;
  report.disk_usages.clear();
  for (const pb::ServerHeartbeat::DiskUsage& usage : heartbeat.disk_usages()) {
    report.disk_usages.push_back({usage.disk(), usage.replica_count(), usage.used_bytes()});
  }
}

void StoreReports::RecordMismatches(const pb::ServerHeartbeat::Store& heartbeat, Report& report) {
  const GlobalState& state = context_.state;
  const std::set<SegmentId> known = std::exchange(report.mismatched_segments, {});
  for (const pb::SegmentId& message : heartbeat.mismatched_segments()) {
    const SegmentId id = Decode(message);
    if (state.FindSegment(id) == nullptr) continue;
    report.mismatched_segments.insert(id);
    if (known.contains(id)) continue;
    context_.log.AddEvent(fmt::format(
        "the scrub on {} found that the copies of segment {} of disk {} differ",
        state.GetServerOf(heartbeat.id()).name(), id.index, state.disks.at(id.disk).record.name()));
  }
}

void StoreReports::RecordRepair(uint64_t byte_count) {
  const Time now = context_.GetTime();
  while (!repair_intervals_.empty() && now - repair_intervals_.front().first > kRepairRateWindow) {
    repair_intervals_.pop_front();
  }
  if (repair_intervals_.empty() || now - repair_intervals_.back().first >= kRepairInterval) {
    repair_intervals_.emplace_back(now, 0);
  }
  repair_intervals_.back().second += byte_count;
}

double StoreReports::GetRepairBytesPerSecond() const {
  const Time now = context_.GetTime();
  Time start_time = now;
  uint64_t total_bytes = 0;
  for (const auto& [time, byte_count] : repair_intervals_) {
    if (now - time > kRepairRateWindow) continue;
    start_time = std::min(start_time, time);
    total_bytes += byte_count;
  }
  // A heartbeat reports the bytes of the interval before it.
  const Duration duration = now - start_time + context_.node.GetTiming().heartbeat_interval;
  return static_cast<double>(total_bytes) / ToSeconds(duration);
}

absl::flat_hash_map<DiskId, double> StoreReports::EstimateReplicaBytes() const {
  absl::flat_hash_map<DiskId, DiskUsage> totals;
  for (const auto& [store, report] : reports_) {
    if (!monitor_.IsUp(store)) continue;
    for (const DiskUsage& usage : report.disk_usages) {
      DiskUsage& total = totals[usage.disk];
      total.replica_count += usage.replica_count;
      total.used_bytes += usage.used_bytes;
    }
  }
  absl::flat_hash_map<DiskId, double> means;
  for (const auto& [id, disk] : context_.state.disks) {
    const DiskUsage& total = totals[id];
    means[id] = total.replica_count == 0
                    ? context_.space.EstimateReplicaBytes(id)
                    : static_cast<double>(total.used_bytes) / total.replica_count;
  }
  return means;
}

uint64_t StoreReports::GetSyncingBytes(StoreId store) const {
  const auto report = reports_.find(store);
  return report == reports_.end() ? 0 : report->second.syncing_bytes;
}

double StoreReports::GetScrubProgress(StoreId store) const {
  const auto report = reports_.find(store);
  return report == reports_.end() ? 0 : report->second.scrub_progress;
}

std::set<SegmentId> StoreReports::ListMismatchedSegments() const {
  std::set<SegmentId> segments;
  for (const auto& [store, report] : reports_) {
    for (const SegmentId id : report.mismatched_segments) {
      if (context_.state.FindSegment(id) != nullptr) segments.insert(id);
    }
  }
  return segments;
}

}  // namespace petal
