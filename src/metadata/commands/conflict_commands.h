#pragma once

#include "metadata/commands/commands.h"

namespace petal {

// The commands that change GlobalState::absent_replicas.

// Returns whether `store` has a conflict that no command has recorded or ended.
bool IsNewConflict(const GlobalState& state, StoreId store, const pb::SegmentWatermark& conflict);

// Records the new conflicts of a store, and forgets the replicas that it has deleted.
Mutation PrepareReplicaCheck(const GlobalState& state, const pb::Command::ReplicaCheck& command);

StatusOr<Mutation> PrepareGiveUpConflicts(const GlobalState& state, const std::string& disk_name);

}  // namespace petal
