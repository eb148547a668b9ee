#include "metadata/leader/reconfiguration/snapshot_watchdog.h"

#include "base/coverage.h"

namespace petal {
namespace {

constexpr Duration kCheckInterval = 500ms;

}  // namespace

SnapshotWatchdog::SnapshotWatchdog(LeaderContext& context, const StatusReporter& reporter)
    : context_(context), reporter_(reporter) {
  tasks_.Spawn(AbortBlockedSnapshots());
}

Task<> SnapshotWatchdog::AbortBlockedSnapshots() {
  while (true) {
    co_await Sleep(context_.node.loop, kCheckInterval);
    pb::Command command;
    for (const auto& [id, disk] : context_.state.disks) {
      if (!disk.HasPendingSnapshot() || reporter_.IsAvailable(disk)) continue;
      MarkCovered("metadata.abort_snapshot");
      pb::Command::AbortSnapshots::Cut& cut = *command.mutable_abort_snapshots()->add_cuts();
      cut.set_disk(id);
      cut.set_head_layer(disk.record.head_layer());
    }
    if (!command.has_abort_snapshots()) continue;
    const Status status = co_await context_.log.Commit(std::move(command));
    status.IgnoreError();
  }
}

}  // namespace petal
