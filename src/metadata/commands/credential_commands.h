#pragma once

#include "metadata/commands/commands.h"

namespace petal {

// Also replaces the key of view signatures, which a revoked server knows.
StatusOr<Mutation> PrepareRevokeCredentials(const GlobalState& state,
                                            const pb::Command::Admin& command);

}  // namespace petal
