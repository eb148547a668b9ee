#include "metadata/leader/reconfiguration/snapshot_watchdog.h"

#include "base/coverage.h"

namespace petal {
namespace {

constexpr Duration kCheckInterval = 500ms;

}  // namespace

SnapshotWatchdog::SnapshotWatchdog(LeaderContext& context, const StatusReporter& reporter,
                                   BlockedCutDetector& blocked_cuts)
    : context_(context), reporter_(reporter), blocked_cuts_(blocked_cuts) {
  tasks_.Spawn(RunChecks());
}

void SnapshotWatchdog::RecordHeartbeat(const GatewaySession& session,
                                       const pb::GatewayHeartbeat& heartbeat) {
  if (blocked_cuts_.RecordHeartbeat(session, heartbeat)) tasks_.Spawn(AbortBlockedSnapshots());
}

Task<> SnapshotWatchdog::RunChecks() {
  while (true) {
    co_await Sleep(context_.node.loop, kCheckInterval);
    co_await AbortBlockedSnapshots();
  }
}

Task<> SnapshotWatchdog::AbortBlockedSnapshots() {
  pb::Command command;
  for (const auto& [id, disk] : context_.state.disks) {
    if (!disk.HasPendingSnapshot()) continue;
    if (reporter_.IsAvailable(disk) && !blocked_cuts_.IsBlocked(id)) continue;
    MarkCovered("metadata.abort_snapshot");
    pb::Command::AbortSnapshots::Cut& cut = *command.mutable_abort_snapshots()->add_cuts();
    cut.set_disk(id);
    cut.set_head_layer(disk.record.head_layer());
  }
  if (!command.has_abort_snapshots()) co_return;
  const Status status = co_await context_.log.Commit(std::move(command));
  status.IgnoreError();
}

}  // namespace petal
