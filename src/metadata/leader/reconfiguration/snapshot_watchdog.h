#pragma once

#include "metadata/leader/admin/status_reporter.h"

namespace petal {

// Aborts an unfinished snapshot whose disk has an unavailable segment. Its cut would otherwise hold
// back the writes to all other segments, for as long as an earlier write waits for that one.
class SnapshotWatchdog {
 public:
  SnapshotWatchdog(LeaderContext& context, const StatusReporter& reporter);

 private:
  Task<> AbortBlockedSnapshots();

  LeaderContext& context_;
  const StatusReporter& reporter_;
  TaskScope tasks_;
};

}  // namespace petal
