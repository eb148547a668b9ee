#pragma once

#include "metadata/leader/sessions/server_sessions.h"

namespace petal {

// Fails with FailedPrecondition if `request` would end the majority of the metadata servers, or,
// unless it is forced, cut off the last available copy of a segment. Each earlier revocation must
// be committed before the next is checked.
Task<Status> CheckRevocation(LeaderContext& context, ServerSessions& servers,
                             const pb::AdminRequest::RevokeCredentials& request);

}  // namespace petal
