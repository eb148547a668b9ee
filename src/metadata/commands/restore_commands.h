#pragma once

#include <string>

#include "metadata/commands/commands.h"

namespace petal {

// Fails while a rollback or an incremental import of the disk is unfinished.
Status CheckNoRestore(const DiskState& disk);
// Returns null unless one is.
const pb::SnapshotRecord* FindUndoSnapshot(const DiskState& disk);
// Fails unless `gateway` belongs to the command that runs the disk's unfinished restore.
Status CheckRestoreGateway(const DiskState& disk, const std::string& gateway);

StatusOr<Mutation> PrepareBeginRestore(const GlobalState& state,
                                       const pb::AdminRequest::BeginRestore& request,
                                       uint64_t idempotency_key);
StatusOr<Mutation> PrepareFinishRestore(const GlobalState& state,
                                        const pb::AdminRequest::FinishRestore& request);

// `digest` may be empty. The disk must have no owner.
Status SetDiskDigest(pb::DiskRecord& record, const std::string& digest);
StatusOr<Mutation> PrepareSetSnapshotDigest(const GlobalState& state,
                                            const pb::AdminRequest::SetSnapshotDigest& request);
// For a disk that may have lost data. It includes the disk's snapshots and descendants.
void ForgetDigests(GlobalState& state, DiskId disk);

}  // namespace petal
