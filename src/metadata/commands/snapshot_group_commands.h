#pragma once

// Snapshots of several disks at one instant. No owner acknowledges a write above its snapshot until
// every owner has stopped issuing writes into its own; see pb::GroupCutPhase. GlobalState::PutDisk
// removes all of a group's pending snapshots with the first.

#include "metadata/commands/commands.h"

namespace petal {

StatusOr<Mutation> PrepareCreateSnapshotGroup(const GlobalState& state,
                                              const pb::AdminRequest::CreateSnapshotGroup& request,
                                              uint64_t idempotency_key);

// For a COMMIT_SNAPSHOT, REPORT_HELD_WRITES or ABORT_SNAPSHOT from the owner of `disk`, about its
// pending snapshot, which need not belong to a group.
Mutation PrepareCutStep(const GlobalState& state, const DiskState& disk,
                        pb::OwnerRequest::Action action);

}  // namespace petal
