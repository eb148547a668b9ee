#include "metadata/leader/membership/store_counters.h"

#include "protocol/conversions.h"

namespace petal {
namespace {

// The weight of one heartbeat in the planner's long-term utilization.
constexpr double kUtilizationWeight = 0.002;
// Further starts, each within this interval of the last, are a restart loop.
constexpr int kMaxBootCount = 3;
constexpr Duration kRestartLoopInterval = 5s;

}  // namespace

void StoreCounters::RecordBoot(BootSeries& series, Time now) {
  series = {now, now - series.last_time > kRestartLoopInterval ? 1 : series.count + 1};
  if (series.count <= kMaxBootCount) boot_time_ = now;
}

void StoreCounters::RecordHeartbeat(const pb::ServerHeartbeat::Store& heartbeat,
                                    const GlobalState& state, PlacementInput& placement, Time now) {
  Counters& counters = counters_[heartbeat.id()];
  // The first heartbeat may come seconds after the registration, if many servers start together.
  const Epoch incarnation = state.store_boots.at(heartbeat.id()).incarnation;
  if (counters.incarnation != incarnation) RecordBoot(first_heartbeats_[heartbeat.id()], now);
  counters = {incarnation,
              heartbeat.commit_counter(),
              heartbeat.repair_bytes(),
              heartbeat.utilization(),
              heartbeat.has_repair_headroom(),
              heartbeat.restored_block_count(),
              heartbeat.capacity_bytes()};
  PlacementStore& planned = placement.stores.at(heartbeat.id());
  planned.utilization += kUtilizationWeight * (heartbeat.utilization() - planned.utilization);
  if (!heartbeat.includes_disk_usages()) return;
  placement.busy_segments.erase(heartbeat.id());
  for (const pb::ServerHeartbeat::BusySegment& report : heartbeat.busy_segments()) {
    placement.busy_segments[heartbeat.id()][Decode(report.segment())] = report.utilization();
  }
}

}  // namespace petal
