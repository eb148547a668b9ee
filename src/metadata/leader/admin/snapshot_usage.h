#pragma once

#include "metadata/leader/sessions/server_sessions.h"

namespace petal {

// Sets used_bytes and written_bytes of the snapshots in `info`, from one current replica of each
// segment. They stay absent if a segment has none that answers.
Task<> AddSnapshotUsage(const GlobalState& state, const StoreMonitor& monitor,
                        ServerSessions& servers, pb::DiskInfo& info);

}  // namespace petal
