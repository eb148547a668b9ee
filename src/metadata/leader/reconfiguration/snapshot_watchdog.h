#pragma once

#include "metadata/leader/admin/status_reporter.h"
#include "metadata/leader/sessions/blocked_cut_detector.h"

namespace petal {

// Aborts an unfinished snapshot whose disk has a segment that is unavailable to the leader or to
// the owner. Its cut would otherwise hold back the writes to all other segments, for as long as an
// earlier write waits for that one.
class SnapshotWatchdog {
 public:
  SnapshotWatchdog(LeaderContext& context, const StatusReporter& reporter,
                   BlockedCutDetector& blocked_cuts);

  void RecordHeartbeat(const GatewaySession& session, const pb::GatewayHeartbeat& heartbeat);

 private:
  Task<> RunChecks();
  Task<> AbortBlockedSnapshots();

  LeaderContext& context_;
  const StatusReporter& reporter_;
  BlockedCutDetector& blocked_cuts_;
  TaskScope tasks_;
};

}  // namespace petal
