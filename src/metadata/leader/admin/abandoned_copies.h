#pragma once

#include "metadata/leader/admin/admin_service.h"
#include "metadata/leader/sessions/gateway_sessions.h"

namespace petal {

// Removes what a killed diff, export, import or rollback has left: the attachments of its temporary
// gateway, and its temporary snapshot or disk, which has that gateway's name. An unfinished restore
// keeps its undo snapshot, and stays unfinished.
Task<Status> RemoveAbandonedCopies(LeaderContext& context, GatewaySessions& gateways,
                                   AdminService& admin);

}  // namespace petal
