#pragma once

#include <functional>
#include <string>

#include "base/status.h"
#include "metadata/global_state.h"

namespace petal {

// Applies the next chosen command. It is deterministic, and a command that fails changes nothing
// but the epoch.
pb::CommandResult ApplyCommand(GlobalState& state, const pb::Command& command);

// A validated change. Preparing one changes nothing, so the leader also uses it to refuse a request
// without a round of Paxos. It is empty if there is nothing to do.
using Mutation = std::function<void(GlobalState&)>;

// Unavailable means that the same request may succeed later.
StatusOr<Mutation> PrepareAdminCommand(const GlobalState& state, const pb::Command::Admin& command);
StatusOr<Mutation> PrepareStoreRegistration(const GlobalState& state,
                                            const pb::Command::RegisterStores& command);
StatusOr<Mutation> PrepareGatewayRegistration(const GlobalState& state,
                                              const pb::RegisterGateway& request);
StatusOr<Mutation> PrepareOwnerCommand(const GlobalState& state, const pb::Command::Owner& command);

// `kind` names the thing in the message, such as "disk".
Status ValidateName(const char* kind, const std::string& name);
StatusOr<const DiskState*> GetDisk(const GlobalState& state, const std::string& name);
StatusOr<const pb::ServerRecord*> GetServer(const GlobalState& state, const std::string& name);

// Fails unless `level` is committed. `feature` is the subject of the error message.
Status RequireFeatureLevel(const GlobalState& state, FeatureLevel level, std::string_view feature);

pb::Command MakeAdminCommand(const pb::AdminRequest& request);

}  // namespace petal
