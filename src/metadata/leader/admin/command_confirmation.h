#pragma once

#include "metadata/leader/admin/backup_writer.h"
#include "metadata/leader/sessions/server_sessions.h"

namespace petal {

// Runs `handler`, which executes `request`. If the request changes the global state, its success is
// withheld until a store has made the change durable, in its own records or else in a backup. So
// a metadata recovery keeps it, and no recovery has replaced this group. Unless every quorum
// has the change twice, enough storage servers must also know of it that no StateProof misses it.
// Such a request runs only if `client` still answers, and so has not abandoned this attempt.
Task<CallResult> ConfirmAdminRequest(LeaderContext& context, const StoreMonitor& monitor,
                                     ServerSessions& sessions, BackupWriter& backups,
                                     std::shared_ptr<Channel> client, pb::AdminRequest request,
                                     Task<CallResult> handler);

// Yields whether `server_count` witness servers have durably recorded the present epoch.
Future<bool> RecordEpochOnWitnesses(LeaderContext& context, const StoreMonitor& monitor,
                                    ServerSessions& sessions, size_t server_count);

// Succeeds once a metadata recovery would find the present record of the disk `name`.
Task<Status> ConfirmDiskRecord(LeaderContext& context, const StoreMonitor& monitor,
                               ServerSessions& sessions, BackupWriter& backups,
                               const std::string& name);

}  // namespace petal
