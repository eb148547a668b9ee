#pragma once

#include <string>

#include "metadata/commands/commands.h"

namespace petal {

// The most ancestors that a disk can have. A first read may ask each of them in turn.
inline constexpr int kMaxCloneDepth = 16;

// Returns the link for a clone of request.parent(), and sets the size and slot count of `request`.
StatusOr<pb::ParentLink> ResolveParent(const GlobalState& state,
                                       pb::AdminRequest::CreateDisk& request);

// "DISK@SNAPSHOT", for a disk with a parent link.
std::string GetParentName(const GlobalState& state, const DiskState& clone);

// Returns whether a recovery of the global state has found the clone, but not its parent.
bool HasLostParent(const GlobalState& state, const DiskState& disk);

// These fail with a message that names clones.
Status CheckNoClones(const GlobalState& state, const DiskState& disk,
                     const pb::SnapshotRecord& snapshot);
// Fails if a `disk recover` of `disk` could change a clone.
Status CheckRecoveryAffectsNoClone(const GlobalState& state, const DiskState& disk);
// Fails if `disk`, a descendant of it or one of their snapshots is attached.
Status CheckDescendantsDetached(const GlobalState& state, const DiskState& disk);
// After a recovery, `disk` may have data in the holes that those flattens have passed.
void RestartFlattensOfDescendants(GlobalState& state, DiskId disk);

// Returns whether the owner has the disk only to flatten it.
bool HasFlattenOwner(const pb::DiskRecord& record);
Status CheckNoFlattenOwner(const pb::DiskRecord& record);

StatusOr<Mutation> PrepareFlattenDisk(const GlobalState& state,
                                      const pb::AdminRequest::FlattenDisk& request);
// For an ADVANCE_FLATTEN or UNLINK_PARENT from the present owner.
Mutation PrepareFlattenStep(const GlobalState& state, const DiskState& disk,
                            const pb::OwnerRequest& request);

// request.name is "DISK@SNAPSHOT". Its clones keep it as their parent.
StatusOr<Mutation> PrepareRenameSnapshot(const GlobalState& state,
                                         const pb::AdminRequest::RenameDisk& request);

}  // namespace petal
