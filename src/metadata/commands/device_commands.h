#pragma once

#include "metadata/commands/commands.h"

// The commands that drain or remove one device of a server, or put a server into maintenance.
namespace petal {

// Returns the store with that label which has not been replaced, or null.
const pb::StoreRecord* FindDevice(const GlobalState& state, const std::string& server_name,
                                  const std::string& label);
// As FindDevice, with an error that names the unknown server or device.
StatusOr<const pb::StoreRecord*> GetDevice(const GlobalState& state, const std::string& server_name,
                                           const std::string& label);

// A drained store is forgotten at once, and any other once it holds no data.
StatusOr<Mutation> PrepareRemoveDevice(const GlobalState& state,
                                       const pb::AdminRequest::RemoveServer& request);
StatusOr<Mutation> PrepareDrainDevice(const GlobalState& state, const pb::Command::Admin& command);
StatusOr<Mutation> PrepareSetMaintenance(const GlobalState& state,
                                         const pb::Command::Admin& command);

}  // namespace petal
